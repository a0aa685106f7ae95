"""All nodes stall while matcher 0 has an order, and its stream is closed. The other matchers resume first.

The client resends the order through another gateway, and then sends a cancel-all.
With `--control`, the first stream sends nothing.
"""

import signal
import time

from bexley import CancelAll, Client, Gtc, Place, SelfTradeMode, Side
from support import IS_CONTROL, enter_network_namespace, log_message, run_scenario

VALIDATORS = [f"validator-{index}" for index in range(4)]
MATCHERS = [f"matcher-{index}" for index in range(4)]


def check_cluster(cluster):
    trader, other_client = cluster.create_trader(0), Client(cluster.gateway_urls[1], cluster.genesis)
    trader.submit_action(CancelAll())
    time.sleep(1)
    order = trader.sign_actions([Place(9, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)])
    with trader._client.open_order_stream() as stream:
        cluster.signal_nodes(VALIDATORS + MATCHERS, signal.SIGSTOP)
        if not IS_CONTROL:
            stream.submit_request(order)
        time.sleep(0.2)
    time.sleep(3)
    cluster.signal_nodes(MATCHERS[1:], signal.SIGCONT)
    time.sleep(1)
    with other_client.open_order_stream() as stream:
        resend = stream.submit_request(order)
        cancel_ack = stream.submit_request(trader.sign_actions([CancelAll()])).result(10)
        log_message(f"the cancel-all has an ack at height {cancel_ack.log_height}; the resend:", resend.exception(10))
    cluster.signal_nodes(VALIDATORS, signal.SIGCONT)
    time.sleep(7)
    orders = cluster.list_resting_orders(0)
    return orders, f"orders that rest after the cancel-all: {[it['client_order_id'] for it in orders]}"


enter_network_namespace()
run_scenario(check_cluster, "--gateways 2")
