# A power loss emptied a finished export

- **Found by:** an independent model tester.
- **Symptom:** ext4 lost power 8 s after `export withdrawals` had exited 0. The CSV and its proofs then had 0 bytes.
- **Cause:** The exports synced nothing.
- **Fix:** Every export, each proof and `workload generate` sync the file and its directory.
- **Cost:** Two syncs for each file.
- **Test:** The reproduction `power-loss-empties-finished-export`, in which 0.3.0 loses all six files.
