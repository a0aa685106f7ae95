#!/usr/bin/env python3
"""An order that is signed after its key's revocation is final must not execute.

Two of four matchers are down while the owner revokes a trading key. Several seconds after the
revocation is final, the holder of that key places orders. The two matchers then return.
With --control, no matcher stops.
"""

import json
import signal
import subprocess
import time

from support import Cluster, HarnessError, get_binary, log_step, run_script

OUTAGE_BEFORE_REVOCATION_S = 90
ORDER_DELAY_S = 10
ORDER_COUNT = 24


def create_key(path):
    command = [get_binary(), "key", "create", "--output", str(path), "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["public_key"]


def run_scenario(is_control):
    with Cluster("--matchers", 4, "--validators", 4, "--gateways", 0) as cluster:
        cluster.start_nodes()
        cluster.wait_for_voters(list(cluster.nodes))
        key_path = cluster.root_directory / "trading.key"
        public_key = create_key(key_path)
        cluster.run_command("account", "add-key", "--account", 0, "--public-key", public_key)
        if not cluster.place_order(account=1, side="buy", quantity_lots=1000)[0]:
            raise HarnessError("the resting buy order failed")
        time.sleep(1)

        stopped_names = [] if is_control else ["matcher-2", "matcher-3"]
        log_step(f"killing {stopped_names}")
        for name in stopped_names:
            cluster.stop_node(name, signal.SIGKILL)
        time.sleep(1 if is_control else OUTAGE_BEFORE_REVOCATION_S)
        result = cluster.run_command("account", "revoke-key", "--account", 0, "--public-key", public_key)
        log_step(f"the revocation is final: {result}")
        time.sleep(ORDER_DELAY_S)

        log_step(f"signing {ORDER_COUNT} orders with the revoked key")
        orders = []
        for index in range(ORDER_COUNT):
            output_path = cluster.root_directory / f"order-{index}.json"
            process = cluster.spawn_command(
                *("order", "place", "--account", 0, "--key", key_path, "--market", 0),
                *("--side", "sell", "--price-ticks", 100, "--quantity-lots", 1),
                output_path=output_path,
            )
            orders.append((process, output_path))
            time.sleep(0.05)
        cluster.start_nodes(stopped_names)

        fill_sequences = []
        for process, output_path in orders:
            if process.wait(timeout=60) == 0:
                fill_sequences.append(json.loads(output_path.read_text())["first_fill_sequence"])
        log_step(f"output of the last order: {orders[-1][1].read_text().strip()}")
        if not fill_sequences:
            return False, f"all {ORDER_COUNT} orders of the revoked key were refused"
        proof = cluster.run_command(
            *("proof", "fill", "--market", 0, "--fill-sequence", fill_sequences[0]),
            *("--output", cluster.root_directory / "fill.json"),
        )
        log_step(f"proof: {proof}")
        return True, (
            f"{len(fill_sequences)} of {ORDER_COUNT} orders that were signed {ORDER_DELAY_S} s after "
            f"the final revocation executed; outcome of the first fill: {proof.get('outcome')}"
        )


if __name__ == "__main__":
    run_script(run_scenario)
