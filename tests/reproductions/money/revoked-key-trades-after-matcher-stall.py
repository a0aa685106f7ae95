#!/usr/bin/env python3
"""A revocation takes effect for trading "a moment after it is final" (docs/trading-rules.md).

Two of four matchers are paused. During the stall, the owner revokes a trading key, and the
revocation is final. 20 s later the revoked key signs orders, and the matchers are resumed.
With `--halt`, governance halts the market instead, and the owner key signs the orders.
With `--control`, the revocation or the halt precedes the stall.
"""

import sys
import time

from bexley import (
    FillId,
    GatewayError,
    Ioc,
    Place,
    RevokeTradingKey,
    SelfTradeMode,
    Side,
    SigningKey,
    TradingKey,
)
from support import run_cluster, run_main

INITIAL_STALL_S = 110
DELAY_S = 20
ORDER_COUNT = 200
ORDER_INTERVAL_S = 0.01


def run_case(is_control):
    is_halt = "--halt" in sys.argv
    with run_cluster() as cluster:
        client, owner, key = cluster.client, cluster.create_trader(0), SigningKey.generate()
        owner.execute_operation(TradingKey(key.public_key))
        client.wait_for_matchers()
        seller = owner if is_halt else cluster.create_trader(0, key)
        cluster.create_trader(1).place_order(0, Side.BUY, price_ticks=100, quantity_lots=1_000)

        def execute_change():
            if is_halt:
                command = cluster.sign_proposal("set-market-status --market 0 --status halted")
                return cluster.run_json_command(command.replace("--json", ""))["height"]
            return owner.execute_operation(RevokeTradingKey(key.public_key)).height

        def submit_orders(stream, order_ids):
            for order_id in order_ids:
                order = Place(order_id, 0, Side.SELL, Ioc(), SelfTradeMode.CANCEL_MAKER, 100, 1)
                yield stream.submit_request(seller.sign_actions([order]))
                time.sleep(ORDER_INTERVAL_S)

        if is_control:
            change_height = execute_change()
            cluster.wait_for_log(change_height)
        with cluster.pause_nodes(["matcher-2", "matcher-3"]):
            time.sleep(INITIAL_STALL_S)
            if not is_control:
                change_height = execute_change()
            time.sleep(DELAY_S)
            signing_height, stream = client.get_status().height, client.open_order_stream()
            futures = list(submit_orders(stream, range(10)))
        futures += submit_orders(stream, range(10, ORDER_COUNT))
        fill_ids, refusal_counts = [], {}
        for future in futures:
            try:
                [result] = future.result(30).results
                reason = result.reason
                if result.fill_count:
                    fill_ids.append(FillId(0, 0, result.first_fill_sequence))
            except GatewayError as error:
                reason = error.reason or error.code
            refusal_counts[reason] = refusal_counts.get(reason, 0) + 1
        stream.close()
        refusal_counts.pop(None, None)
        settled_count = sum(client.get_verified_fill(it).is_settled for it in fill_ids)
        return bool(fill_ids), (
            f"the {'halt' if is_halt else 'revocation'} was final in block {change_height}; of"
            f" {ORDER_COUNT} orders signed at least {DELAY_S} s later (from block {signing_height}),"
            f" {len(fill_ids)} filled and {settled_count} settled; refusals: {refusal_counts}"
        )


if __name__ == "__main__":
    run_main(run_case)
