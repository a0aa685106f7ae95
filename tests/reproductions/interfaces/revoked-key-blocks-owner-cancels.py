#!/usr/bin/env python3
"""A bot whose trading key is revoked keeps sending, and the gateway then refuses the owner's own cancels.

The bot sends 800 requests of 256 cancels a second, within its address's budget. No fault is needed.
--control: the same requests name another account. --rate N: requests a second. --unknown-key: the key was never added.
"""

import collections
import multiprocessing
import sys
import time

from bexley import Cancel, Client, GatewayError, RevokeTradingKey, Side, SigningKey, Trader, TradingKey
from support import IS_CONTROL, log_message, run_scenario

REQUESTS_PER_SECOND = int(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 800


def run_bot(cluster, key, stop_event):
    client, counts = Client(cluster.gateway_urls[0], cluster.genesis), collections.Counter()
    trader, actions = Trader(client, 2 if IS_CONTROL else 0, key), [Cancel(10**6 + index, 0) for index in range(256)]
    with client.open_order_stream() as stream:
        send_time = time.monotonic()
        while not stop_event.wait(max(send_time - time.monotonic(), 0)):
            future = stream.submit_request(trader.sign_actions(actions))
            future.add_done_callback(lambda done: counts.update([done.exception().code if done.exception() else "ack"]))
            send_time += 1 / REQUESTS_PER_SECOND
        log_message("the bot's answers:", dict(counts))


def check_cluster(cluster):
    owner, key, counts = cluster.create_trader(0), SigningKey.generate(), collections.Counter()
    if "--unknown-key" not in sys.argv:
        owner.execute_operation(TradingKey(key.public_key))
        owner.execute_operation(RevokeTradingKey(key.public_key))
    time.sleep(1)
    orders = [owner.place_order(0, Side.BUY, price_ticks=10, quantity_lots=1) for _ in range(50)]
    stop_event = multiprocessing.Event()
    bot = multiprocessing.get_context("fork").Process(target=run_bot, args=(cluster, key, stop_event))
    bot.start()
    try:
        time.sleep(4)
        for order in orders:
            try:
                owner.submit_action(Cancel(order.client_order_id, 0))
                counts["ack"] += 1
            except GatewayError as error:
                counts[str(error)] += 1
            time.sleep(0.2)
    finally:
        stop_event.set()
        bot.join()
    resting_count = len(cluster.list_resting_orders(0))
    return resting_count > 0, f"{resting_count} of 50 orders rest after the owner's cancels: {dict(counts)}"


run_scenario(check_cluster)
