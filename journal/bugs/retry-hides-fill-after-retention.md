# A retry made a forgotten fill read as no order

- **Found by:** an independent model tester.
- **Symptom:** An order filled, its ack was lost, and a second attempt with its ID never arrived. After the first one's retention, a lookup reported no order.
- **Cause:** Python and the SDK judged an absence by the retention of the last unresolved attempt.
- **Fix:** They use the first one's retention and book generation, and so report an unknown outcome.
- **Cost:** None.
- **Test:** `an_absence_is_unknown_after_the_retention_of_an_earlier_attempt`, and its counterpart in Python.
