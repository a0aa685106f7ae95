# Clients ignored the archives on the ledger

- **Found by:** independent model testers (clients, archive, operator), as sdk-ignores-ledger-archives,
  clients-ignore-set-archives and sdk-ignores-listed-archives.
- **Symptom:** After `set-archives` had moved history to non-members, the SDK, the commands and the gateway could read no
  pruned block.
- **Cause:** The candidates were only the validators of genesis and of the current set.
- **Fix:** The ledger's list comes first. No header covers it, so it only adds candidates, and after a round without success
  the client reads the ledger from another node.
- **Cost:** None.
- **Test:** `reads_pruned_blocks_from_a_listed_archive_that_is_no_member`.
