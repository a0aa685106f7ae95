#!/usr/bin/env python3
"""A node must keep the blocks that too few archives have confirmed.

One of three order log archives is down, so matcher-3 may prune nothing. One bit of its order log
snapshot is flipped, and it restarts.
With --control, no bit is flipped.
"""

import signal
import time

from support import Cluster, log_step, require_condition, run_script

NODE_NAME = "matcher-3"
STOPPED_ARCHIVE_NAME = "matcher-2"
STATE_SYNC_LAG_S = 125
DOWNTIME_S = 25


def flip_middle_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def run_scenario(is_control):
    with Cluster(*("--matchers", 4, "--validators", 4, "--gateways", 0, "--checkpoint-interval-ms", 2000)) as cluster:
        cluster.start_nodes()
        start_time = time.monotonic()
        cluster.wait_for_voters(list(cluster.nodes))
        data_directory = cluster.get_node_directory(NODE_NAME) / "data"
        block_directory = data_directory / "order_log_blocks"

        def count_retained_blocks():
            return cluster.get_metric(NODE_NAME, "order_log_retained_blocks")

        # A start seals the first segment, so that pruning deletes it, as it does under load.
        cluster.stop_node(NODE_NAME, signal.SIGTERM)
        cluster.start_node(NODE_NAME)
        require_condition(lambda: not list(block_directory.glob(f"{1:020}-*")), 60, "the first segment is pruned")
        cluster.stop_node(STOPPED_ARCHIVE_NAME)
        time.sleep(start_time + STATE_SYNC_LAG_S - time.monotonic())
        expected_count = count_retained_blocks()
        log_step(f"pruning_blocked={cluster.get_metric(NODE_NAME, 'pruning_blocked')}")

        cluster.stop_node(NODE_NAME, signal.SIGTERM)
        log_step(f"before: {sorted(path.name for path in block_directory.iterdir())}")
        if not is_control:
            for path in (data_directory / "snapshots").glob("order_log-*.snapshot"):
                flip_middle_bit(path)
        time.sleep(DOWNTIME_S)
        cluster.start_node(NODE_NAME)
        cluster.wait_for_voters([NODE_NAME])
        time.sleep(4)
        actual_count = count_retained_blocks()
        log_step(f"after: {sorted(path.name for path in block_directory.iterdir())}")
        return actual_count < expected_count, (
            f"{NODE_NAME} held {expected_count:.0f} unconfirmed blocks before its restart, "
            f"and holds {actual_count:.0f} blocks after it"
        )


if __name__ == "__main__":
    run_script(run_scenario)
