# The audit passed an archive that it could not read

- **Found by:** an independent model tester (archive), as audit-passes-unreadable-store.
- **Symptom:** Also reported as audit-passes-cached-blocks. A corrupt S3 object, a store outage, or a deleted object that the
  node still cached gave "Audit passed".
- **Cause:** The scan counted only three kinds of error as a hole, and discarded the error of its own read of the store.
- **Fix:** Every error is a `history` violation after one retry. A failed direct read counts even if the node answers from
  its cache. A skipped archive gets a warning.
- **Cost:** 6 s before the retry, which outlasts a node's backoff.
- **Test:** `audit_reports_a_store_that_is_unreadable_or_only_cached`.
