"""The client follows changes of the validator set."""

import dataclasses
import json
import shutil

import pytest
from cluster_support import run_cluster
from harness import ACCOUNT_SEED, TIMEOUT_S, wait_until

from bexley import (
    DAY_US,
    AnchorExpiredError,
    Client,
    GenesisHeader,
    ProofError,
    SigningKey,
    Trader,
    TransactionOutcomeUnknownError,
    Transfer,
    UnixTime,
    Verifier,
)
from bexley.codec import decode_borsh, decode_json, encode_borsh
from bexley.headers import SettlementContent
from bexley.proofs import FillProof
from bexley.validators import ValidatorHandover

TRANSFER = Transfer(recipient=1, asset=0, amount=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("validators"), "--standby-validators 2") as cluster:
        cluster.old_transfer = cluster.create_trader(0).execute_operation(TRANSFER)
        for change in ["--add validator-4,validator-5,validator-1", "--remove validator-0"]:
            cluster.run_command(f"admin rotate-validators {change}")
        cluster.new_transfer = cluster.create_trader(0).execute_operation(TRANSFER)
        yield cluster


def create_client(cluster, directory, **options):
    shutil.copy(cluster.directory / "genesis.json", directory)
    return Client(
        cluster.gateway_url,
        GenesisHeader.read_file(directory / "genesis.json"),
        TIMEOUT_S,
        **options,
    )


def test_follows_the_validators_from_genesis(cluster):
    assert cluster.new_transfer.height > cluster.old_transfer.height
    assert cluster.client.find_transaction(cluster.old_transfer.digest) == cluster.old_transfer

    page = cluster.client.get_json("/validators/handovers/0")
    first, second = [bytes.fromhex(entry["borsh"]) for entry in page]
    handover = decode_borsh(ValidatorHandover, first)
    change = dataclasses.replace(handover.change, added=handover.change.added[1:])
    altered = encode_borsh(dataclasses.replace(handover, change=change))
    verifier = Verifier(cluster.genesis)
    for forged in [second, altered, first[:-1] + bytes([first[-1] ^ 1])]:
        with pytest.raises(ProofError):
            verifier.add_handover(forged)
    verifier.add_handover(first)
    verifier.add_handover(second)
    assert verifier.get_validator_epoch() == 2


def test_restarted_client_knows_the_retired_validators(cluster, tmp_path):
    client = create_client(cluster, tmp_path)
    assert client._verifier.get_validator_epoch() == 0
    client.find_transaction(cluster.new_transfer.digest)
    assert create_client(cluster, tmp_path)._verifier.get_validator_epoch() == 2
    [path] = tmp_path.glob("anchor-*")
    path.write_text(json.dumps({"handovers": json.loads(path.read_text())["handovers"][1:]}))
    with pytest.raises(ProofError, match=path.name):
        create_client(cluster, tmp_path)


def test_client_starts_from_the_anchor_of_the_commands(cluster, tmp_path):
    cluster.run_command("ledger")
    shutil.copy(*cluster.directory.glob("anchor-????????.json"), tmp_path)
    assert create_client(cluster, tmp_path)._verifier.get_validator_epoch() == 2


def set_anchor_age(path, age_us):
    content = json.loads(path.read_text())
    path.write_text(json.dumps(content | {"verified_at": UnixTime.now() - age_us}))


def get_anchor_age(directory):
    [path] = directory.glob("anchor-*.python.json")
    return UnixTime.now() - json.loads(path.read_text())["verified_at"]


@pytest.mark.parametrize("writer", ["python", "commands"])
def test_anchor_expires_unless_it_is_used(cluster, tmp_path, writer):
    if writer == "python":
        create_client(cluster, tmp_path).find_transaction(cluster.new_transfer.digest)
    else:
        cluster.run_command("ledger")
        shutil.copy(*cluster.directory.glob("anchor-????????.json"), tmp_path)
    [path] = tmp_path.glob("anchor-*")
    set_anchor_age(path, 31 * DAY_US)
    with pytest.raises(AnchorExpiredError, match="31 days old"):
        create_client(cluster, tmp_path)
    create_client(cluster, tmp_path, max_anchor_age_days=40)
    assert get_anchor_age(tmp_path) < DAY_US
    create_client(cluster, tmp_path)


def test_running_client_renews_its_anchor(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("bexley.anchor.RENEWAL_INTERVAL_S", 0)
    monkeypatch.setattr("bexley.base_client._ANCHOR_CHECK_INTERVAL_S", 0.1)
    client = create_client(cluster, tmp_path)
    client.find_transaction(cluster.new_transfer.digest)
    [path] = tmp_path.glob("anchor-*.python.json")
    set_anchor_age(path, 29 * DAY_US)
    wait_until(lambda: client.list_assets() and get_anchor_age(tmp_path) < DAY_US)


def test_json_of_a_header_with_batches_decodes(vectors):
    for vector in vectors["fill_proofs"]:
        content = decode_borsh(
            FillProof, bytes.fromhex(vector["proof"]["borsh"])
        ).block.header.content
        value = vector["proof"]["value"]["block"]["header"]["content"]["settlement"]
        assert decode_json(SettlementContent, value) == content


def test_repetition_accepts_only_a_linked_block_of_retired_validators(
    cluster, tmp_path, monkeypatch
):
    client = create_client(cluster, tmp_path)
    client.find_transaction(cluster.new_transfer.digest)
    trader = Trader(client, 0, SigningKey.derive_test_key(ACCOUNT_SEED, 0))
    assert trader.execute_operation(TRANSFER, nonce=0) == cluster.old_transfer
    # It stands for a block that the retired keys signed later.
    forged = dataclasses.replace(cluster.old_transfer, block_digest=bytes(32))
    monkeypatch.setattr(client._verifier, "verify_transaction_proof", lambda *_: forged)
    with pytest.raises(TransactionOutcomeUnknownError, match="does not follow"):
        trader.execute_operation(TRANSFER, nonce=0)
    with pytest.raises(TransactionOutcomeUnknownError, match="does not follow"):
        client.find_transaction(forged.digest)
