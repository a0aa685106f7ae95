#!/usr/bin/env python3
"""The commands must keep the validator changes that they follow in anchor-*.json.

An adapter runs while the validators and the matchers of genesis are replaced and stopped.
Trigger: it is the only command that uses its genesis.json. It then restarts.
--control: `bexley ledger` also runs once with that genesis.json before the old nodes stop.
"""

import hashlib
import hmac
import json
import shutil
import time

from support import IS_CONTROL, GeneratedCluster, fetch_url, require_value, run_test, wait_until

OLD_NODES = [f"{role}-{index}" for role in ("validator", "matcher") for index in range(4)]
ADAPTER_ADDRESS = "127.0.0.1:19443"


def start_adapter(cluster):
    """Returns the process, and whether it listens."""
    process = cluster.spawn_command(
        "adapter",
        "--genesis",
        "trader/genesis.json",
        "--account",
        1,
        "--key",
        "trading.key",
        "--gateway",
        cluster.nodes["gateway-0"]["url"],
        "--state-directory",
        "trader/state",
        "--listen",
        ADAPTER_ADDRESS,
        log_path=cluster.root / "adapter.log",
    )
    wait_until(lambda: process.poll() is not None or fetch_url(f"http://{ADAPTER_ADDRESS}/api/v3/ping")[0], 60)
    return process, fetch_url(f"http://{ADAPTER_ADDRESS}/api/v3/ping")[0] == 200


def place_order(cluster):
    credentials = json.loads((cluster.root / "trader/state/credentials.json").read_text())
    query = (
        "symbol=COIN0USD&side=BUY&type=LIMIT&timeInForce=GTC&quantity=0.001&price=0.1"
        f"&timestamp={int(time.time() * 1000)}"
    )
    signature = hmac.new(credentials["secret"].encode(), query.encode(), hashlib.sha256).hexdigest()
    return (
        fetch_url(
            f"http://{ADAPTER_ADDRESS}/api/v3/order?{query}&signature={signature}",
            15,
            "POST",
            {"X-MBX-APIKEY": credentials["apiKey"]},
        )[0]
        == 200
    )


def test_adapter_restart(cluster):
    cluster.initialize_cluster("--matchers", 4, "--standby-matchers", 4, "--validators", 4, "--standby-validators", 4)
    cluster.start_nodes()
    (cluster.root / "trader").mkdir()
    shutil.copy(cluster.directory / "genesis.json", cluster.root / "trader")
    public_key = cluster.run_json("key", "create", "--output", "trading.key")["public_key"]
    cluster.run_json("account", "add-key", "--account", 1, "--public-key", public_key)
    adapter, is_listening = start_adapter(cluster)
    require_value(is_listening, "the adapter did not start")
    cluster.run_json("admin", "rotate-validators")
    cluster.run_json("admin", "rotate-matchers")
    time.sleep(15)
    if IS_CONTROL:
        cluster.run_json("ledger", "--genesis", "trader/genesis.json")
    cluster.stop_nodes(*OLD_NODES)
    require_value(wait_until(lambda: place_order(cluster), 30), "the running adapter did not follow the changes")
    adapter.terminate()
    adapter.wait(30)
    anchor_count = len(list((cluster.root / "trader").glob("anchor-*.json")))
    if start_adapter(cluster)[1]:
        return False, "the adapter restarts"
    last_line = (cluster.root / "adapter.log").read_text().splitlines()[-1]
    return True, f"the adapter traded after both changes, left {anchor_count} anchors, and cannot restart: {last_line}"


run_test(GeneratedCluster, test_adapter_restart)
