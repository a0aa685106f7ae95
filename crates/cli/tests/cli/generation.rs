//! `cluster init`, without starting a node.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use bexley_cluster::{Cluster, initial_data::install_initial_data};
use bexley_crypto::NativeCrypto;
use bexley_ledger::{Ledger, LedgerRestorer};
use bexley_storage::{SnapshotFile, has_complete_vote_log};
use bexley_types::{AccountId, Amount, AssetId, Epoch, client_protocol::AccountSelector};

use crate::support::{EXECUTABLE, TestCluster, Workspace};

fn load_genesis_ledger(cluster: &Cluster) -> Ledger {
    let snapshot = SnapshotFile::open(&cluster.get_genesis_snapshot_path()).unwrap();
    let mut restorer = LedgerRestorer::new(cluster.genesis.clone(), NativeCrypto::new_shared());
    for index in 0..snapshot.get_manifest().len() as u32 {
        restorer.add_chunk(&snapshot.read_chunk(index).unwrap()).unwrap();
    }
    restorer.finish().unwrap()
}

#[test]
fn funds_a_trace_and_three_balances_per_account() {
    let workspace = Workspace::new();
    let trace = "time_us,account,action,client_order_id,market,side,time_in_force,price_ticks,quantity_lots\n\
                 0,1,place,1,7,buy,gtc,10000000,1000000\n0,1,place,2,7,sell,gtc,5,1000000\n";
    fs::write(workspace.get_path("trace.csv"), trace).unwrap();
    workspace.run_json("cluster init --directory net --accounts 5 --markets 9 --trace trace.csv");
    let cluster = Cluster::open(&workspace.get_path("net")).unwrap();
    let ledger = load_genesis_ledger(&cluster);
    assert!(ledger.get_locked(AccountId(1), AssetId(0)) >= Amount(10_000_000_000_000));
    assert!(ledger.get_locked(AccountId(1), AssetId(8)) > Amount(1_000_000_000));
    let count_balances = |account| {
        ledger.get_account_view(AccountSelector::Id(AccountId(account))).unwrap().balances.len()
    };
    assert_eq!([0, 1, 2, 3, 4, 5].map(count_balances), [3, 3, 3, 3, 3, 0]);
    assert_eq!(cluster.genesis.parameters.fee_account, AccountId(5));
    workspace
        .assert_failure("cluster init --directory small --markets 7 --trace trace.csv", "market 7");
}

#[test]
fn generates_private_random_keys_and_archives() {
    let workspace = Workspace::new();
    let [first, second] = ["a", "b"].map(|name| {
        workspace
            .run_json(&format!("cluster init --directory {name} --validators 9 --account-seed 1"));
        Cluster::open(&workspace.get_path(name)).unwrap()
    });
    assert_ne!(first.manifest.nodes[0].node_key, second.manifest.nodes[0].node_key);
    assert_ne!(first.genesis.governance.keys[0], second.genesis.governance.keys[0]);
    for name in ["cluster.json", "keys/governance-0.key", "nodes/validator-8/keys/epoch-0.key"] {
        assert_eq!(
            fs::metadata(first.directory.join(name)).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let load_config = |name| first.load_node_config(first.find_node(name).unwrap()).unwrap();
    assert!(
        load_config("validator-6").settlement.is_archive
            && !load_config("validator-7").settlement.is_archive
    );
    assert!(
        load_config("matcher-2").order_log.is_archive
            && !load_config("matcher-3").order_log.is_archive
    );
    assert_eq!(load_config("matcher-3").settlement.archives.len(), 7);
}

#[test]
fn refuses_bad_options_and_leaves_no_partial_cluster() {
    let workspace = Workspace::new();
    for (options, expected_text) in [
        ("--validators 3", "--validators"),
        ("--validators 1000 --accounts 100000000 --base-port 5000", "MiB of memory"),
        ("--base-port 65500", "lower --base-port"),
        ("--governance-threshold 4", "threshold 4"),
        ("--receipt-ttl-ms 500 --max-clock-step-ms 500", "receipt_ttl_us"),
        ("--trace missing.csv", "missing.csv"),
    ] {
        workspace.assert_failure(&format!("cluster init --directory net {options}"), expected_text);
    }
    workspace.assert_failure("cluster status --directory net", "not a cluster directory");
    workspace.run_json("cluster init --directory net");
    workspace.assert_failure("cluster init --directory net", "never replaces a cluster");
    workspace.assert_failure("cluster start --directory net --node matcher-12", "no node named");
    workspace.assert_failure("cluster stop --directory net --host other", "no selected node");
}

#[test]
fn moves_an_external_data_directory_once() {
    let test = TestCluster::generate(Workspace::new(), "--archive-directory external");
    let node = test.cluster.find_node("validator-0").unwrap();
    let config = test.cluster.load_node_config(node).unwrap();
    let data_directory = config.data_directory.clone();
    assert!(data_directory.starts_with(test.get_path("external")));
    let install_and_check = || {
        install_initial_data(&test.cluster.get_config_path(node), &config).unwrap();
        has_complete_vote_log(
            &data_directory,
            Epoch(0),
            &test.cluster.genesis.validators[0].bls_key,
        )
        .unwrap()
    };
    assert!(install_and_check());

    // The state after a crash between the removal of the source and the last rename.
    fs::rename(&data_directory, data_directory.with_extension("staging")).unwrap();
    assert!(install_and_check());

    let source = test.cluster.get_node_directory(node).join("initial-data");
    fs::create_dir(&source).unwrap();
    assert!(install_and_check(), "a second copy of the source must not replace the destination");
    assert!(!source.exists());

    fs::remove_dir_all(&data_directory).unwrap();
    assert!(!install_and_check());

    bexley_storage::register_epoch_key(
        &source,
        Epoch(0),
        &test.cluster.genesis.validators[0].bls_key,
    )
    .unwrap();
    assert!(!install_and_check(), "a second copy of the source must not replace a lost disk");
    assert!(!source.exists());
}

#[test]
fn a_failed_write_leaves_no_file_that_blocks_a_repetition() {
    let workspace = Workspace::new();
    let init_node = "admin init-node --directory v --name v --role validator \
                     --peer-listen-address 127.0.0.1:1 --client-listen-address 127.0.0.1:2";
    for arguments in ["key create --output owner.key", init_node] {
        let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {arguments}");
        let mut command = Command::new("sh");
        command.args(["-c", &script, EXECUTABLE]).current_dir(workspace.get_path(""));
        assert_eq!(command.output().unwrap().status.code(), Some(1));
        workspace.run_text(arguments);
    }
}
