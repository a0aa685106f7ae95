#!/usr/bin/env python3
"""A gateway must not answer `transaction_failed` for a transaction that succeeded.

An account replaces its owner key, and then withdraws through gateway-0. It posts the same withdrawal to gateway-1.
Trigger: gateway-1 is partitioned from the other nodes since before the key change.
--control: gateway-1 is partitioned only after it has seen the key change.
"""

import struct
import time

from nacl.signing import SigningKey
from support import IS_CONTROL, Cluster, log_step, require_value, run_scenario, wait_until


def repeat_withdrawal(root):
    cluster = Cluster(root, gateway_count=2)
    cluster.start_nodes()
    require_value(
        wait_until(lambda: all(cluster.call_gateway(index, "blocks")[0] == 200 for index in (0, 1)), 60),
        "the gateways are not ready",
    )
    old_key, new_key = cluster.derive_owner_key(0), SigningKey.generate()
    if not IS_CONTROL:
        cluster.partition_nodes(["gateway-1"], cluster.nodes)
    operation = b"\6" + bytes(new_key.verify_key) + cluster.sign_payload(new_key, 11, struct.pack("<IQ", 0, 0))
    status, body = cluster.call_gateway(0, "transactions", cluster.sign_owner_command(old_key, 0, 0, operation))
    require_value(status == 200, f"SetOwnerKey got {status} {body}")
    if IS_CONTROL:
        require_value(
            wait_until(lambda: cluster.call_gateway(1, f"accounts/0?min_height={body['height']}")[0] == 200, 30),
            "gateway-1 lags",
        )
        cluster.partition_nodes(["gateway-1"], cluster.nodes)
    withdrawal = cluster.sign_owner_command(new_key, 0, 1, struct.pack("<BHQI4s", 0, 0, 1000, 4, b"bank"))
    status, first_result = cluster.call_gateway(0, "transactions", withdrawal)
    require_value(status == 200, f"the withdrawal got {status} {first_result}")
    log_step(f"gateway-0: {first_result}")
    time.sleep(7)
    log_step(f"gateway-1 is_settlement_stale: {cluster.call_gateway(1, 'status')[1]['is_settlement_stale']}")
    status, body = cluster.call_gateway(1, "transactions", withdrawal, timeout_s=100)
    require_value(status, "gateway-1 does not answer")
    return (
        body.get("code") == "transaction_failed",
        f"the withdrawal succeeded at height {first_result['height']}; gateway-1 answers the same bytes with {status} {body}",
    )


run_scenario(repeat_withdrawal)
