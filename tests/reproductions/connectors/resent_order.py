"""In a settlement backlog, a stream ends. Its order is resent through another gateway, and a cancel-all follows.

The second gateway refuses the resend, to let the cancel-all pass. The first must then not place its own copy.
--control: the new stream reaches the same gateway.
"""

import contextlib
import signal
import socket
import threading
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

from bexley import CancelAll, Client, Gtc, Place, SelfTradeMode, Side, SigningKey, Trader
from support import ACCOUNT_SEED, IS_CONTROL, log_message

VALIDATORS = [f"validator-{index}" for index in range(4)]
INIT_ARGUMENTS = "--gateways 2 --receipt-ttl-ms 20000"


def start_proxy(route):
    """Like a load balancer, it forwards each new connection to `route.url`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
            if destination is not route.half_open_socket:
                destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            downstream = listener.accept()[0]
            upstream = socket.create_connection(("127.0.0.1", urlsplit(route.url).port))
            route.sockets += [downstream, upstream]
            for pair in [(downstream, upstream), (upstream, downstream)]:
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_resent_order(cluster, is_half_open):
    """With is_half_open, the first gateway does not see the end of its connection."""
    route = SimpleNamespace(url=cluster.gateway_urls[0], sockets=[], half_open_socket=None)
    client = Client(start_proxy(route), cluster.genesis)
    trader = Trader(client, 0, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    trader.submit_action(CancelAll())
    cluster.signal_nodes(VALIDATORS, signal.SIGSTOP)
    time.sleep(13)
    route.sockets = []
    stream = client.open_order_stream()
    order = trader.sign_actions([Place(9, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 1)])
    future = stream.submit_request(order)
    time.sleep(0.3)
    route.url = cluster.gateway_urls[0 if IS_CONTROL else 1]
    downstream, upstream = route.sockets[:2]
    route.half_open_socket = upstream if is_half_open else None
    downstream.shutdown(socket.SHUT_RDWR)
    log_message("the first attempt:", future.exception(10))
    time.sleep(1)
    with client.open_order_stream() as stream:
        resend = stream.submit_request(order)
        cancel_ack = stream.submit_request(trader.sign_actions([CancelAll()])).result(10)
        log_message(f"the cancel-all has an ack at height {cancel_ack.log_height}; the resend:", resend.exception(10))
    cluster.signal_nodes(VALIDATORS, signal.SIGCONT)
    time.sleep(9)
    orders = cluster.list_resting_orders(0)
    return orders, f"orders that rest after the cancel-all: {[it['client_order_id'] for it in orders]}"
