#!/usr/bin/env python3
"""After `set-archives`, the SDK, the commands and the gateway cannot read any pruned block.

Steps: fills and a withdrawal settle. The three settlement archives are replaced by three new nodes,
as in docs/governance.md, "Change the archives". The old ones stay validators with
`is_archive = false` (--control: they remain archives), and prune.
Expected: `proof fill`, `withdrawal refund`, a gateway's withdrawal proof and a rebuild of its index
get the old blocks from the new archives.
"""

import shutil
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

from support import HTTP_OPENER, Cluster, HarnessError, log_message, poll_condition, run_test

OLD_ARCHIVES = [f"validator-{index}" for index in range(3)]


def test_clients(workspace, arguments):
    cluster = Cluster(
        workspace, "--matchers 4 --validators 4 --archive-validators 3 --gateways 2 --checkpoint-interval-ms 2000"
    )
    cluster.start_nodes()
    cluster.create_fills(2)
    withdrawal = cluster.call_json("account withdraw --account 2 --asset 0 --amount 300 --destination bank-1")
    cluster.replace_archives("settlement", OLD_ARCHIVES, [f"archive-{index}" for index in range(3)])
    for name in OLD_ARCHIVES:
        if not arguments.control:
            cluster.edit_config(name, lambda text: text.replace("is_archive = true", "is_archive = false"))
        cluster.restart_node(name)
    # Lets every node prune the first blocks, and drop them from its buffer of recent blocks.
    time.sleep(30)
    status, report = cluster.run_audit(cluster.genesis_option)
    if status != 0 or report["fill_count"] != 2:
        raise HarnessError(f"the new archives do not supply the chain: {report}")
    log_message("audit --genesis reads the whole chain from the archives")
    cluster.stop_nodes("gateway-1")
    shutil.rmtree(cluster.get_node_directory("gateway-1") / "data")
    workspace.start_node_process(cluster.get_node_directory("gateway-1") / "config.toml")

    def check_command(command):
        result = cluster.run_command(f"{command} {cluster.genesis_option}", must_succeed=False)
        log_message(f"{command[:20]}: status {result.returncode} {result.stderr.strip().splitlines()[-1:]}")
        return result.returncode == 0

    def check_gateway(name, path):
        def read_response():
            try:
                return 200, HTTP_OPENER.open(cluster.nodes[name]["url"] + path, timeout=20).read()[:60]
            except urllib.error.HTTPError as error:
                return error.code, error.read()
            except OSError as error:
                return 0, error

        poll_condition(lambda: read_response()[0] == 200, 30)
        status, body = read_response()
        log_message(f"{name} {path}: {status} {body}")
        return status == 200

    refund = (
        f"withdrawal refund {withdrawal['digest']} --height {withdrawal['height']} "
        f"--issuer-key {cluster.directory / 'keys' / 'issuer.key'}"
    )
    with ThreadPoolExecutor() as executor:
        checks = {
            "proof fill": executor.submit(check_command, "proof fill --market 0 --fill-sequence 1 --output fill.json"),
            "withdrawal refund": executor.submit(check_command, refund),
            "gateway withdrawal proof": executor.submit(check_gateway, "gateway-0", "/v1/withdrawals/1/proof"),
            "gateway index rebuild": executor.submit(check_gateway, "gateway-1", "/v1/withdrawals?asset=0&after=0"),
        }
    failures = [name for name, check in checks.items() if not check.result()]
    return bool(failures), f"{len(failures)} of {len(checks)} reads of old blocks failed: {failures}"


run_test(test_clients, __doc__)
