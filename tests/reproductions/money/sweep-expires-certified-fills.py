#!/usr/bin/env python3
"""Nothing that a trader does voids a certified fill, and backpressure keeps fills from expiring.

The promises are in docs/guarantees.md and docs/trading-rules.md. No node fails. 60 makers rest
600,000 orders, and one taker takes them all with three orders. With `--control`, it sends only the
first of those orders.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bexley import ActionError, Client, FillId, GatewayError, Ioc, Place, SelfTradeMode, Side
from order_support import ORDERS_PER_ACCOUNT, submit_asks
from support import run_cluster, run_main

MAKER_ACCOUNTS = range(4, 64)
SWEEP_LOTS = 200_000
SAMPLE_STRIDE = 20_000
INIT_ARGUMENTS = (
    "--accounts 64 --markets 2 --allowance-multiplier 1000 --receipt-ttl-ms 10000 --settlement-interval-ms 1000"
)


def place_unless_backlogged(trader):
    """Returns the order's fill sequences. A refusal by backpressure is correct, and gives none."""
    order = Place(2**64 - 1, 0, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 200, SWEEP_LOTS)
    try:
        result = trader.submit_action(order)
        return range(result.first_fill_sequence, result.first_fill_sequence + result.fill_count)
    except (ActionError, GatewayError) as error:
        assert "settlement" in str(error), error
        return []


def run_case(is_control):
    with run_cluster(INIT_ARGUMENTS) as cluster:
        taker = cluster.create_trader(0)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda account: submit_asks(cluster, account), MAKER_ACCOUNTS))
        sweep_count = 1 if is_control else len(MAKER_ACCOUNTS) * ORDERS_PER_ACCOUNT // SWEEP_LOTS
        acked_ids = []
        for _ in range(sweep_count):
            acked_ids += place_unless_backlogged(taker)
        fill_ids = [FillId(0, 0, it) for it in acked_ids[SAMPLE_STRIDE - 1 :: SAMPLE_STRIDE]]
        client = Client(cluster.gateway_url, cluster.genesis, 120)
        outcomes = Counter(type(client.get_verified_fill(it).outcome).__name__ for it in fill_ids)
        states = {node["state"] for node in cluster.list_nodes()}
        return bool(set(outcomes) - {"Settled"}), (
            f"{len(acked_ids)} fills were acked; the verified outcomes of every {SAMPLE_STRIDE}th"
            f" are {dict(outcomes)}; node states: {states}"
        )


if __name__ == "__main__":
    run_main(run_case)
