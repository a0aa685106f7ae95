"""The client follows changes of the validator set."""

import dataclasses

import pytest
from cluster_support import run_cluster

from bexley import ProofError, Transfer, Verifier
from bexley.codec import decode_borsh, encode_borsh
from bexley.validators import ValidatorHandover


def test_follows_the_validators_from_genesis(tmp_path):
    with run_cluster(tmp_path, "--standby-validators 2") as cluster:
        trader, transfer = cluster.create_trader(0), Transfer(recipient=1, asset=0, amount=1)
        old = trader.execute_operation(transfer)
        for change in ["--add validator-4,validator-5,validator-1", "--remove validator-0"]:
            cluster.run_command(f"admin rotate-validators {change}")
        assert trader.execute_operation(transfer).height > old.height
        assert cluster.client.find_transaction(old.digest) == old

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
