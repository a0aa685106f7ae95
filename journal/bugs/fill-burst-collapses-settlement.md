# A burst of fills on a limited link collapsed settlement across regions

- **Found by:** a model reviewer of the design, as fill-burst-collapses-settlement.
- **Symptom:** With 12.5 Mbit/s out of the matchers' region, a burst of 50,000 fills stopped final fills for 6 to 7 s. The link was still full 30 s later, and about 63,000 orders were refused.
- **Cause:** Matchers sent every batch at once. Voters then pulled the batches that were in transit, timeouts moved the lead across the link, and that leader repeated its pull every 10 or 50 ms.
- **Fix:** New batches, resends and a leader's pulls keep to [one window](../delivery-window.md). Few voters pull across regions, in small steps, and a leader has one pull outstanding.
- **Cost:** About 20 ms at the start of the first large burst, in the simulator. A probe costs one `Ping` for each group.
- **Test:** `a_burst_waits_at_the_matchers_and_not_in_the_queue_that_votes_share`, `voters_do_not_multiply_the_batches_that_wait_in_a_fair_queue`, `a_leader_repeats_a_request_with_backoff_and_not_while_its_answers_arrive`, and the unit tests of `delivery_window.rs`.
