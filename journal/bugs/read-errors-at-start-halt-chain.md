# Read errors during the start of every member halted a chain

- **Found by:** the simulator's first random read errors. It was not reproduced on real processes.
- **Symptom:** All validators started while their reads failed. They stayed at height 0 after the errors had ended, with every block on their disks.
- **Cause:** A failed read ended the replay for good. The node then asked only its peers, which serve no block above their own committed one.
- **Fix:** After 5 s without a commit, a node resumes the replay if its store lists the next block.
- **Cost:** One read every 5 s on a stalled node. It can block for 2 s if the block is in a history store that is down.
- **Related:** See [unlisted-blocks-halt-chain](unlisted-blocks-halt-chain.md) for blocks that got `EIO`.
- **Test:** Simulator `a_chain_resumes_after_read_errors_at_the_start_of_every_node`.
