#!/usr/bin/env python3
"""While the settlement chain's time is ahead, "no fill expires early" (docs/consensus.md).

The validators start once with clocks 1 h ahead, and are then corrected. Later, two of four
matchers are paused for 110 s and resumed, while a trader sends orders. With `--control`, the
validators' clocks are always correct. It needs libfaketime.
"""

import contextlib
import glob
import time
from collections import Counter

from bexley import FillId, GatewayError, Ioc, Place, SelfTradeMode, Side
from support import run_cluster, run_main, wait_until

RECEIPT_TTL_S = 10
PAUSE_S = 110
ORDER_COUNT = 200
VALIDATOR_OPTIONS = " ".join(f"--node validator-{index}" for index in range(4))


def restart_validators(cluster, clock_offset_s):
    [library_path, *_] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    cluster.run_command(f"cluster stop {VALIDATOR_OPTIONS}")
    environment, height = cluster.environment, cluster.client.get_status().height
    cluster.environment = environment | {
        "LD_PRELOAD": library_path,
        "FAKETIME": f"{clock_offset_s:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    cluster.run_command(f"cluster start {VALIDATOR_OPTIONS}")
    cluster.environment = environment
    wait_until(lambda: cluster.client.get_status().log_settlement_height > height + 10)


def run_case(is_control):
    with run_cluster(f"--accounts 8 --markets 2 --receipt-ttl-ms {RECEIPT_TTL_S}000") as cluster:
        client, seller, buyer = cluster.client, cluster.create_trader(0), cluster.create_trader(1)
        buyer.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1_000)
        restart_validators(cluster, 0 if is_control else 3_600)
        restart_validators(cluster, 0)
        [fill_id] = seller.place_order(0, Side.SELL, price_ticks=100, quantity_lots=1).fill_ids
        assert client.get_verified_fill(fill_id).is_settled
        status = client.get_json("/status")
        lead_us = int(status["settlement_time_us"]) - int(status["log_time_us"])
        print(f"trading works, and the settlement chain is {lead_us / 1e6:.0f} s ahead")

        def submit_orders(stream, order_ids):
            for order_id in order_ids:
                order = Place(order_id, 0, Side.SELL, Ioc(), SelfTradeMode.CANCEL_MAKER, 100, 1)
                yield time.monotonic(), stream.submit_request(seller.sign_actions([order]))
                time.sleep(0.01)

        with cluster.pause_nodes(["matcher-2", "matcher-3"]):
            time.sleep(PAUSE_S)
            stream = client.open_order_stream()
            submissions = list(submit_orders(stream, range(10)))
        submissions += submit_orders(stream, range(10, ORDER_COUNT))
        outcomes, expiry_delays_s = Counter(), []
        for signed_at, future in submissions:
            with contextlib.suppress(GatewayError):
                [result] = future.result(30).results
                if result.fill_count:
                    verified = client.get_verified_fill(FillId(0, 0, result.first_fill_sequence))
                    outcomes[type(verified.outcome).__name__] += 1
                    if not verified.is_settled:
                        expiry_delays_s.append(time.monotonic() - signed_at)
        stream.close()
        assert outcomes, "no order filled"
        summary = f"verified outcomes: {dict(outcomes)}"
        if not expiry_delays_s:
            return False, summary
        return min(expiry_delays_s) < RECEIPT_TTL_S / 2, (
            f"{summary}; a fill was final as expired {min(expiry_delays_s):.1f} s after its order"
            f" was signed, with a receipt TTL of {RECEIPT_TTL_S} s"
        )


if __name__ == "__main__":
    run_main(run_case)
