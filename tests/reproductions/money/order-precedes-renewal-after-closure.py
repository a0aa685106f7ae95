"""An order of a new generation outlives a `--renew` process that ends before it renews there.

A pause widens that window. With `--control`, the process runs until it has renewed.
"""

import signal

from support import run_cluster, run_main, wait_until

AFTER_S = 30


def run_case(is_control):
    with run_cluster("--accounts 8 --markets 2 --standby-matchers 4") as cluster:

        def read_trading_account():
            return cluster.run_json_command("account show --account 0")["trading"]

        process = cluster.start_command(f"order schedule-cancel-all --account 0 --after-s {AFTER_S} --renew")
        try:
            process.stdout.readline()
            if not is_control:
                process.send_signal(signal.SIGSTOP)
            cluster.run_command("admin rotate-matchers --force --drain-period-ms 0")
            cluster.run_command("order place --account 0 --market 0 --side sell --price-ticks 100 --quantity-lots 1")
            if is_control:
                wait_until(lambda: wait_until(read_trading_account)["cancel_all_trigger_at"])
        finally:
            process.kill()
        end_us = cluster.client.get_status().server_time_us + (AFTER_S + 2) * 1_000_000
        wait_until(lambda: cluster.client.get_status().log_time_us > end_us)
        orders = wait_until(read_trading_account)["open_orders"]
        return bool(orders), f"{len(orders)} orders rest {AFTER_S + 2} s after the process ended"


if __name__ == "__main__":
    run_main(run_case)
