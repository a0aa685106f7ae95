#!/usr/bin/env python3
"""While every history store is down, a read of an old fill must name the unavailable block.

A stream of new fills needs no store. With --control, the stores work.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, run_test, wait_until


def test_store_outage(workspace, arguments) -> tuple[bool, str]:
    options = "--matchers 4 --standby-matchers 0 --validators 4 --gateways 0 --checkpoint-interval-ms 1000"
    cluster = Cluster(workspace, f"{options} --archive-validators 1")
    cluster.start_nodes()
    cluster.create_fills(1)
    fill_height = cluster.call_json("ledger")["height"]

    def has_pruned(name: str) -> bool:
        """Only a pruning round sets the count, so it must change after the height was read."""
        height = cluster.get_metric(name, "settlement_height")
        old_count = cluster.get_metric(name, "settlement_retained_blocks")

        def get_new_count() -> int:
            count = cluster.get_metric(name, "settlement_retained_blocks")
            return count if old_count not in (0, count) else 0

        return old_count > 0 and height - wait_until(f"{name} counts its blocks", get_new_count) > fill_height

    wait_until("the nodes have pruned", lambda: all(map(has_pruned, cluster.nodes.keys() - {"validator-0"})), 180)
    cluster.restart_node("validator-0")
    data_directory = cluster.get_node_directory("validator-0") / "data"
    segments = data_directory / "settlement_blocks"
    wait_until("the blocks have moved", lambda: all(it.name.endswith("-open.blocks") for it in segments.iterdir()))
    if not arguments.control:
        (data_directory / "history").rename(cluster.root / "history")
        (data_directory / "history").touch()
    cluster.restart_node("validator-0")

    def read_result(command: str) -> str:
        try:
            result = cluster.run_command(f"{command} {cluster.directory_option}", False, 60)
        except subprocess.TimeoutExpired:
            return "no result"
        return result.stderr if result.returncode else result.stdout

    with ThreadPoolExecutor() as pool:
        old_results = pool.map(
            read_result,
            [
                "proof fill --market 0 --fill-sequence 1 --output proof.json",
                "market fills --market 0 --from-sequence 1 --count 1",
            ],
        )
        new_result = pool.submit(read_result, "market fills --market 0 --from-sequence 2 --count 1")
        old_results = list(old_results)
        cluster.create_fills(1)
    expected = "settled" if arguments.control else "no node or archive serves the final block"
    is_correct = all(expected in result for result in old_results) and "settled" in new_result.result()
    return not is_correct, f"old fill: {old_results}; new fill: {new_result.result()!r}"


run_test(test_store_outage, __doc__)
