# A rotation that could not print its report was repeated

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With stdout on a full disk, both rotation commands exited with 1. Their repetition replaced a second validator, or discarded the books again.
- **Cause:** They removed their record before they printed.
- **Fix:** They remove it afterward.
- **Cost:** None.
- **Test:** `a_rotation_that_cannot_print_its_report_is_not_repeated`.
