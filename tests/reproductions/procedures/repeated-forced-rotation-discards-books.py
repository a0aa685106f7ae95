#!/usr/bin/env python3
"""Trigger: `rotate-matchers --force` is killed after its schedule is final, and is repeated.
--control: it is killed and not repeated."""

from support import IS_CONTROL, GeneratedCluster, require_value, run_test, wait_until


def test_repeated_rotation(cluster):
    cluster.initialize_cluster("--matchers", 4, "--validators", 4, "--gateways", 0)
    cluster.start_nodes()
    arguments = ["admin", "rotate-matchers", "--force"]
    command = cluster.spawn_command(*arguments)
    require_value(
        wait_until(lambda: int(cluster.get_ledger()["next_governance_nonce"]) == 2, 10, 0.05),
        "the set was not scheduled",
    )
    require_value(command.poll() is None, "the command exited before the kill")
    command.kill()
    order = [
        "order",
        "place",
        "--account",
        0,
        "--market",
        0,
        "--side",
        "sell",
        "--price-ticks",
        100,
        "--quantity-lots",
        5,
    ]
    require_value(wait_until(lambda: cluster.get_ledger()["book_generation"] == 1, 10), "no generation 1")
    require_value(wait_until(lambda: cluster.run_command(*order).returncode == 0, 10), "no ack")
    if not IS_CONTROL:
        cluster.run_json(*arguments)
    generation = cluster.get_ledger()["book_generation"]
    return generation != 1, f"an order was acked in generation 1; book_generation is {generation}"


run_test(GeneratedCluster, test_repeated_rotation)
