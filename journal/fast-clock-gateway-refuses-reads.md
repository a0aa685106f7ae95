# A gateway whose clock is fast refuses books and orders (open)

- **Found by:** the design of [the staleness check](stale-data.md), and a model's review of the stated limits.
- **Symptom:** With its clock 10 s fast, a current gateway reports both chains stale, and serves no book. It gives no wrong answer.
- **Cause:** A block that is over 5 s older than the local clock counts as evidence of a lag, and a fast clock gives the same difference.
- **Why it is open:** No fix was built. Ignoring the clock would let a gateway that advances far behind the chain serve old data as current.
  Telling the two apart needs a round trip to f + 1 members for their heights.
- **Test:** The script of this name is an expected failure.
