# Genesis and proposals accepted an invalid member address

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `assemble-genesis` accepted a record whose address was edited to `""` or a URL. No node or client could dial it.
- **Cause:** Only `create-member` checked an address, and the proof of possession does not cover it.
- **Fix:** `assemble-genesis` and `propose` apply the same check to each record that they read. An existing genesis or proposal is not checked again.
- **Cost:** None.
- **Test:** `refuses_a_record_whose_address_was_edited_into_an_invalid_one`.
