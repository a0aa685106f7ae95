#!/usr/bin/env python3
"""Candles count a settled fill at the time of its match (docs/gateway.md).

A trader makes two fills, and the matchers are then paused for 8 s. Both fills must be in a candle
that starts before the pause. It tries up to `ROUND_COUNT` times.
With `--control`, the pause starts 1 s after the last ack.
"""

import time

from bexley import Side, UnixTime
from support import run_cluster, run_main, wait_until

ROUND_COUNT = 6
PAUSE_S = 8
SECOND_US = 1_000_000


def run_round(cluster, buyer, is_control):
    """Returns a description of the misplaced fills, or `None`."""
    client = cluster.client
    orders = [buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1) for _ in range(2)]
    last_sequence = orders[-1].fill_ids[0].fill_sequence
    time.sleep(1 if is_control else 0)
    with cluster.pause_nodes(f"matcher-{index}" for index in range(4)):
        acked_by_us = int(UnixTime.now())
        time.sleep(PAUSE_S)

    def are_candles_closed():
        return int(client.get_json("/status")["candles_closed_before_us"]) > acked_by_us + SECOND_US

    wait_until(are_candles_closed)
    candles = client.get_json("/markets/0/candles", interval_s=1, limit=1000)
    earlier_candles = [it for it in candles if int(it["start_time_us"]) <= acked_by_us]
    counted_fill_count = sum(int(candle["fill_count"]) for candle in earlier_candles)
    print(f"{last_sequence} fills were acked, and the closed candles hold {counted_fill_count}")
    if counted_fill_count >= last_sequence:
        return None
    path = f"/fills/0-0-{last_sequence}"
    wait_until(lambda: client.get_json(path)["status"] == "settled")
    delay_s = (int(client.get_json(path)["time_us"]) - acked_by_us) / SECOND_US
    return (
        f"{last_sequence - counted_fill_count} settled fills are missing from the candle of their"
        f" match; fill 0-0-{last_sequence} has a time_us about {delay_s:.0f} s after its ack"
    )


def run_case(is_control):
    with run_cluster("--accounts 8 --markets 2 --receipt-batch-interval-ms 100") as cluster:
        cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=100, quantity_lots=100_000)
        buyer = cluster.create_trader(1)
        for round_index in range(ROUND_COUNT):
            if description := run_round(cluster, buyer, is_control):
                return True, f"in round {round_index + 1}, {description}"
        return False, f"every fill was in the candle of its match in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    run_main(run_case)
