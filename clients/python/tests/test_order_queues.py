"""The order-level feed on a running cluster."""

import pytest
from harness import TIMEOUT_S, create_cluster

from bexley import BexleyError, OrderQueues, Side


def follow_queues(messages, queues, condition):
    while not condition():
        queues.apply_message(messages.receive_message(TIMEOUT_S))


def test_a_maker_follows_its_queue_position(cluster):
    market, queues = next(cluster.unused_markets), OrderQueues()
    first, second, buyer = (cluster.create_trader(account) for account in [market - 1, market, 40])
    first.place_order(market, Side.SELL, price_ticks=100, quantity_lots=5)
    with cluster.client.subscribe(f"book_orders:{market}") as messages:
        order = second.place_order(market, Side.SELL, price_ticks=100, quantity_lots=3)
        key = (second.account, order.client_order_id)
        for bought_lots, expected in [(0, 5), (2, 3), (4, 0), (2, None)]:
            if bought_lots:
                buyer.place_order(market, Side.BUY, price_ticks=100, quantity_lots=bought_lots)
            follow_queues(
                messages, queues, lambda lots=expected: queues.count_lots_ahead(*key) == lots
            )
        first.place_order(market, Side.SELL, price_ticks=100, quantity_lots=5)
        messages.receive_message(TIMEOUT_S)
        first.place_order(market, Side.SELL, price_ticks=100, quantity_lots=5)
        with pytest.raises(BexleyError, match="checksum differs"):
            queues.apply_message(messages.receive_message(TIMEOUT_S))


def test_the_rebuilt_book_equals_the_matchers_after_a_crash(tmp_path, cluster):
    trace, size = tmp_path / "crash.csv", "--accounts 200 --markets 2"
    cluster.run_command(
        f"workload generate --profile crash --seed 1 --rate 200 --seconds 5 {size} --output {trace}"
    )
    with create_cluster(tmp_path, f"{size} --trace {trace}") as crashing:
        crashing.start()
        with crashing.client.subscribe("book_orders:0") as messages:
            crashing.run_command(f"bench --trace {trace} --warmup-seconds 0")
            trader, queues = crashing.create_trader(0), OrderQueues()
            last = trader.place_order(0, Side.SELL, price_ticks=1_000_000, quantity_lots=1)
            key = (trader.account, last.client_order_id)
            follow_queues(messages, queues, lambda: queues.count_lots_ahead(*key) is not None)
        book = crashing.run_json("market book --market 0 --levels 5000")
    expected = {
        (side, int(level["price_ticks"])): int(level["quantity_lots"])
        for side, levels in [("buy", book["bids"]), ("sell", book["asks"])]
        for level in levels
    }
    actual = {
        level: sum(it.lots for it in queue.values()) for level, queue in queues.queues.items()
    }
    assert len(expected) > 5
    assert actual == expected
