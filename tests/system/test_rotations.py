"""Commands, scheduled cancels and pruning while a committee changes or is down."""

import signal
import subprocess
import time

import pytest
from harness import list_names, require, wait_until

from bexley import ScheduleCancelAll, SetCancelAfterClosure, UnixTime

PLACE_ORDER = "order place --account 0 --market 0 --side sell --price-ticks 100"


def test_rotation_reports_success_only_for_its_own_change(start_cluster):
    """Its change is stuck, because both joining validators are down. The governors replace it."""
    cluster = start_cluster("--standby-validators 3")
    cluster.stop_nodes("validator-4", "validator-5")
    command = cluster.spawn_command(
        "admin rotate-validators --timeout-s 60"
        " --add validator-4,validator-5 --remove validator-0,validator-1"
    )
    wait_until(lambda: cluster.run_json("ledger")["scheduled_validators"], 30)
    cluster.pass_proposal(
        f"schedule-validators --epoch 1 --add {cluster.create_member('validator-6', 1)}"
        f" --remove {cluster.nodes['validator-3']['node_key']}"
    )
    output = command.communicate(timeout=120)[0]
    wait_until(lambda: cluster.get_metric("gateway-0", "validator_epoch") == 1, 30)
    assert command.returncode != 0, output


def test_statement_survives_a_change_of_the_validators(start_cluster):
    """The export is paused while it restores its opening state, as on a long chain."""
    cluster = start_cluster("--standby-validators 1 --accounts 100000")
    cluster.run_command("account transfer --account 1 --recipient 2 --asset 0 --amount 300")
    export = cluster.spawn_command(
        f"export statement --genesis {cluster.directory}/genesis.json --account 1 --output out.csv",
        stderr=subprocess.STDOUT,
    )
    require(any(it.startswith("Loading") for it in export.stdout), "the export loaded no state")
    export.send_signal(signal.SIGSTOP)
    cluster.run_command("admin rotate-validators")
    cluster.run_command("ledger")  # It updates the anchor file.
    export.send_signal(signal.SIGCONT)
    output = export.communicate(timeout=120)[0]
    assert export.returncode == 0, output


def test_validators_prune_after_a_forced_closure_without_trading(start_cluster):
    cluster = start_cluster("--gateways 0 --archive-validators 1 --checkpoint-interval-ms 2000")
    name = "validator-3"
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 2000")
    closure_height = cluster.get_height(name)

    def has_pruned():
        retained_count = cluster.get_metric(name, "settlement_retained_blocks")
        return retained_count and cluster.get_height(name) - retained_count > closure_height + 30

    wait_until(has_pruned, 30)


@pytest.mark.slow
def test_order_after_a_closure_ends_with_a_renewal_that_never_saw_it(start_cluster):
    cluster, after_s = start_cluster("--markets 2 --standby-matchers 4"), 30
    renewal = cluster.spawn_command(
        f"order schedule-cancel-all --account 0 --after-s {after_s} --renew"
    )
    renewal.stdout.readline()
    renewal.send_signal(signal.SIGSTOP)
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 0")
    cluster.run_command(f"{PLACE_ORDER} --quantity-lots 1")
    renewal.kill()
    end_us = cluster.client.get_status().server_time_us + (after_s + 2) * 10**6
    wait_until(lambda: cluster.client.get_status().log_time_us > end_us)
    account = wait_until(lambda: cluster.run_json("account show --account 0")["trading"])
    assert account["open_orders"] == []


@pytest.mark.parametrize("has_setting", [False, True])
def test_order_after_a_closure_has_the_owners_scheduled_cancel(start_cluster, has_setting):
    cluster, delay_us = start_cluster("--markets 2"), 25 * 10**6
    trader = cluster.create_trader(0)
    if has_setting:
        trader.execute_operation(SetCancelAfterClosure(delay_us))
    else:
        trader.submit_action(ScheduleCancelAll(UnixTime.now() + delay_us))
        # The schedule's receipt must be final, or the closure can void it.
        cluster.read_gateway("/receipts/65535/0")
    cluster.run_command("admin rotate-matchers --force --drain-period-ms 0")
    ack = cluster.run_json(f"{PLACE_ORDER} --quantity-lots 5 --client-order-id 1")
    latest_trigger_at = UnixTime.now() + delay_us
    require(int(ack["resting_lots"]) == 5, f"the order does not rest: ack={ack}")
    wait_until(lambda: cluster.client.get_status().log_time_us > latest_trigger_at)
    assert cluster.client.get_order(0, 1).order.status == "cancelled"


def test_restarted_matchers_answer_lookups_without_a_validator_quorum(start_cluster):
    """The ledger lease outlasts the outage, because the order would otherwise be refused."""
    cluster = start_cluster("--markets 2 --ledger-lease-ms 300000")
    cluster.stop_nodes("validator-2", "validator-3", sends_kill=True)
    time.sleep(10)  # The matchers' ledger becomes stale.
    for name in list_names("matcher"):
        cluster.stop_nodes(name)
        cluster.start_nodes(name)
        wait_until(lambda name=name: cluster.is_voting(name))
    cluster.run_command(f"{PLACE_ORDER} --quantity-lots 5 --client-order-id 1")
    lookup = cluster.try_command("order show --account 0 --client-order-id 1")
    assert lookup.returncode == 0, lookup.stderr
