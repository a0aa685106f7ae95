# A read error at a start deleted the open segment

Independent model testers of recovery and of archives (bad-sector-deletes-open-segment) made one sector return `EIO` during a
start. The node deleted the whole open segment. A zeroed first sector had the same result.

`EIO` counted as lost data, and a failed scan as an empty segment. The same rule replaced the vote log and `chain_id`, and any
failed read deleted a snapshot.

The scan now falls back to single pages, and takes the salt from the last record if the first two are damaged. A torn last record
gives no salt, because a record inside its payload could be forged. A partly read file is renamed and kept, and its readable
blocks are copied. It is not sealed, because its end height is unknown. `EIO` in the vote log or `chain_id` fails the start, so a
permanent one there now needs an operator: a node cannot tell it from a transient one, and more than `f` replaced vote logs would
halt the chain. A snapshot that does not load is only unlisted.

The cost is that operator's work, and the disk space of the kept file.
Tests: `crates/storage/tests/storage/read_errors.rs`.
