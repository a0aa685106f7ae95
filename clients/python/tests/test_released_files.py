"""The files in `releases/` were written by that release's Python client. Never edit them."""

import json
import pickle
import shutil
from pathlib import Path

import pytest
from harness import ACCOUNT_SEED
from mock_gateway import run_mock_gateway

from bexley import (
    DAY_US,
    AnchorExpiredError,
    Client,
    GenesisHeader,
    SigningKey,
    UnixTime,
    compute_transaction_digest,
)
from bexley.actions import SignedRequest
from bexley.codec import decode_borsh, encode_borsh
from bexley.transactions import Transaction


@pytest.fixture
def directory(tmp_path):
    return Path(shutil.copytree(Path(__file__).parent / "releases/0.3.3", tmp_path / "files"))


def test_key_file_opens(directory):
    (directory / "owner.key").chmod(0o600)
    expected = SigningKey.derive_test_key(ACCOUNT_SEED, 0)
    assert SigningKey.read_file(directory / "owner.key").public_key == expected.public_key


def test_anchor_opens_and_then_ages(directory, monkeypatch):
    genesis = GenesisHeader.read_file(directory / "genesis.json")
    with run_mock_gateway(genesis) as gateway:
        assert Client(gateway.url, genesis)._verifier.get_validator_epoch() == 1
        # The mock has no proof with which to renew it.
        later = UnixTime.now() + 31 * DAY_US
        monkeypatch.setattr(UnixTime, "now", lambda: later)
        with pytest.raises(AnchorExpiredError):
            Client(gateway.url, genesis)


def test_stored_transactions_and_requests_keep_their_bytes(directory):
    stored = pickle.loads((directory / "signed.pickle").read_bytes())
    expected = json.loads((directory / "signed.json").read_text())
    for transaction, entry in zip(stored["transactions"], expected["transactions"], strict=True):
        assert encode_borsh(transaction, Transaction).hex() == entry["borsh"]
        assert decode_borsh(Transaction, bytes.fromhex(entry["borsh"])) == transaction
        assert compute_transaction_digest(transaction).hex() == entry["digest"]
    assert decode_borsh(SignedRequest, bytes.fromhex(expected["request"])) == stored["request"]
