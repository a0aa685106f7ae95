#!/usr/bin/env python3
"""An order posted with Transfer-Encoding: chunked weighs 161 instead of 1, so about the 15th gets rate_limited.

No fault is needed. --control: the same orders with Content-Length.
"""

import collections
import json

from bexley import Ioc, Place, SelfTradeMode, Side
from bexley.codec import encode_borsh
from support import IS_CONTROL, run_scenario


def check_cluster(cluster):
    trader, counts = cluster.create_trader(0), collections.Counter()
    for order_id in range(100):
        request = trader.sign_actions([Place(order_id, 0, Side.BUY, Ioc(), SelfTradeMode.CANCEL_MAKER, 10, 1)])
        body, headers = json.dumps({"borsh": encode_borsh(request).hex()}), {"Content-Type": "application/json"}
        if not IS_CONTROL:
            body, headers["Transfer-Encoding"] = f"{len(body):x}\r\n{body}\r\n0\r\n\r\n", "chunked"
        counts[cluster.call_gateway("/requests", method="POST", body=body.encode(), headers=headers)[0]] += 1
    return counts[429] > 0, f"statuses of 100 orders of {len(body)} bytes, with a budget of 2,000: {dict(counts)}"


run_scenario(check_cluster)
