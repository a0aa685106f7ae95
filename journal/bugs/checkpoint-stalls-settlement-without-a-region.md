# A checkpoint stalled settlement while a region was down

- **Found by:** a model tester, with 1,000 validators in five regions at 60,000 fills a second.
- **Symptom:** With Frankfurt cut off, final fills stopped for 11 s, and 58,588 orders were refused. A second run stopped for 5.7 s. No node logged a cause.
- **Cause:** A voter without a checkpoint's root withholds its vote. 696 validators were up, a quorum is 667, and a leader published when 647 had the root. It had sampled only its row and column, and each later leader did the same.
- **Fix:** A leader [counts recent reports of the whole committee](../checkpoint-publication.md#the-sample-was-wrong), waits for them without a deadline, and does not repeat a failed publication at once. A stall of a second logs what it waits for.
- **Not changed:** The first block after a forced closure must publish the new books' root, so that order log waits for a quorum's first snapshot. Before rules version 4 there are no reports, and a late scan costs a view every few seconds.
- **Cost:** A new peer message, which 0.4.0 drops.
- **Tests:** Simulator `a_slow_scan_costs_no_view_while_a_region_is_down`, `a_member_that_stops_after_its_report_costs_one_failed_publication` and `a_stall_logs_what_it_waits_for`.
