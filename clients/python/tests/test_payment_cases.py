"""Runs the table of payment cases that all clients share."""

import contextlib
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from cluster_support import run_cluster
from harness import require, wait_until
from test_transactions import FaultyClient

import bexley
from bexley import GatewayError, SigningKey, Trader

TABLE = json.loads((Path(__file__).parents[3] / "tests" / "payment-cases.json").read_text())
ABILITIES = [None, "unsent", "sequence", "clock"]
OUTCOMES = {
    "outcome_unknown": "unknown",
    "ambiguous_payment": "ambiguous",
    "invalid_argument": "refused",
    "idempotency_key_conflict": "conflict",
    "insufficient_funds": "insufficient_funds",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cases"), "--allowance-multiplier 100") as cluster:
        cluster.issuer_key = SigningKey.read_file(cluster.directory / "keys" / "issuer.key")
        yield cluster


class Payer:
    """A new account. A machine keeps its client, except for a step with another clock."""

    def __init__(self, cluster):
        self.cluster, self.key, self.clients = cluster, SigningKey.generate(), {}
        client = self.get_client("setup")
        client.wait_for_next_block()
        sequence = client.list_assets()[0].next_deposit_sequence
        deposit = bexley.Deposit(0, sequence, self.key.public_key, TABLE["initial_atoms"])
        self.account = client.submit_deposit(cluster.issuer_key, deposit).account
        self.sequence, self.unknown_digest = sequence + 1, None

    def get_client(self, machine):
        if machine not in self.clients:
            self.clients[machine] = FaultyClient(self.cluster.gateway_url, self.cluster.genesis)
        return self.clients[machine]

    def get_balance(self):
        balances = self.get_client("setup").get_ledger_account(self.account).balances
        return {it: sum(getattr(b, it) for b in balances) for it in ("available", "locked")}

    def find_outcome(self, client, fault, pay):
        def lose_reply(path, body, call):
            if body and fault == "lost_reply":
                with contextlib.suppress(GatewayError):
                    call(path, body)
            raise GatewayError("internal", "the reply was lost")

        client.intercept, client.timeout_s = (lose_reply, 1) if fault else (None, 30)
        try:
            pay()
        except bexley.LockDeadlineError:
            return "short_lock"
        except GatewayError as error:
            if isinstance(error, bexley.TransactionOutcomeUnknownError):
                self.unknown_digest = error.digest
            return OUTCOMES.get(error.code) or OUTCOMES.get(error.reason) or str(error)
        finally:
            client.intercept, client.timeout_s = None, 30
        return "success"

    def pay_step(self, step):
        client = self.get_client((step.get("machine", "A"), step.get("clock_offset_s")))
        return self.find_outcome(client, step.get("fault"), lambda: self.pay_with(client, step))

    def pay_with(self, client, step):
        amount, issuer_key = step["amount"], self.cluster.issuer_key
        if step.get("has_sequence"):
            deposit = bexley.Deposit(0, self.sequence, self.key.public_key, amount)
            return client.submit_deposit(issuer_key, deposit)
        key = f"{self.account}-{step['key']}"
        match step["type"]:
            case "deposit":
                arguments = issuer_key, 0, self.account, amount
                return client.deposit_to_account(*arguments, idempotency_key=key)
            case "transfer":
                operation = bexley.Transfer(0, 0, amount)
            case "withdraw":
                operation = bexley.Withdraw(0, amount, step["destination"])
            case "lock":
                deadline = client.get_ledger_time() + step["duration_s"] * 1_000_000
                operation = bexley.Lock(0, amount, deadline)
        trader = Trader(client, self.account, self.key)
        return trader.execute_operation(operation, idempotency_key=key)

    def pay_beside_others(self, step):
        is_done, indexes = threading.Event(), itertools.count()

        def pay_repeatedly(machine):
            while not is_done.is_set():
                other = {"type": "transfer", "amount": step["concurrent_amount"]}
                other |= {"key": f"{step['key']}{next(indexes)}", "machine": machine}
                assert self.pay_step(other) == "success"

        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(pay_repeatedly, it) for it in "XY" if "concurrent_amount" in step]
            try:
                return self.pay_step(step)
            finally:
                is_done.set()
                for task in tasks:
                    task.result()


@pytest.mark.parametrize(
    "case",
    [case for case in TABLE["cases"] if case.get("requires") in ABILITIES],
    ids=lambda case: case["name"],
)
def test_case_has_its_outcome(cluster, case, tmp_path, monkeypatch):
    payer, get_time = Payer(cluster), bexley.UnixTime.now
    payer.key.write_file(tmp_path / "owner.key")
    SigningKey.generate().write_file(tmp_path / "new.key")
    for step in case["steps"]:
        if command := step.get("command"):
            for name, value in [
                ("ACCOUNT", payer.account),
                ("SEQUENCE", payer.sequence),
                ("KEY_FILE", tmp_path / "owner.key"),
                ("NEW_KEY_PATH", tmp_path / "new.key"),
            ]:
                command = command.replace(name, str(value))
            cluster.run_command(f"account {command}")
        else:
            offset_us = step.get("clock_offset_s", 0) * 1_000_000
            with monkeypatch.context() as patch:
                patch.setattr(bexley.UnixTime, "now", lambda it=offset_us: get_time() + it)
                assert payer.pay_beside_others(step) == step.get("expected", "unknown"), step
        payer.get_client("setup").wait_for_next_block()
    wait_until(lambda: case["balance"].items() <= payer.get_balance().items())


@pytest.mark.parametrize("case", TABLE["keyless_cases"], ids=lambda case: case["name"])
def test_trader_tells_a_retry_from_a_new_payment_or_refuses(cluster, case):
    payer = Payer(cluster)
    client = payer.get_client("A")
    trader = Trader(client, payer.account, payer.key)
    for step in case["steps"]:
        if step == "lookup":
            client.find_transaction(payer.unknown_digest)
        elif step == "lookup_by_other_client":
            wait_until(lambda: payer.get_client("B").find_transaction(payer.unknown_digest))
        elif step == "forget_payment":
            trader.forget_payment(payer.unknown_digest)
        else:
            transfer = bexley.Transfer(0, 0, step["transfer"])
            pay = partial(trader.execute_operation, transfer)
            assert payer.find_outcome(client, step.get("fault"), pay) == step["expected"], step
            client.wait_for_next_block()
    assert payer.get_balance()["available"] == TABLE["initial_atoms"] - case["paid"]


def start_unknown_transfer(cluster, fault):
    """Returns the payer, and a function that makes an equal transfer and returns its outcome."""
    payer = Payer(cluster)
    client = payer.get_client("A")
    trader = Trader(client, payer.account, payer.key)
    pay = partial(trader.execute_operation, bexley.Transfer(0, 0, 5))
    require(payer.find_outcome(client, fault, pay) == "unknown", "the transfer has an outcome")
    if fault == "lost_reply":
        wait_until(lambda: payer.get_balance()["available"] < TABLE["initial_atoms"])
        client.wait_for_next_block()
    return payer, partial(payer.find_outcome, client, None, pay)


@pytest.mark.parametrize(
    ("fault", "expected"), [("lost_reply", "ambiguous"), ("unsent", "success")]
)
def test_late_equal_call_is_a_repetition_only_before_a_success(
    cluster, monkeypatch, fault, expected
):
    payer, transfer_again = start_unknown_transfer(cluster, fault)
    monkeypatch.setattr("bexley.trader._MAX_RETRY_INTERVAL_S", 0)
    assert transfer_again() == expected
    payer.get_client("setup").wait_for_next_block()
    assert payer.get_balance()["available"] == TABLE["initial_atoms"] - 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its inputs equal those of a retry")
def test_prompt_equal_payment_after_a_read_of_the_balance_pays_or_fails(cluster, monkeypatch):
    monkeypatch.setattr("bexley.trader._MAX_RETRY_INTERVAL_S", float("inf"))
    payer, transfer_again = start_unknown_transfer(cluster, "lost_reply")
    outcome = transfer_again()
    payer.get_client("setup").wait_for_next_block()
    assert outcome != "success" or payer.get_balance()["available"] == TABLE["initial_atoms"] - 10


def test_retry_that_fails_before_its_resend_restarts_the_retry_interval(cluster, monkeypatch):
    payer, transfer_again = start_unknown_transfer(cluster, "lost_reply")
    start_s = time.monotonic()
    # An expired attempt needs a lookup before its resend.
    monkeypatch.setattr(bexley.transactions.OwnerCommand, "has_expired", lambda *_: True)
    monkeypatch.setattr("bexley.trader.time", SimpleNamespace(monotonic=lambda: start_s + 160))
    client, _, pay = transfer_again.args
    assert payer.find_outcome(client, "unsent", pay) != "success"
    monkeypatch.setattr("bexley.trader.time", SimpleNamespace(monotonic=lambda: start_s + 320))
    assert transfer_again() == "success"
    assert payer.get_balance()["available"] == TABLE["initial_atoms"] - 5
