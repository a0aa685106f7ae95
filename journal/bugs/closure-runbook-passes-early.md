# The runbook of a forced closure released a matcher that held unarchived blocks

- **Found by:** a model's reading, and reproduced in the simulator, but not on real processes.
- **Symptom:** `bexley_pruning_blocked` stayed 0 for three minutes on a ready matcher whose blocks of the closed log no archive held.
- **Cause:** The gauge counted only blocks below a stored, published snapshot. Three minutes cover the default checkpoint interval, but not a longer one or a stride.
  By the code, each partial confirmation reset it too, and a matcher that does not follow the new set never set it.
- **Fix:** The gauge is also 1 while a node that is no archive holds a block of a closed generation. The runbook first requires that the matcher follows the new set.
- **Cost:** After each forced closure, the gauge is 1 until the next stored checkpoint. `BexleyPruningBlocked` fires if that takes 15 minutes.
- **Test:** Simulator `pruning_counts_as_blocked_while_a_matcher_holds_a_closed_generation`.
