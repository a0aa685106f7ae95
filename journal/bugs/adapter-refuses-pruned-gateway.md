# The adapter refused every gateway that had deleted a fill

- **Found by:** a model's review of the known limits.
- **Symptom:** An operator could bound a gateway's index, or serve adapters, but not both.
- **Cause:** The adapter stored only its last fill, so it could not tell whether a later one had been deleted.
- **Fix:** It also stores the height up to which it has counted every fill. It skips deleted blocks above that height only if every
  open order rests and has all of its matched lots counted. A query of trades fails only if it reaches the deleted range.
- **Cost and limits:** One more key write each second. On a quiet market most queries of trades reach that range. A block's time cannot
  exclude it, because a fill has the order log's time, which may be ahead. The index still keeps every fill by default.
- **Also checked:** A database of 0.1.0 lacks that height, which then counts as 0. Five such adapters were upgraded after their gateway had deleted every fill.
  Four listed their orders correctly and refused `myTrades`, and one of them counted a new fill. The fifth had missed a fill, and did not start. No answer was wrong.
- **Tests:** the script of this name, and `a_pruned_gateway_answers_only_the_queries_that_need_no_deleted_fill`.
