#!/usr/bin/env python3
"""Quotes with `OrderStream` and `Trader.sign_actions` across a forced matcher rotation.

`--control` rotates without `--force`.
"""

import time

from support import IS_CONTROL, log_message, require, run_test

ATTEMPT_COUNT = 30


def check_order_stream(cluster):
    from bexley import GatewayError, Gtc, Place, SelfTradeMode, Side

    cluster.create_cluster(gateway_count=1)
    cluster.start_cluster()
    client = cluster.create_python_client()
    trader = cluster.create_python_trader(client, 0)

    def submit_quote(order_id):
        action = Place(order_id, 0, Side.SELL, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)
        try:
            with client.open_order_stream() as stream:
                stream.submit_request(trader.sign_actions([action])).result(30)
            return "ack"
        except GatewayError as error:
            return str(error)

    require(submit_quote(1) == "ack", "the first quote got no ack")
    cluster.run_command("admin", "rotate-matchers", *([] if IS_CONTROL else ["--force"]))
    outcomes = []
    for index in range(ATTEMPT_COUNT):
        outcomes.append(submit_quote(10 + index))
        generation = client.get_status().book_generation
        time.sleep(1)
    log_message(f"book_generation {generation}; last outcome: {outcomes[-1]}")
    new_trader = cluster.create_python_trader(client, 0)
    new_trader.place_order(0, Side.SELL, price_ticks=100, quantity_lots=1)
    ack_count = outcomes.count("ack")
    return ack_count == 0, (f"{ack_count} of {ATTEMPT_COUNT} quotes after the rotation got an ack; a new Trader trades")


run_test(check_order_stream)
