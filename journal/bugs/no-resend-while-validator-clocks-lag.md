# Matchers resent nothing while the validators' clocks were behind

An independent model tester of the money paths restarted the validators with clocks 45 s behind. All 40 certified fills expired.

A batch became overdue when a settlement timestamp passed a time from the matcher's own clock, so the difference delayed each
resend. That time is now at most 2 s after the last final block's. The cost: blocks that are over 2 s apart can cause a
needless resend. Test: `a_clock_difference_delays_a_resend_by_at_most_two_seconds`.

A model later found that cost on 3 of 31 seeds of `lost_batches_are_resent_but_those_of_slow_blocks_are_not`: after 3 s without
finality, several blocks commit at once, and their timestamps pass the limit. A resend by the limited time now also waits 2 s of local
time, which lagging clocks take anyway. One of 200 seeds still resends needlessly, after 4.6 s without finality.
