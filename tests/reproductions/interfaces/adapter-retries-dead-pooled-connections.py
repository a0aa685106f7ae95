#!/usr/bin/env python3
"""After a firewall or NAT loses its state, the adapter spends 8 s on each dead pooled connection to a reachable gateway.

A burst of reads fills the pool. Then the packets of the established connections are dropped; new connections work.
Needs nft and ss. --control: no burst precedes the fault.
"""

import re
import subprocess
import time
from urllib.parse import urlsplit

from support import (
    IS_CONTROL,
    Adapter,
    add_firewall_rule,
    enter_network_namespace,
    log_message,
    read_response,
    run_scenario,
    wait_until,
)


def check_cluster(cluster):
    adapter, port = Adapter(cluster, 0).start_process(), urlsplit(cluster.gateway_urls[0]).port
    adapter.place_order("BUY", "10", "1")
    connections = [adapter.open_connection() for _ in range(0 if IS_CONTROL else 40)]
    for connection in connections:
        connection.sendall(b"GET /api/v3/depth?symbol=COIN0USD HTTP/1.1\r\nHost: localhost\r\n\r\n")
    assert all(read_response(connection)[0] == 200 for connection in connections)
    time.sleep(1)
    sockets = subprocess.check_output(["ss", "-Htn", "state", "established", f"dport = :{port}"], text=True)
    source_ports = re.findall(rf"127.0.0.1:(\d+)\s+127.0.0.1:{port}", sockets)
    for field in ["sport", "dport"]:
        add_firewall_rule(f"tcp {field} {{ {','.join(source_ports)} }} drop")
    start_time = time.monotonic()
    log_message(f"dropping the packets of {len(source_ports)} connections")

    def is_synchronized():
        assert cluster.call_gateway("/status")[1]["is_ready"]
        return adapter.call_signed("GET", "openOrders")[0] == 200

    time.sleep(12)  # Above the adapter's call timeout of 8 s.
    wait_until(is_synchronized, 150, 0.5)
    outage_s, resting_count = time.monotonic() - start_time, len(cluster.list_resting_orders(0))
    return (
        outage_s > 45,
        f"the adapter recovered after {outage_s:.0f} s, while the gateway answered every new connection; resting_count={resting_count}",
    )


enter_network_namespace()
run_scenario(check_cluster)
