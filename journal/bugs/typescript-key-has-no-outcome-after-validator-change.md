# After a change of the validators, TypeScript got no outcome for a recent payment

- **Found by:** a model tester of the clients.
- **Symptom:** 9,000 blocks after a keyed transfer, the validators changed. Each repetition then timed out.
- **Cause:** A retired block counts only if headers link it to the end of its epoch. The client kept no progress between calls, and the gateway opened an archive stream for each pruned header.
- **Fix:** The client resumes from the last linked header. A page of headers or blocks shares one stream.
- **Cost:** Up to 1,024 headers in a client's memory. A long distance still takes several calls.
- **Test:** "verifies fills and payments from the genesis, across rotations" covers the client. The shared stream has no test of its own.
