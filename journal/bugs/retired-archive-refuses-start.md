# A retired archive did not start without its old key

- **Found by:** an independent model tester (operator), as retired-archive-refuses-start.
- **Symptom:** A validator was replaced while it was down, and its operator deleted the retired key. It then refused to start.
- **Cause:** The start judged by the node's old ledger, and only the node's own erasure wrote the marker that excused a missing key.
- **Fix:** A missing key prevents voting, not the start. The marker is gone.
- **Cost:** A member without its key now shows as a warning and as not voting, instead of an exit.
- **Test:** Simulator `a_retired_archive_starts_without_its_key`.
