#!/usr/bin/env python3
"""After -1007 and a forced rotation, the first other answer must not be NEW for an order that never executed.

The adapter takes an order while every matcher is down, so it cannot execute. Governance then replaces the matchers by force.
Trigger: the account has an unsettled fill in the new books when the adapter resolves the order. The validators are
paused to keep that fill unsettled. --control: the account has no fill.
"""

import hashlib
import hmac
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from support import IS_CONTROL, Cluster, call_http, encode_gtc_order, log_step, require_value, run_scenario, wait_until


def resolve_order(root):
    def call_adapter(method, path, **parameters):
        credentials = json.loads((root / "adapter/credentials.json").read_text())
        query = urlencode(
            parameters | {"symbol": "COIN0USD", "timestamp": int(time.time() * 1000), "recvWindow": 20_000}
        )
        signature = hmac.new(credentials["secret"].encode(), query.encode(), hashlib.sha256).hexdigest()
        return call_http(
            f"http://127.0.0.1:9443/api/v3/{path}?{query}&signature={signature}",
            method=method,
            headers={"X-MBX-APIKEY": credentials["apiKey"]},
        )

    cluster = Cluster(root, matchers=(4, 4))
    old_matchers, new_matchers = cluster.list_names("matcher")[:4], cluster.list_names("matcher")[4:]
    cluster.start_nodes()
    require_value(
        cluster.wait_for_voters(old_matchers) and wait_until(lambda: cluster.call_gateway(0, "blocks")[0] == 200, 60),
        "the cluster is not ready",
    )
    cluster.start_command(
        "adapter",
        "--account",
        0,
        "--gateway",
        cluster.nodes["gateway-0"]["url"],
        "--state-directory",
        root / "adapter",
        "--cancel-after-s",
        0,
        stderr=subprocess.DEVNULL,
    )
    require_value(
        wait_until(
            lambda: (root / "adapter/credentials.json").exists() and call_adapter("GET", "openOrders")[0] == 200, 30
        ),
        "the adapter is not ready",
    )
    status, body = call_adapter(
        "POST", "order", side="BUY", type="LIMIT", timeInForce="IOC", price="0.050", quantity="0.005"
    )
    require_value(status == 200, f"the first order got {body}")
    cluster.signal_nodes(old_matchers, signal.SIGSTOP)
    order = {
        "side": "BUY",
        "type": "LIMIT",
        "timeInForce": "GTC",
        "price": "0.050",
        "quantity": "0.005",
        "newClientOrderId": "unexecuted",
    }
    placement = ThreadPoolExecutor().submit(call_adapter, "POST", "order", **order)
    time.sleep(0.3)
    cluster.kill_nodes(old_matchers)
    cluster.run_command(
        "admin", "rotate-matchers", "--force", "--drain-period-ms", 0, "--members", ",".join(new_matchers)
    )
    request = cluster.sign_request(1, 1, [encode_gtc_order(1, "buy", 100, 1)], generation=1)
    require_value(
        wait_until(lambda: cluster.call_gateway(0, "requests", request)[0] == 200, 8), "the new set does not trade"
    )
    cluster.signal_nodes(cluster.list_names("validator"), signal.SIGSTOP)
    if not IS_CONTROL:
        status, body = cluster.call_gateway(
            0, "requests", cluster.sign_request(0, 2, [encode_gtc_order(2, "sell", 100, 1)], generation=1)
        )
        require_value(status == 200 and body["results"][0]["fill_count"], f"the crossing order got {body}")
    require_value(placement.result()[1].get("code") == -1007, f"the order got {placement.result()}")
    log_step(f"POST order: {placement.result()}")

    def find_answer():
        body = call_adapter("GET", "order", origClientOrderId="unexecuted")[1]
        return body.get("code") not in (-1007, -1001) and body

    answer = wait_until(find_answer, 25) or {"code": -1007}
    time.sleep(10)
    open_names = [entry["clientOrderId"] for entry in call_adapter("GET", "openOrders")[1] if isinstance(entry, dict)]
    return (
        answer.get("status") == "NEW",
        f"the order that never executed reads {answer.get('status') or answer}; openOrders 10 s later: {open_names}",
    )


run_scenario(resolve_order)
