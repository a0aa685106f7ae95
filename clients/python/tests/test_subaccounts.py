"""Automatic locks and sub-accounts, on a real cluster."""

import pytest
from harness import create_cluster, list_names
from test_transactions import FaultyClient

import bexley
from bexley import ActionError, GatewayError, Side, SigningKey, Trader
from bexley.keyed_payments import derive_key


@pytest.fixture
def client(cluster):
    return FaultyClient(cluster.gateway_url, cluster.genesis)


@pytest.fixture
def issuer_key(cluster):
    return SigningKey.read_file(cluster.directory / "keys" / "issuer.key")


@pytest.fixture
def trader(client, issuer_key):
    key = SigningKey.generate()
    deposit = bexley.Deposit(0, client.list_assets()[0].next_deposit_sequence, key.public_key, 1000)
    trader = Trader(client, client.submit_deposit(issuer_key, deposit).account, key)
    trader.enable_automatic_lock()
    return trader


def get_funds(client, trader):
    client.wait_for_matchers()
    balances = client.get_ledger_account(trader.account).balances
    return [(balance.available, balance.locked) for balance in balances]


@pytest.mark.parametrize("idempotency_key", [None, "a"])
def test_payment_unlocks_only_what_it_lacks(client, trader, idempotency_key):
    transfer = bexley.Transfer(0, 0, 300)
    first = trader.execute_operation(transfer, idempotency_key=idempotency_key)
    if idempotency_key:
        assert trader.execute_operation(transfer, idempotency_key="a").digest == first.digest
    with pytest.raises(GatewayError, match="transaction_failed") as failure:
        trader.execute_operation(bexley.Withdraw(0, 701, "bank"))
    assert failure.value.reason == "insufficient_funds"
    assert isinstance(failure.value.__cause__, ActionError)
    assert get_funds(client, trader) == [(0, 700)]


@pytest.mark.parametrize("is_trader_shared", [False, True])
def test_concurrent_repetitions_unlock_once(cluster, client, trader, is_trader_shared, monkeypatch):
    key = client.trader_keys[client.get_ledger_account(trader.account).owner_key]
    other = trader if is_trader_shared else Trader(cluster.create_client(), trader.account, key)
    transfer, repetitions = bexley.Transfer(0, 0, 100), []

    def repeat_before_unlock(*arguments):
        monkeypatch.undo()
        repetitions.append(other.execute_operation(transfer, idempotency_key="a").digest)
        return trader._submit_unlock(*arguments)

    monkeypatch.setattr(trader, "_submit_unlock", repeat_before_unlock)
    assert [trader.execute_operation(transfer, idempotency_key="a").digest] == repetitions
    assert get_funds(client, trader) == [(0, 900)]


def test_trading_key_cannot_take_the_request_id_of_an_unlock(client, trader):
    key = SigningKey.generate()
    trader.execute_operation(bexley.TradingKey(key.public_key))
    client.wait_for_matchers()
    request_id = int.from_bytes(derive_key("a", 0)[:8], "little")
    bot = Trader(client, trader.account, key)
    client.submit_request(bot._sign_actions([bexley.CancelAll()], request_id))
    trader.execute_operation(bexley.Transfer(0, 0, 300), idempotency_key="a")
    assert get_funds(client, trader) == [(0, 700)]


def test_subaccount_trades_with_moved_funds_and_has_a_statement(cluster, client, trader):
    strategy = trader.create_subaccount("maker-a")
    assert trader.create_subaccount("maker-a").account == strategy.account
    settings = client.get_account_settings(strategy.account)
    assert (settings.parent, settings.has_automatic_lock) == (trader.account, True)
    assert settings.subaccounts == [bexley.views.Subaccount(strategy.account, "maker-a")]

    sequence = trader.move_locked_funds(strategy.account, 0, 400)
    assert client.wait_for_unlock_receipt(sequence).status == "settled"
    assert [get_funds(client, it) for it in (trader, strategy)] == [[(0, 600)], [(0, 400)]]
    market = next(cluster.unused_markets)
    assert strategy.place_order(market, Side.BUY, price_ticks=1, quantity_lots=1).resting_lots == 1
    with pytest.raises(ActionError, match="recipient_not_in_family"):
        strategy.move_locked_funds(0, 0, 1)

    for account, amounts in [(trader.account, ["1000", "-400"]), (strategy.account, ["400"])]:
        statement = client.get_json(f"/accounts/{account}/statement")
        assert statement["opening"]["balances"] == []
        assert [row["amount"] for row in statement["rows"]] == amounts


def test_invalid_name_is_not_sent(trader):
    with pytest.raises(GatewayError, match="is not 1 to 32"):
        trader.create_subaccount("Maker A")


def test_move_that_a_forced_closure_voids_is_not_reported_as_settled(tmp_path):
    with create_cluster(tmp_path) as cluster:
        cluster.start()
        client, trader = cluster.client, cluster.create_trader(0)
        trader.enable_automatic_lock()
        account = trader.create_subaccount("a").account
        settled = trader.move_locked_funds(account, 0, 1)
        assert client.wait_for_unlock_receipt(int(settled)).status == "settled"
        cluster.stop_nodes(*list_names("validator"), sends_kill=True)
        voided = trader.move_locked_funds(account, 0, 7)
        cluster.stop_nodes(*list_names("matcher"), sends_kill=True)
        cluster.start_nodes(*list_names("validator"))
        cluster.pass_proposal("close-epoch --epoch 0 --drain-period-ms 0")
        cluster.start_nodes(*list_names("matcher"))
        cluster.run_command("admin rotate-matchers")
        cluster.wait_for_gateway()
        assert client.wait_for_unlock_receipt(voided).status == "void"

        equal = cluster.create_trader(0, cluster.create_client()).move_locked_funds(account, 0, 7)
        assert equal == voided
        statuses = [client.wait_for_unlock_receipt(it).status for it in (equal, voided, settled)]
        assert statuses == ["settled", "void", "settled"]
        assert client.wait_for_unlock_receipt(int(voided), 0).status == "void"
        with pytest.raises(ValueError, match="needs its book_generation"):
            client.wait_for_unlock_receipt(int(voided))
