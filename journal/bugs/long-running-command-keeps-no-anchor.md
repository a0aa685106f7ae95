# A long-running command stored no anchor

- **Found by:** an independent model tester (operator), as long-running-command-keeps-no-anchor.
- **Symptom:** An adapter that had followed a replacement of all validators could not restart.
- **Cause:** The anchor was stored only at connection time.
- **Fix:** The SDK passes each anchor to `anchor_observer`, and the commands store one that is newer.
- **Cost:** None.
- **Test:** `renews_a_schedule_and_stores_the_anchor_while_a_command_runs`, `reports_each_new_anchor`.
