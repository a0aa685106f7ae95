# One failed read let pruning delete an intact block

An independent model tester of archives made one read fail with `EIO`. The archive moved the other blocks to its history store, and
deleted the segment with the only copy of that block.

A failed read removed the height from the list, and pruning deleted each file without a listed height. The log now records such
heights, and keeps their files until they are replaced or pruned. An archive reads them again every 10 s. The cost: on another node, such a
segment stays until after a restart.

Test: `pruning_keeps_a_segment_whose_read_failed`.
