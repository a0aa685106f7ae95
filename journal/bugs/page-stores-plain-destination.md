# The page stored a withdrawal's plain destination

- **Found by** a model tester of permissions.
- **Symptom:** after a lost reply and a restart of the browser, `localStorage` held the destination that the dialog had called private.
- **Cause:** it was part of the pending command's description.
- **Fix:** the description has only the amount. The signed bytes have the ciphertext.
- **Cost:** after a reload, the message does not name the destination. The test that expected it there now expects that the storage lacks it.
- **Test:** "reports a withdrawal that had no outcome before a reload".
