# `check-disks` took a cut-off archive's height as the chain's end

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With the archive cut off at height 6 and the chain at 181, the command approved erasing the three validators that held the only copies. It also approved three of four voting validators, whose vote logs the chain needs.
- **Cause:** Its test for a current node was `get_sync_status`, which stays true on a node that is cut off. It considered block logs only.
- **Fix:** A quorum of the ledger's members must vote without the named nodes, and make a new block. Each named node counts as holding every block from its last listed one up to that, because its vote log may. See [the design](../evidence-for-a-complete-chain.md).
- **Cost:** The check waits for one block, needs the ledger, and clears no disk while the chain is halted or the command's clock is over 10 s ahead. A matcher whose blocks end in a closed generation is not cleared until it has caught up.
- **Test:** `a_disk_is_required_unless_the_chain_advances_without_it`.
