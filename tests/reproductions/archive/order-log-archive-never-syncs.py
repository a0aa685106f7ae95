#!/usr/bin/env python3
"""After a forced closure and a change of the settlement archives, an empty order log archive never syncs.

Steps: a forced closure (--control: an ordinary rotation). The settlement archives are replaced as in
docs/governance.md, "Change the archives"; the old ones stay validators with `is_archive = false`.
matcher-0, a member and an order log archive, then follows docs/operations.md, "Lost disk".
Expected: it restores its state from its peers and votes again.
"""

import shutil
import time

from support import Cluster, HarnessError, poll_condition, run_test

OLD_ARCHIVES = [f"validator-{index}" for index in range(3)]
MATCHER = "matcher-0"


def test_lost_disk(workspace, arguments):
    cluster = Cluster(
        workspace, "--matchers 4 --validators 4 --archive-validators 3 --gateways 0 --checkpoint-interval-ms 2000"
    )
    cluster.start_nodes()
    cluster.create_fills(2)
    cluster.call_json("admin rotate-matchers" + ("" if arguments.control else " --force"))
    cluster.create_fills(2)
    cluster.replace_archives("settlement", OLD_ARCHIVES, [f"archive-{index}" for index in range(3)])
    for name in OLD_ARCHIVES:
        cluster.edit_config(name, lambda text: text.replace("is_archive = true", "is_archive = false"))
        cluster.restart_node(name)
    cluster.create_fills(2)
    time.sleep(10)
    status, report = cluster.run_audit(f"--rematch {cluster.genesis_option}")
    if status != 0:
        raise HarnessError(f"the archives do not supply both chains: {report}")
    cluster.stop_nodes(MATCHER)
    shutil.rmtree(cluster.get_node_directory(MATCHER) / "data")
    workspace.start_node_process(cluster.get_node_directory(MATCHER) / "config.toml")
    if poll_condition(lambda: cluster.get_metric(MATCHER, "order_log_voting"), arguments.sync_timeout_s):
        return False, f"{MATCHER} votes again"
    heights = [cluster.get_metric(name, "settlement_height") for name in (MATCHER, "matcher-1")]
    return True, (
        f"after {arguments.sync_timeout_s} s {MATCHER} does not vote, and has settlement height "
        f"{heights[0]}; its peers have {heights[1]}"
    )


run_test(test_lost_disk, __doc__, lambda parser: parser.add_argument("--sync-timeout-s", type=int, default=60))
