"""The time of an expiry comes from verified headers."""

from dataclasses import replace

import pytest
from harness import ACCOUNT_SEED

from bexley import (
    DAY_US,
    Client,
    GatewayError,
    ProofError,
    SigningKey,
    Trader,
    TradingKey,
    UnixTime,
    Verifier,
)
from bexley.codec import decode_borsh, encode_borsh
from bexley.proofs import TimeProof


@pytest.fixture
def proof(cluster):
    return decode_borsh(TimeProof, bytes.fromhex(cluster.client.get_json("/time/proof")["borsh"]))


def add_day(tip):
    return replace(tip, header=replace(tip.header, timestamp=tip.header.timestamp + DAY_US))


def test_altered_proof_proves_no_time(cluster, proof):
    def verify_proof(**changes):
        return Verifier(cluster.genesis).verify_time_proof(encode_borsh(replace(proof, **changes)))

    def replace_votes(**changes):
        finality, certificate = proof.order_log.proof, proof.order_log.proof.certificate
        certificate = replace(certificate, signature=replace(certificate.signature, **changes))
        return replace(proof.order_log, proof=replace(finality, certificate=certificate))

    settlement_time = proof.settlement.header.timestamp
    signatures = proof.order_log.proof.certificate.signature.signatures
    assert verify_proof() == (proof.order_log.header.timestamp, settlement_time)
    for changes in [
        {"order_log": None},
        {"order_log": add_day(proof.order_log)},
        {"order_log": proof.settlement},
        {"order_log": replace_votes(signatures=signatures[:2])},
        {"order_log": replace_votes(signatures=signatures[:1] * len(signatures))},
        {"matcher_set_digests": proof.matcher_set_digests * 2},
        {"matcher_set": replace(proof.matcher_set, members=proof.matcher_set.members * 2)},
    ]:
        assert verify_proof(**changes) == (0, settlement_time)
    with pytest.raises(ProofError):
        verify_proof(settlement=add_day(proof.settlement))


def test_claim_of_a_gateway_adds_nothing_to_the_verified_time(cluster, monkeypatch):
    client, get_time = Client(cluster.gateway_url, cluster.genesis), UnixTime.now
    monkeypatch.setattr(UnixTime, "now", lambda: get_time() + -DAY_US)
    status, false_time = client.get_status(), get_time() + DAY_US
    client.refresh_log_clock(replace(status, log_time_us=false_time, settlement_time_us=false_time))
    assert status.log_time_us <= client.get_log_time() <= get_time()
    assert status.settlement_time_us <= client.get_settlement_time() <= get_time()


def test_key_that_has_expired_on_the_order_log_is_refused(cluster, monkeypatch):
    client, get_time = Client(cluster.gateway_url, cluster.genesis), UnixTime.now
    monkeypatch.setattr(UnixTime, "now", lambda: get_time() + -DAY_US)
    trader = Trader(client, 63, SigningKey.derive_test_key(ACCOUNT_SEED, 63))
    operation = TradingKey(SigningKey.generate().public_key, UnixTime.now() + DAY_US // 2)
    with pytest.raises(GatewayError, match="in the past"):
        trader.execute_operation(operation)
