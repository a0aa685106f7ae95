#!/usr/bin/env python3
"""A gateway answers request_refused ("Sign a new one") for the bytes of a request that has executed.

The client posts an order to gateway 0 and loses the answer. As documented, it posts the same bytes to
gateway 1, and follows the error table. Trigger: gateway 1 cannot reach the matchers (they restart).
--control: the matchers keep running.
"""

import json
import socket
import time
from urllib.parse import urlsplit

from bexley import Ioc, Place, SelfTradeMode, Side
from bexley.codec import encode_borsh
from support import IS_CONTROL, log_message, run_scenario, wait_until

MATCHERS = [f"matcher-{index}" for index in range(4)]


def check_cluster(cluster):
    cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=1000, quantity_lots=100)
    buyer = cluster.create_trader(1)
    action = Place(42, 0, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 1000, 10)
    body = json.dumps({"borsh": encode_borsh(buyer.sign_actions([action])).hex()})

    def count_bought_lots():
        return sum(int(fill["quantity_lots"]) for fill in cluster.read_gateway("/accounts/1/fills")["fills"])

    with socket.create_connection(("127.0.0.1", urlsplit(cluster.gateway_urls[0]).port)) as connection:
        head = f"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.sendall((head + body).encode())
        wait_until(count_bought_lots)
    log_message("the order executed and settled; its answer was not read")
    if not IS_CONTROL:
        cluster.stop_nodes(MATCHERS)
        time.sleep(0.5)
    status, answer = cluster.call_gateway(
        "/requests", 1, method="POST", body=body, headers={"Content-Type": "application/json"}
    )
    log_message("second post:", status, answer)
    code = answer.get("code")
    has_bug = status != 200 and code not in ("outcome_unknown", "internal")
    if has_bug:
        cluster.restart_nodes(MATCHERS)
        cluster.wait_for_gateway()
        buyer.submit_action(action)
        wait_until(lambda: count_bought_lots() > 10)
    return (
        has_bug,
        f"the second post returned status={status} code={code}; a client that follows the error table bought {count_bought_lots()} lots for an order of 10",
    )


run_scenario(check_cluster, "--gateways 2")
