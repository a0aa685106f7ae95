"""The encodings and signatures against docs/protocol-vectors.json."""

import re
from dataclasses import replace

import pytest
from cluster_support import DOCS_DIRECTORY

import bexley
from bexley import CodecError, SelfTradeMode, Side, SigningKey
from bexley.actions import FenceAccount, Request, ScheduleSessionCancel, SessionHeader, SuspendKey
from bexley.codec import UnknownVariant, decode_borsh, decode_json, decode_postcard, encode_borsh
from bexley.executed import AnyTransaction, ExecutedTransaction
from bexley.hashes import MerklePath
from bexley.receipts import FeeRates
from bexley.signing import SigningDomain, create_message
from bexley.transactions import (
    Deposit,
    OwnerCommand,
    SignedDeposit,
    SignedOwnerCommand,
    Transaction,
)


def sign_and_compare(vectors, vector, domain, value):
    chain_id, key = bytes.fromhex(vectors["chain_id"]), SigningKey(bytes.fromhex(vector["seed"]))
    signature = key.sign_value(domain, chain_id, value)
    assert key.public_key.hex() == vector["public_key"]
    assert create_message(domain, chain_id, encode_borsh(value)).hex() == vector["message"]
    assert signature.hex() == vector["signature"]
    return key.public_key, signature


def test_genesis_encoding_and_chain_id(vectors, vector_genesis):
    assert encode_borsh(vector_genesis).hex() == vectors["genesis"]["borsh"]
    assert vector_genesis.compute_chain_id().hex() == vectors["chain_id"]
    with pytest.raises(CodecError, match="protocol_version 2"):
        replace(vector_genesis, protocol_version=2)


def test_request_signature(vectors):
    vector, expires_at = vectors["request"], 1_800_000_010_000_000
    time_in_force = bexley.GoodTillTime(expires_at)
    order = bexley.Place(7, 0, Side.SELL, time_in_force, SelfTradeMode.CANCEL_BOTH, 100_000, 25)
    public_key = bytes.fromhex(vector["public_key"])
    request = Request(0, 1, public_key, 9, expires_at, [bexley.CancelAll(0), order])
    sign_and_compare(vectors, vector, SigningDomain.REQUEST, request)
    assert decode_borsh(Request, encode_borsh(request)) == request


def test_transaction_signatures(vectors):
    deposit = decode_json(Deposit, vectors["transactions"][0]["signatures"][0]["payload"])
    command = OwnerCommand(1, 0, bexley.Lock(0, 5000, 900_000_000))
    cases = [
        (SigningDomain.DEPOSIT, deposit, SignedDeposit),
        (SigningDomain.OWNER_COMMAND, command, SignedOwnerCommand),
    ]
    for vector, (domain, value, variant) in zip(vectors["transactions"], cases, strict=False):
        signed = variant(value, *sign_and_compare(vectors, vector["signatures"][0], domain, value))
        assert encode_borsh(signed, Transaction).hex() == vector["transaction"]["borsh"]


def test_merkle_paths(vectors):
    for tree in vectors["merkle_trees"]:
        for leaf, path in zip(tree["leaves"], tree["paths"], strict=True):
            root = decode_json(MerklePath, path).compute_root(bytes.fromhex(leaf))
            assert root.hex() == tree["root"]


@pytest.mark.parametrize("client_order_id", [-1, 2**64, 1.0, True, "1", None])
def test_encoder_refuses_invalid_integer(client_order_id):
    with pytest.raises(CodecError):
        encode_borsh(bexley.Cancel(client_order_id, 0))


def test_postcard_accepts_non_minimal_varint():
    assert decode_postcard(FeeRates, bytes.fromhex("8100ffffffff0f")) == FeeRates(1, 2**32 - 1)


@pytest.mark.parametrize("encoding", ["01", "010203", "01ffffffff10", "01808080808000"])
def test_postcard_refuses_invalid_input(encoding):
    with pytest.raises(CodecError):
        decode_postcard(FeeRates, bytes.fromhex(encoding))


def test_key_file_is_private_and_never_overwritten(tmp_path):
    key, path = SigningKey.generate(), tmp_path / "owner.key"
    key.write_file(path)
    assert SigningKey.read_file(path).public_key == key.public_key
    with pytest.raises(FileExistsError):
        key.write_file(path)
    path.chmod(0o644)
    with pytest.raises(PermissionError, match="0644"):
        SigningKey.read_file(path)


def test_every_transaction_vector_decodes(vectors):
    for vector in vectors["transactions"]:
        data = bytes.fromhex(vector["transaction"]["borsh"])
        executed = decode_borsh(ExecutedTransaction, data + b"\1\0")
        assert encode_borsh(executed.transaction, AnyTransaction) == data


def test_deposit_with_a_reference_has_the_outcomes_of_a_deposit():
    # `Transaction::Issuer` with a deposit, an empty reference, and zeros in each field.
    data = b"\6" + bytes(2 + 8 + 1 + 32 + 8 + 4 + 32 + 64)
    deposited, unknown_asset = b"\1\1\7\0\0\0", b"\0\5\0\0"
    assert decode_borsh(ExecutedTransaction, data + deposited).get_account() == 7
    assert not decode_borsh(ExecutedTransaction, data + unknown_asset).has_consumed_sequence()


def test_each_clock_refuses_the_other():
    ledger_time, unix_time = bexley.LedgerTime(5) + 1, 1 + bexley.UnixTime.now()
    assert encode_borsh(bexley.Lock(0, 1, ledger_time)) == encode_borsh(bexley.Lock(0, 1, 6))
    for value in [
        bexley.Lock(0, 1, unix_time),
        bexley.SetLockDeadline(unix_time),
        bexley.GoodTillTime(ledger_time),
        bexley.ScheduleCancelAll(ledger_time),
        bexley.TradingKey(bytes(32), ledger_time),
    ]:
        with pytest.raises(CodecError, match="Time"):
            encode_borsh(value)


def test_trading_key_expires_by_default():
    lifetime_us = bexley.TradingKey(bytes(32)).expires_at - bexley.UnixTime.now()
    assert 89 * bexley.DAY_US < lifetime_us <= 90 * bexley.DAY_US


def test_session_request_signature(vectors):
    vector, now = vectors["session_request"]["request"], 1_800_000_000_000_000
    public_key, expires_at = bytes.fromhex(vector["public_key"]), now + 10_000_000
    time_in_force = bexley.GoodTillTime(expires_at)
    actions = [
        bexley.CancelAll(0),
        bexley.Place(7, 0, Side.SELL, time_in_force, SelfTradeMode.CANCEL_BOTH, 100_000, 25),
        ScheduleSessionCancel(expires_at),
        FenceAccount(),
        SuspendKey(public_key, 4),
        SessionHeader(11, now, now - 1, True),
    ]
    request = Request(0, 1, public_key, 9, expires_at, actions)
    sign_and_compare(vectors, vector, SigningDomain.REQUEST, request)
    assert decode_borsh(Request, encode_borsh(request)) == request


def test_request_with_order_options(vectors):
    vector, expires_at = vectors["options_request"], 1_800_000_010_000_000
    terms = (7, 0, Side.SELL, bexley.GoodTillTime(expires_at), SelfTradeMode.CANCEL_BOTH)
    trigger = bexley.Trigger(bexley.TriggerDirection.BELOW, 95_000)
    order = bexley.PlaceWithOptions(*terms, 100_000, 25, trigger, oco_with=5, max_quote_atoms=100)
    request = Request(0, 1, bytes.fromhex(vector["public_key"]), 9, expires_at, [order])
    sign_and_compare(vectors, vector, SigningDomain.REQUEST, request)
    assert decode_borsh(Request, encode_borsh(request)) == request


def test_keyed_commands_decode_with_their_outcomes(vectors):
    keyed, refusals = vectors["keyed_commands"], []
    for vector in keyed["commands"]:
        data = bytes.fromhex(vector["transaction"]["borsh"] + vector["outcome"]["borsh"])
        executed = decode_borsh(ExecutedTransaction, data)
        assert encode_borsh(executed) == data
        assert "UnknownVariant" not in repr(executed)
        assert bexley.compute_transaction_digest(executed.transaction).hex() == vector["digest"]
        [signature] = vector["signatures"]
        sign_and_compare(
            keyed, signature, SigningDomain.KEYED_COMMAND, executed.transaction.command
        )
        if not executed.has_consumed_sequence():
            refusals.append(executed.outcome.get_reason())
    assert sorted(refusals) == ["already_executed", "idempotency_key_conflict"]
    data = bytes.fromhex(keyed["lease_proposal"]["transaction"]["borsh"]) + b"\1\0"
    assert encode_borsh(decode_borsh(ExecutedTransaction, data)) == data


UNKNOWN = b"\xc8\3\0\0\0abc"
OWNER_COMMAND = b"\1" + bytes(4 + 8) + UNKNOWN + bytes(32 + 64)


@pytest.mark.parametrize(
    ("data", "has_consumed_sequence"),
    [
        (UNKNOWN + b"\1\0", True),
        (OWNER_COMMAND + b"\1" + UNKNOWN, True),
        (b"\2" + bytes(8) + UNKNOWN + bytes(4) + b"\1\0", True),
        (b"\6" + bytes(2 + 8) + UNKNOWN + bytes(4 + 32 + 64) + b"\1\0", True),
        (OWNER_COMMAND + b"\0" + UNKNOWN, False),
        (OWNER_COMMAND + b"\0\x0b" + UNKNOWN, False),
    ],
)
def test_unknown_framed_variant_is_skipped(data, has_consumed_sequence):
    executed = decode_borsh(ExecutedTransaction, data)
    assert repr(UnknownVariant(200, b"abc")) in repr(executed)
    assert encode_borsh(executed) == data
    assert executed.has_consumed_sequence() == has_consumed_sequence


@pytest.mark.parametrize("frame", [b"\x09\1\0\0\0\0", b"\x09\1\0\0\0", b"\x08\0\0\0\0"])
def test_frame_with_a_wrong_length_is_refused(frame):
    with pytest.raises(CodecError):
        decode_borsh(Request, bytes(4 + 4 + 32 + 8 + 8) + b"\1\0\0\0" + frame)


def test_error_codes_match_the_protocol():
    table = (DOCS_DIRECTORY / "protocol.md").read_text().split("enum ErrorCode {")[1].split("}")[0]
    codes = re.findall(r"(\d+) ([A-Z]\w+)", table)
    assert len(codes) >= 62
    for index, name in codes:
        code = bytes([int(index)]) + bytes(4 if int(index) >= 52 else 0)
        outcome = decode_borsh(ExecutedTransaction, OWNER_COMMAND + b"\0\x0b" + code).outcome
        assert type(outcome.error.field_0).__name__ == name
