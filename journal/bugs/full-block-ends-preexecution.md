# The block after a full one was not pre-executed

- **Found by:** a model that read the traces of a `crash` with 1,000 validators, and then the code.
- **Symptom:** Under a backlog, a validator executed whole blocks only after their proposals, and the leader before it could propose them. No result was wrong.
- **Cause:** Each batch gets one attempt. The ledger refuses a batch beyond 1 MiB of pre-executed ones, and that refusal used up the attempt. No later batch can run before it.
- **Fix:** A batch beyond that limit gets no attempt until a block has made room. [Attempts also queue together](../memory-for-a-burst.md).
- **Cost:** A query of the ledger can wait behind one block's pre-executions, instead of one batch's.
- **Test:** `a_backlog_is_preexecuted_one_block_ahead_without_waiting_for_results`.
