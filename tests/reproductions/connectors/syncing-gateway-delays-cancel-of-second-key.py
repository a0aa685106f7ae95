#!/usr/bin/env python3
"""In a settlement backlog, a gateway that cannot check the keys holds a cancel-all behind another key's refused order.

Its follower starts empty, and reaches no peer. --control: the follower keeps its data and its peers.
"""

import shutil
import signal
import time

from bexley import CancelAll, Client, Gtc, Place, SelfTradeMode, Side, SigningKey, Trader, TradingKey
from follower_partition import GATEWAY_GROUP_ID, drop_follower_packets
from support import IS_CONTROL, enter_network_namespace, run_scenario

VALIDATORS = [f"validator-{index}" for index in range(4)]


def check_cluster(cluster):
    owner, key = cluster.create_trader(0, index=1), SigningKey.generate()
    owner.execute_operation(TradingKey(key.public_key))
    trader = Trader(Client(cluster.gateway_urls[1], cluster.genesis), 0, key)
    owner.place_order(0, Side.BUY, price_ticks=100, quantity_lots=1)
    cluster.stop_nodes(["gateway-0"])
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "nodes/gateway-0/data")
        for role in ["matcher", "validator"]:
            drop_follower_packets(cluster, role)
    cluster.spawn_node("gateway-0", GATEWAY_GROUP_ID)
    time.sleep(3)
    cluster.signal_nodes(VALIDATORS, signal.SIGSTOP)
    time.sleep(13)
    with Client(cluster.gateway_urls[0], cluster.genesis).open_order_stream() as stream:
        stream.submit_request(trader.sign_actions([Place(9, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)]))
        error = stream.submit_request(owner.sign_actions([CancelAll()])).exception(60)
    return error, f"the error of the cancel-all: {error}"


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2 --receipt-ttl-ms 20000")
