# The runbooks' test for a complete archive was wrong

- **Found by:** an independent model auditor.
- **Symptom:** They compared an archive's retained blocks with its height. An archive that reached no peer showed 0 and 0, so an operator
  could retire the only copies. After a forced closure, a complete one showed 77 and about 2^40.
- **Cause:** The height is the node's own, and the order log's height includes the book generation.
- **Fix:** The runbooks require `/health` to answer 200, and compare the retained blocks with the other archives'.
- **Cost:** None.
- **Test:** None, since no program changed. The new steps were followed once, on a wiped order log archive after a forced closure.
