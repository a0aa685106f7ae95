"""`account lock --nonce N` reports success although another `--duration-s` consumed that nonce.

The second lock has another payment journal, as on another machine.
Belongs in tests/reproductions/money. With `--control`, the second lock uses the next nonce.
"""

from support import CommandError, run_cluster, run_main

LOCK = "account lock --account 1 --asset 0 --amount 100"
LONG_DURATION_S = 19 * 365 * 86_400


def run_case(is_control):
    with run_cluster() as cluster:
        cluster.run_json_command(f"{LOCK} --nonce 0 --duration-s 600")
        cluster.environment["HOME"] = str(cluster.root_directory / "second-machine")
        try:
            result = cluster.run_json_command(f"{LOCK} --nonce {int(is_control)} --duration-s {LONG_DURATION_S}")
        except CommandError as error:
            if is_control or "already used" not in str(error):
                raise
            return False, f"the second lock was refused: {error}"
        cluster.wait_for_log(result["height"])
        deadline_s = int(cluster.client.get_account(1).lock_deadline_us) // 1_000_000
        summary = f"{result}; lock deadline {deadline_s} s, duration_s={LONG_DURATION_S}"
        return deadline_s < LONG_DURATION_S, summary


if __name__ == "__main__":
    run_main(run_case)
