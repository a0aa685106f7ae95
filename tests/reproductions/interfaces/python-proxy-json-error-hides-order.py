#!/usr/bin/env python3
"""A TLS proxy's JSON error with a `code` field makes Python report a definite failure for an order that executes.

The matchers pause for 2 s, and nginx has proxy_read_timeout 1s. Needs nginx and openssl.
--control: nginx sends its default HTML error page.
"""

import os
import signal
import subprocess
import threading
import time

from bexley import Client, GatewayError, Side, SigningKey, Trader
from support import ACCOUNT_SEED, IS_CONTROL, run_scenario, start_tls_proxy, wait_until

JSON_ERROR_PAGE = """error_page 504 @timeout;
    location @timeout { default_type application/json; return 504 '{"code": 504, "message": "Gateway Timeout"}'; }"""


def check_cluster(cluster):
    certificate, key = cluster.root_directory / "certificate.pem", cluster.root_directory / "key.pem"
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key} -out {certificate} -subj /CN=localhost -addext subjectAltName=DNS:localhost"
    subprocess.run(command.split(), check=True, capture_output=True)
    url = start_tls_proxy(cluster, certificate, key, "proxy_read_timeout 1s;" + ("" if IS_CONTROL else JSON_ERROR_PAGE))
    os.environ["SSL_CERT_FILE"] = str(certificate)
    trader = Trader(Client(url, cluster.genesis), 0, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    matchers = [f"matcher-{index}" for index in range(4)]
    time.sleep(2)
    cluster.signal_nodes(matchers, signal.SIGSTOP)
    threading.Timer(2, cluster.signal_nodes, [matchers, signal.SIGCONT]).start()
    try:
        result = trader.place_order(0, Side.BUY, price_ticks=10, quantity_lots=1)
    except GatewayError as error:
        orders = wait_until(lambda: cluster.list_resting_orders(0), 20)
        return (
            error.code != "outcome_unknown",
            f"place_order raised {error!r}, and order {orders[0]['client_order_id']} rests",
        )
    return False, f"place_order returned {result}"


run_scenario(check_cluster)
