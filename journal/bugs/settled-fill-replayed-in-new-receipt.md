# A matcher quorum could settle one fill ID twice

- **Found by** an independent model tester of the money rules.
- **Symptom:** a dishonest quorum certified a settled fill again. The seller paid twice, and the fill then read as expired.
- **Cause:** the ledger did not read `first_fill_sequence`, and the gateway's index let a later block replace an ID's height.
- **Fix:** from rules version 3, the ledger keeps a fill counter for each market, which its first receipt initializes. Under every version, a gateway's lookups, proofs, pages, streams and candles use an ID's first occurrence. A first attempt listed the copies too, but a cursor at a copy returned to the first occurrence, so paging never ended.
- **Cost and limits:** 9 bytes a market. Statements list a copy that settled under older rules, because it moved funds. An index that already holds a copy needs a rebuild.
- **Test:** `a_settled_or_expired_fill_sequence_is_never_reused`, `a_repeated_fill_id_keeps_its_first_outcome`.
