#!/usr/bin/env python3
"""`audit --directory` passes although the archives have lost the whole settlement chain.

Steps: fills settle, and the other validators prune them. The three archives (f of 10 validators) lose
their disks and start empty (--control: they keep their disks). The chain keeps running.
Expected: the audit covers the settled fills, or exits non-zero with a `history` violation.
"""

import shutil
import time

from support import Cluster, log_message, run_test, wait_until

ARCHIVES = [f"validator-{index}" for index in range(3)]
OTHER_VALIDATORS = [f"validator-{index}" for index in range(3, 10)]


def test_audit(workspace, arguments):
    cluster = Cluster(
        workspace, "--matchers 4 --validators 10 --archive-validators 3 --gateways 0 --checkpoint-interval-ms 2000"
    )
    cluster.start_nodes()
    cluster.create_fills(3)

    def get_first_height(name):
        return cluster.get_metric(name, "settlement_height") - cluster.get_metric(name, "settlement_retained_blocks")

    wait_until("the other validators have pruned", lambda: min(map(get_first_height, OTHER_VALIDATORS)) > 50)
    cluster.stop_nodes(*ARCHIVES, should_kill=True)
    for name in ARCHIVES:
        if not arguments.control:
            shutil.rmtree(cluster.get_node_directory(name) / "data")
        workspace.start_node_process(cluster.get_node_directory(name) / "config.toml")
    time.sleep(5)
    chain_height = cluster.get_metric(OTHER_VALIDATORS[0], "settlement_height")
    status, report = cluster.run_audit(cluster.directory_option)
    log_message(report)
    return status == 0 and report["fill_count"] != 3, (
        f"audit exited {status} with height {report.get('height')} of {chain_height}, "
        f"{report.get('fill_count')} of 3 fills and validator_count {report.get('validator_count')}"
    )


run_test(test_audit, __doc__)
