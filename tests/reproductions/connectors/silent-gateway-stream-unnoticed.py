#!/usr/bin/env python3
"""If its WebSocket to the gateway goes silent, the adapter serves old order states as current for about 60 s.

Trigger: a firewall drops the packets of the adapter's existing WebSocket connection; other connections work.
--control: no packet is dropped. It needs root, unshare and nft.
"""

import select
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

from support import IS_CONTROL, Adapter, add_firewall_rule, enter_network_namespace, log_message, run_scenario

MAX_STALE_S = 20


def start_proxy(gateway_url, stream_ports):
    """Returns the URL of a transparent proxy, which appends each WebSocket's source port to stream_ports."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", urlsplit(gateway_url).port)) as upstream:
                peers = {upstream: self.request, self.request: upstream}
                while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                    if data.startswith(b"GET /v1/stream"):
                        stream_ports.append(self.client_address[1])
                    peers[source].sendall(data)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads, server.handle_error = True, lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_address[1]}"


def check_cluster(cluster):
    stream_ports = []
    adapter = Adapter(cluster, 0, gateway_urls=[start_proxy(cluster.gateway_urls[0], stream_ports)]).start_process()
    selector = {"symbol": "COIN0USD", "orderId": adapter.place_order("BUY", "1.000", "0.100")["orderId"]}
    if not IS_CONTROL:
        for direction in ("sport", "dport"):
            add_firewall_rule(f"tcp {direction} {stream_ports[-1]} drop")
    start_time = time.monotonic()
    log_message("DELETE order:", adapter.call_signed("DELETE", "order", **selector)[1]["status"])
    assert not cluster.list_resting_orders(0)
    while (
        adapter.call_signed("GET", "order", **selector)[1].get("status") == "NEW" and time.monotonic() < start_time + 90
    ):
        time.sleep(0.2)
    stale_s = time.monotonic() - start_time
    return (
        stale_s > MAX_STALE_S,
        f"GET order answered NEW for {stale_s:.0f} s after the adapter's own cancel had executed",
    )


enter_network_namespace()
run_scenario(check_cluster)
