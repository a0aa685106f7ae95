"""Commands on a second machine, which has another clock or another payment journal."""

import time


def test_lock_with_a_used_nonce_and_a_longer_duration_fails(start_cluster, tmp_path):
    cluster = start_cluster("--markets 2")
    lock = "account lock --account 1 --asset 0 --amount 100 --nonce 0"
    cluster.run_command(f"{lock} --duration-s 600")
    cluster.environment["XDG_DATA_HOME"] = str(tmp_path / "second-machine")
    result = cluster.try_command(f"{lock} --duration-s {19 * 365 * 86_400}")
    assert result.returncode != 0
    assert "already used" in result.stderr


def test_proposal_expires_by_the_chains_clock(start_cluster):
    cluster = start_cluster("--markets 2")
    for offset_days in (30, -30):
        cluster.set_clock_offset(offset_days * 86_400)
        result = cluster.run_json(
            "governance propose set-market-status --market 0 --status cancel-only"
            f" --valid-hours 5 --output proposal{offset_days}.json"
        )
        assert round((int(result["proposal"]["expires_at"]) / 1e6 - time.time()) / 3600) == 5
