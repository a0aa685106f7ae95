# The check before `activate-rules` ignored a scheduled set

- **Found by:** a model reviewer of [that check](refused-rules-activation-stops-network.md).
- **Symptom:** Four standbys of release 0.4.0 were scheduled, and had not caught up. `admin upgrade --height` passed, they took over, and all four exited at that height. With upgraded standbys, trading continued.
- **Cause:** The check asked only the sets in force.
- **Fix:** It also asks the scheduled matchers. It refuses while a validator change is scheduled, because the ledger's view does not list those members.
- **Cost:** A stuck change must be completed, replaced or cancelled before an activation.
- **Not covered:** A set that governance schedules after the activation.
- **Test:** `activates_no_rules_while_an_unconfirmed_set_is_scheduled`.
