#!/usr/bin/env python3
"""A current gateway whose clock is 10 s fast reports itself stale, and serves no book.

With `--control`, its clock is right.
"""

import time

from support import IS_CONTROL, enter_network_namespace, run_scenario, wait_until


def check_cluster(cluster):
    cluster.stop_nodes(["gateway-0"])
    cluster.set_clock_offset(0 if IS_CONTROL else 10)
    cluster.spawn_node("gateway-0")
    end_time_us = time.time_ns() // 1000 + 20 * 10**6

    def is_book_served():
        return cluster.call_gateway("/markets/0/book")[0] == 200

    wait_until(lambda: is_book_served() or int(cluster.read_gateway("/status")["settlement_time_us"]) > end_time_us)
    is_served = is_book_served()
    return not is_served, f"the gateway served a book: {is_served}"


enter_network_namespace()
run_scenario(check_cluster)
