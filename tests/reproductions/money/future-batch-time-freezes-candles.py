#!/usr/bin/env python3
"""A closed candle never changes, and a fill counts at the time of its match (docs/gateway.md).

A dishonest matcher quorum certifies one fill in a batch whose `log_time` is 100 years ahead.
Governance replaces the set, and two honest fills follow, 3 s apart. With `--control`, the batch
has the current time.
"""

import time

from batch_support import encode_fill_receipt, find_last_batch, submit_batch
from bexley import DAY_US, Side, UnixTime
from support import run_cluster, run_main


def execute_trade(cluster):
    terms = {"price_ticks": 100, "quantity_lots": 5}
    cluster.create_trader(0).place_order(0, Side.SELL, **terms)
    [fill_id] = cluster.create_trader(1).place_order(0, Side.BUY, **terms).fill_ids
    assert cluster.client.get_verified_fill(fill_id).is_settled
    time.sleep(3)
    return fill_id


def run_case(is_control):
    with run_cluster() as cluster:
        header = find_last_batch(cluster, execute_trade(cluster))
        receipt = encode_fill_receipt(0, 1, 2, [(2, 1, 3, 2, Side.BUY, 100, 1)])
        log_time = int(UnixTime.now()) + (0 if is_control else 36_500 * DAY_US)
        submit_batch(cluster, header, [receipt], log_time=log_time)
        time.sleep(2)
        cluster.run_command("admin rotate-matchers --force --drain-period-ms 0")
        time.sleep(2)
        recovered_at_us = int(UnixTime.now()) - 1_000_000
        fill_ids = [str(execute_trade(cluster)) for _ in range(2)]
        candles = cluster.client.get_json("/markets/0/candles", interval_s=1)
        later_candles = [it for it in candles if int(it["start_time_us"]) >= recovered_at_us]
        fill_count = sum(int(candle["fill_count"]) for candle in later_candles)
        return fill_count != len(fill_ids), (
            f"the new set's fills {fill_ids} settled, and the candles since the rotation count {fill_count}"
        )


if __name__ == "__main__":
    run_main(run_case)
