# Python forgot a request's unanswered attempts

- **Found by:** a model's reading of the code.
- **Symptom:** A refusal of repeated bytes was definite, and `get_order` reported no order before the expiry.
- **Cause:** Each call forgot the earlier ones.
- **Fix:** The client keeps its requests without an ack. Absence counts only between the expiry and the end of the retention, in the same generation.
- **Cost:** `get_order` raises where it cannot know.
- **Test:** `test_refusal_of_a_repetition_is_not_the_outcome`, `test_missing_order_is_reported_only_after_the_expiry`, `test_forgotten_order_is_not_reported_as_missing`.
