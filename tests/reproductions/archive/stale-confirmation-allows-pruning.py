#!/usr/bin/env python3
"""A node prunes blocks that only one archive holds, because it keeps old confirmations without limit.

Steps: of three archives, validator-2 is down, so pruning is blocked. validator-0 and validator-1 confirm
the new blocks, and then lose their disks and stay down. 20 s later validator-2 returns.
--control restarts the pruning nodes before that, which clears their stored confirmations.
Expected: with one archive of `required_archive_count = 3`, no node prunes.
"""

import shutil
import time

from support import Cluster, log_message, poll_condition, run_test

# A node that first gets a confirmation of a few old blocks discards the stale ones, so all are watched.
PRUNING_NODES = [f"validator-{index}" for index in range(3, 10)]
MAX_GAUGE_LAG_BLOCKS = 40


def test_pruning(workspace, arguments):
    cluster = Cluster(
        workspace, "--matchers 4 --validators 10 --archive-validators 3 --gateways 0 --checkpoint-interval-ms 2000"
    )
    cluster.start_nodes()
    cluster.stop_nodes("validator-2")
    cluster.create_fills(3)
    time.sleep(20)
    cluster.stop_nodes("validator-0", "validator-1", should_kill=True)
    for name in ["validator-0", "validator-1"]:
        shutil.rmtree(cluster.get_node_directory(name) / "data")
    if arguments.control:
        cluster.stop_nodes(*PRUNING_NODES)
        cluster.start_nodes(*PRUNING_NODES)
        cluster.wait_until_voting(*PRUNING_NODES)
    time.sleep(20)

    def get_pruned_count():
        """Returns the maximum over the nodes. The gauge `retained_blocks` lags by up to one pruning round."""
        return max(
            cluster.get_metric(name, "settlement_height") - cluster.get_metric(name, "settlement_retained_blocks")
            for name in PRUNING_NODES
        )

    count_before = get_pruned_count()
    log_message(f"no archive runs; a validator has pruned about {count_before} blocks")
    cluster.start_nodes("validator-2")
    has_pruned = poll_condition(lambda: get_pruned_count() > count_before + MAX_GAUGE_LAG_BLOCKS, 30)
    return bool(has_pruned), (
        f"with one archive left, a validator went from about {count_before} to {get_pruned_count()} pruned blocks"
    )


run_test(test_pruning, __doc__)
