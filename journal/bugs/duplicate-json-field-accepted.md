# A signed file could hold one field twice

- **Found by:** an independent model tester, as a lead.
- **Symptom:** A proposal, approval, member record, anchor or proof with a duplicate field was accepted. A reader sees the first value, and the
  command signed or verified the last.
- **Cause:** These files pass through `serde_json::Value`, which keeps the last value. The commands' genesis reader does not, and refused them already.
- **Fix:** The commands' JSON reader refuses a duplicate field at any depth. So do Python's genesis and anchor readers.
- **Cost:** Each file is parsed twice.
- **Test:** Cli `refuses_a_file_with_a_duplicate_field`; Python `test_genesis_with_a_duplicate_field_is_refused` and `test_anchor_with_a_duplicate_field_is_refused`.
