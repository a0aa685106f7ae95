# An export failed on a healthy chain if hundreds of listed nodes were silent

- **Found by:** a model reviewer of [the rule for a current end](../evidence-for-a-complete-chain.md), which introduced it. No release has it.
- **Symptom:** A firewall let an auditor reach one archive, and dropped its packets to 603 other validators. `export fills` failed with "no reachable node has a block that was made after this command started". With 3 silent validators it passed.
- **Cause:** A block counts as new only if it is above the first round's. That round waits 2 s for each 256 silent nodes, and 5 s for silent archives, so it used up the 10 s for all rounds.
- **Fix:** The timeout never ends the first round.
- **Cost:** A command that fails after a long first round takes twice as long.
- **Test:** `test_export_needs_only_an_archive_of_a_large_network`.
