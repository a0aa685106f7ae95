# Three edited files got no error, or an unclear one

A model developer found these with generated variants of each file that users write. The fixes have no cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Governors could propose and sign the symbol `usd`. It would fail at execution and use its nonce, and the next signed listing would take its asset ID. | Only the ledger checked symbols. | Every governance command makes the ledger's check of the form. | `refuses_an_invalid_symbol_before_it_is_signed` |
| A wrong type in a proposal, an approval or a member record named neither a line nor a field. | They are decoded from a parsed value. | The error has the field's path. | `refuses_bad_records_and_approvals_offline` |
| The adapter refused `credentials.json` with a byte order mark. That and a trailing comma got the message for a short secret. | It kept the mark, and hid the parser's error, which can quote the secret. | It removes the mark, and gives the line and column. | `byte_order_mark_is_ignored`, `syntax_error_is_located_without_quoting_the_secret` |
