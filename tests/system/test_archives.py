"""Exports, audits and old fills while archives change or lose their stores."""

import csv
import itertools
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import list_names, wait_until
from harness.cluster import reserve_ports


def create_fills(cluster, fill_count):
    """Creates `fill_count` fills of one lot in market 0, and waits until they have settled."""

    def get_base_total():
        balances = cluster.run_json("account show --account 0")["account"]["balances"]
        return sum(int(it["available"]) + int(it["locked"]) for it in balances if it["asset"] == 1)

    expected_total = get_base_total() - 1000 * fill_count
    order = "order place --market 0 --price-ticks 100"
    cluster.run_command(f"{order} --account 0 --side sell --quantity-lots {fill_count}")
    for _ in range(fill_count):
        cluster.run_command(f"{order} --account 1 --side buy --quantity-lots 1")
    wait_until(lambda: get_base_total() == expected_total)


def iter_free_addresses():
    """An outgoing connection can take an ephemeral port before the node listens on it."""
    with reserve_ports() as reservation:
        for port in itertools.count(reservation.getsockname()[1]):
            yield f"127.0.0.1:{port}"


FREE_ADDRESSES = iter_free_addresses()


def spawn_settlement_archive(cluster, name):
    directory = cluster.get_node_directory(name)
    node = {f"{kind}_address": next(FREE_ADDRESSES) for kind in ("peer", "client", "metrics")}
    cluster.nodes[name] = node | {"role": "validator"}
    cluster.run_command(
        f"admin init-node --directory {directory} --name {name} --role validator"
        f" --peer-listen-address {node['peer_address']}"
        f" --client-listen-address {node['client_address']}"
    )
    for file_name in ["genesis.json", "genesis.snapshot"]:
        shutil.copy(cluster.directory / file_name, directory)
    path = directory / "config.toml"
    text = re.sub(
        r"(?s)(\[settlement\].*?is_archive = )false", r"\1true", path.read_text(), count=1
    )
    path.write_text(f'metrics_address = "{node["metrics_address"]}"\n{text}')
    cluster.spawn_node(name)


def replace_archive(cluster, old_name, new_names):
    """Follows docs/governance.md, "Change the archives", for the settlement chain."""
    for name in new_names:
        spawn_settlement_archive(cluster, name)
    records = " ".join(cluster.create_member(name, 9) for name in new_names)
    operation = f"set-archives --chain settlement --members {records}"
    cluster.pass_proposal(f"{operation} {cluster.create_member(old_name, 9)}")
    height = cluster.get_height(old_name)
    wait_until(
        lambda: (
            min(cluster.get_metric(it, "settlement_retained_blocks") for it in new_names) >= height
        )
    )
    cluster.pass_proposal(operation)
    cluster.stop_nodes(old_name)


def test_exports_and_audit_read_the_new_archives(start_cluster):
    cluster = start_cluster("--archive-validators 1 --gateways 0")
    genesis_option = f"--genesis {cluster.directory}/genesis.json"
    environment = {key: it for key, it in cluster.environment.items() if key != "BEXLEY_DIRECTORY"}

    def run_command(arguments):
        result = cluster.try_command(arguments, env=environment)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def export_rows(arguments):
        run_command(f"export {arguments} --output export.csv")
        return list(
            csv.DictReader((cluster.root_directory / "export.csv").read_text().splitlines())
        )

    create_fills(cluster, 2)
    withdraw = "account withdraw --asset 0"
    cluster.run_command(f"{withdraw} --account 2 --amount 300 --destination bank-1")
    archives = list_names("archive", 3)
    replace_archive(cluster, "validator-0", archives)
    create_fills(cluster, 3)
    [first] = export_rows(f"withdrawals {genesis_option}")
    cluster.run_command(f"withdrawal mark-paid {first['digest']} --height {first['height']}")
    last = cluster.run_json(f"{withdraw} --account 3 --amount 400 --destination bank-2")
    wait_until(lambda: min(map(cluster.get_height, archives)) > last["height"])

    for option in [genesis_option, f"--directory {cluster.directory}"]:
        assert len(export_rows(f"fills {option}")) == 5
        assert [it["status"] for it in export_rows(f"withdrawals {option}")] == ["paid", "pending"]
        assert json.loads(run_command(f"audit --json {option}").splitlines()[0])["fill_count"] == 5


def test_export_needs_only_an_archive_of_a_large_network(start_cluster, firewall, tmp_path):
    """The status queries to the silent nodes outlast the export's timeout for a new block."""
    cluster, group_id = start_cluster("--archive-validators 1 --gateways 0"), 4_001
    create_fills(cluster, 1)
    directory = tmp_path / "auditor"
    directory.mkdir()
    for name in ["genesis.json", "genesis.snapshot"]:
        shutil.copy(cluster.directory / name, directory)
    manifest = json.loads((cluster.directory / "cluster.json").read_text())
    manifest["nodes"] += [cluster.nodes["validator-3"] | {"name": f"n{it}"} for it in range(1_100)]
    (directory / "cluster.json").write_text(json.dumps(manifest))
    firewall.block_nodes(group_id, cluster, list(cluster.nodes.keys() - {"validator-0"}))
    arguments = f"export fills --output fills.csv --directory {directory}"
    result = cluster.try_command(arguments, group=group_id)
    assert "Wrote 1 row" in result.stdout, result.stderr


@pytest.mark.slow
def test_only_reads_of_old_fills_fail_while_every_history_store_is_down(start_cluster):
    archive = "validator-0"
    cluster = start_cluster(
        "--standby-matchers 0 --gateways 0 --checkpoint-interval-ms 1000 --archive-validators 1"
    )
    create_fills(cluster, 1)
    fill_height = cluster.run_json("ledger")["height"]

    def has_pruned(name):
        """Only a pruning round sets the count, so it must change after the height was read."""
        height = cluster.get_metric(name, "settlement_height")
        old_count = cluster.get_metric(name, "settlement_retained_blocks")

        def get_new_count():
            count = cluster.get_metric(name, "settlement_retained_blocks")
            return count if count != old_count else 0

        return old_count > 0 and height - wait_until(get_new_count) > fill_height

    def restart_archive():
        cluster.stop_nodes(archive)
        cluster.start_nodes(archive)
        wait_until(lambda: cluster.is_voting(archive))

    wait_until(lambda: all(map(has_pruned, cluster.nodes.keys() - {archive})), 180)
    restart_archive()
    data_directory = cluster.get_node_directory(archive) / "data"
    segments = data_directory / "settlement_blocks"
    wait_until(lambda: all(it.name.endswith("-open.blocks") for it in segments.iterdir()))
    (data_directory / "history").rename(cluster.root_directory / "history")
    (data_directory / "history").touch()
    restart_archive()

    commands = [
        "proof fill --market 0 --fill-sequence 1 --output proof.json",
        "market fills --market 0 --from-sequence 1 --count 1",
        "market fills --market 0 --from-sequence 2 --count 1",
    ]
    with ThreadPoolExecutor() as pool:
        *old_reads, new_read = [pool.submit(cluster.try_command, it, 60) for it in commands]
        for result in (read.result() for read in old_reads):
            assert result.returncode != 0
            assert "no node or archive serves the final block" in result.stderr
        create_fills(cluster, 1)
    assert new_read.result().returncode == 0
    assert "settled" in new_read.result().stdout


def test_audit_of_stopped_disks_needs_no_anchor_after_a_validator_rotation(start_cluster):
    cluster = start_cluster("--standby-validators 1 --gateways 0")
    cluster.run_command("admin rotate-validators")
    cluster.stop_nodes()
    for path in cluster.directory.glob("anchor-*.json"):
        path.unlink()
    audit = cluster.try_command("audit")
    assert audit.returncode == 0, audit.stderr
