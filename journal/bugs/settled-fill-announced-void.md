# A restarted gateway could announce a settled fill as void

- **Found by** a model's reading of the code, after a tester's suspicion. Only the test below has shown it.
- **Symptom:** a `void` message for a settled fill, at the first forced closure after a restart.
- **Cause:** the follower certifies recent batches again, and the new process did not know that they were final.
- **Fix:** a fill is announced as void only if the index has no final fill of that ID.
- **Cost and limits:** none measured.
- **Test:** `a_settled_fill_that_a_restarted_follower_certifies_again_is_not_void`.
