# The adapter's countdown spared stops and lists

- **Found by:** a model tester of permissions. The adapter's page admitted it.
- **Symptom:** After a countdown's end, two stops and a list's limit order were open.
- **Cause:** They are outside the session whose switch the countdown brings forward.
- **Fix:** [Their own session gets a switch](../countdowns-and-stops.md) while countdowns cover all of them, and the adapter cancels the rest.
- **Cost:** A second round trip in each renewal, for an account with stops.
- **Test:** `test_matchers_cancel_stops_and_lists_at_a_countdowns_end`, `test_countdown_of_a_symbol_never_cancels_the_stop_of_another`.
