#!/usr/bin/env python3
"""Until the retention ends, "no such order" means that the request never executed.

The promise is in docs/trading-rules.md. An order fills and settles, and governance rotates the
matchers by force. The script then follows the documented recovery from a lost ack: it waits until
log time passes `expires_at`, and looks the order up. With `--control`, the rotation is ordinary.
"""

from bexley import FillId, GatewayError, Gtc, Place, SelfTradeMode, Side
from support import CommandError, run_cluster, run_main, wait_until

RESULT_RETENTION_US = 30_000_000


def run_case(is_control):
    with run_cluster() as cluster:
        client = cluster.client
        cluster.create_trader(0).place_order(0, Side.SELL, price_ticks=100, quantity_lots=5)
        order = Place(7, 0, Side.BUY, Gtc(), SelfTradeMode.CANCEL_MAKER, 100, 5)
        signed = cluster.create_trader(1).sign_actions([order])
        client.submit_request(signed)
        assert client.get_verified_fill(FillId(0, 0, 1)).is_settled
        options = "" if is_control else "--force --drain-period-ms 0"
        cluster.run_command(f"admin rotate-matchers {options}")
        wait_until(lambda: client.get_status().log_time_us > signed.request.expires_at)
        try:
            print(cluster.run_command("order show --account 1 --client-order-id 7").strip())
        except CommandError as error:
            print(str(error).strip())
        try:
            lookup = client.get_order(1, 7)
        except GatewayError as error:
            return False, f"the lookup gave no definite answer: {error!r}"
        age_us = int(lookup.time_us) - int(signed.request.expires_at)
        assert 0 < age_us < RESULT_RETENTION_US, f"age_us={age_us} is outside the retention"
        return lookup.order is None, (
            f"{age_us / 1e6:.1f} s after expires_at, the lookup of an order with a settled fill"
            f" returned {lookup.order and lookup.order.status}"
        )


if __name__ == "__main__":
    run_main(run_case)
