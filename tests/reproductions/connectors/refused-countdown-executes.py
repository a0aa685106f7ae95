#!/usr/bin/env python3
"""A countdownCancelAll call that is answered -1008 (refused) executes later, long after its recvWindow.

Trigger: countdownTime=0 is refused while the matchers have no quorum. The earlier, confirmed countdown
must then still cancel the order. --control: the refused call is not made.
"""

import time

from support import IS_CONTROL, Adapter, log_message, run_scenario

MATCHERS = [f"matcher-{index}" for index in range(4)]
COUNTDOWN_S = 45


def check_cluster(cluster):
    adapter = Adapter(cluster, 0, "--cancel-after-s 300").start_process()
    adapter.place_order("BUY", "1.000", "0.100")

    def set_countdown(duration_ms):
        return adapter.call_signed("POST", "/fapi/v1/countdownCancelAll", countdownTime=duration_ms, recvWindow=2000)

    answer = set_countdown(COUNTDOWN_S * 1000)
    trigger_time = time.monotonic() + COUNTDOWN_S
    assert answer[0] == 200, f"the first countdown failed: answer={answer}"
    cluster.stop_nodes(MATCHERS)
    time.sleep(1)
    code = None
    if IS_CONTROL:
        time.sleep(11)
    else:
        answer = set_countdown(0)
        log_message("countdownTime=0:", answer)
        code = answer[1].get("code")
        assert code in (-1008, -1021), f"expected a definite refusal: answer={answer}"
    time.sleep(2)
    cluster.restart_nodes(MATCHERS)
    cluster.wait_for_gateway()
    assert time.monotonic() < trigger_time - 3, "the matchers restarted too late"
    time.sleep(trigger_time + 8 - time.monotonic())
    order_count = len(cluster.list_resting_orders(0))
    return (
        order_count > 0,
        f"refused call's code={code}; {order_count} order(s) rest 8 s after the confirmed countdown ended",
    )


run_scenario(check_cluster)
