#!/usr/bin/env python3
"""A log block removes at most 2,048 orders for expiry and halts (docs/trading-rules.md).

A market with 400,000 orders is halted, and reopened in a later settlement block. The script reads
one account's `orders_update` messages, of which there is one per log block. With `--control`, the
market is not reopened.
"""

from concurrent.futures import ThreadPoolExecutor

from order_support import ORDERS_PER_ACCOUNT, submit_asks
from support import run_cluster, run_main

MAX_REMOVALS_PER_BLOCK = 2_048
LAST_ACCOUNT = 39


def run_case(is_control):
    with run_cluster("--accounts 40 --markets 2 --allowance-multiplier 1000") as cluster:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda account: submit_asks(cluster, account), range(LAST_ACCOUNT)))
        submit_asks(cluster, LAST_ACCOUNT)
        commands = [
            cluster.sign_proposal(f"set-market-status --market 0 --status {status} --nonce {nonce}")
            for nonce, status in enumerate(["halted"] if is_control else ["halted", "open"])
        ]
        removal_counts = []
        with cluster.client.subscribe(f"orders:{LAST_ACCOUNT}") as subscription:
            messages = iter(subscription)
            assert next(messages).type == "orders_snapshot"
            for command in commands:
                print(cluster.run_command(command).strip())
            while sum(removal_counts) < ORDERS_PER_ACCOUNT:
                message = next(messages)
                assert message.type == "orders_update", message.type
                removal_counts.append(len(message.data["orders"]))
        return max(removal_counts) > MAX_REMOVALS_PER_BLOCK, (
            f"the log blocks removed {removal_counts} orders of account {LAST_ACCOUNT}"
        )


if __name__ == "__main__":
    run_main(run_case)
