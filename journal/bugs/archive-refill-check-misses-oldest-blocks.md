# The runbooks' check of a refilled archive could miss its oldest blocks

- **Found by:** a model tester of the operator's tools, by reading. It was not reproduced.
- **Symptom:** An operator could retire the old archives while the new one lacked the start of the chain.
- **Cause:** The runbook compared the new archive's block count with another's earlier count. An archive refills newest first, so each block that the chain added in between stood in for a missing old one.
- **Fix:** The runbook requires `audit --rematch`, which reads each archive by itself, to pass without a warning about that archive. The audit now also warns of one that does not answer.
- **Cost:** The check reads the whole history.
- **Test:** `audit_reports_a_hole_and_the_running_archive_repairs_it` covers the audit's scan, and `refuses_the_end_of_an_archive_that_may_be_cut_off` its warning.
