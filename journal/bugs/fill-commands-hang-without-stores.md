# Fill commands hung while every history store was down

- **Found by:** an independent model tester, as a lead.
- **Symptom:** `market fills` printed no final fill and never ended, even for a new fill. `proof fill` reported a timeout waiting for a final fill "to be final".
- **Cause:** A stream retries a block forever, and dropped the nodes' errors. Without a height, it first reads back to the market's previous fill.
- **Fix:** Once running nodes have failed to serve a final block for 15 s, the stream reports `BlockUnavailable` with a node's error, and both commands
  print that. `market fills` starts at the current height if its first fill is not matched yet.
- **Cost:** `market fills` exits instead of waiting for the stores. With `--from-sequence` and no matchers, it starts 2 s later.
- **A wrong test:** The script took the gauge of retained blocks, which is 0 before the first pruning round, as proof that the members had pruned the fill. They then served it, and the script
  failed in 7 of 28 runs on an idle machine, with 0.3.2 too. It now waits for a new count, and passed 14 of 14.
- **Test:** `fill-commands-hang-without-stores`, `reports_an_unavailable_block_and_continues_once_it_is_served`.
