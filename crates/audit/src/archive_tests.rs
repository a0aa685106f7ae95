//! Each test forges the data directory of a stopped archive, and runs a whole command on it.

use std::fs;

use bexley_cluster::{ClusterManifest, NodeEntry};
use bexley_consensus::VoteRecord;
use bexley_crypto::NativeCrypto;
use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_node::NodeRole;
use bexley_replica::{ChainRecord, Record};
use bexley_storage::{DataDirectory, list_snapshot_files, write_snapshot_file};
use bexley_types::*;
use tempfile::TempDir;

use super::{
    export::{Period, export_statement},
    *,
};

const CONFIG: &str = r#"
    name = "archive"
    role = "validator"
    genesis_file = "genesis.json"
    genesis_snapshot_file = "genesis.snapshot"
    key_directory = "keys"
    data_directory = "data"
    peer_listen_address = "127.0.0.1:0"
    client_listen_address = "127.0.0.1:0"
"#;

struct Fixture {
    chain: TestChain,
    blocks: Vec<SettlementBlock>,
    /// Indexed by height.
    states: Vec<LedgerState>,
    vote_records: Vec<ChainRecord<ReceiptBatch>>,
}

impl Fixture {
    /// Of its six empty blocks, 2 and 5 start a checkpoint, and the next block publishes it.
    fn new() -> Self {
        let mut chain = TestChain::new(NativeCrypto::new_shared(), TestConfig::default());
        let (mut blocks, mut states) =
            (Vec::new(), vec![LedgerState::from_genesis(chain.ledger.clone())]);
        for height in 1..=6 {
            chain.commit_block(1_000, &[], &[]).unwrap();
            match height {
                2 | 5 => chain.header.checkpoints.started_height = BlockHeight(height),
                3 | 6 => {
                    chain.header.checkpoints.published = describe_state(states.last().unwrap())
                }
                _ => {}
            }
            blocks.push(chain.finalize_block(Block::new(chain.header.clone(), vec![]), vec![]));
            states.push(LedgerState { header: chain.header.clone(), ledger: chain.ledger.clone() });
        }
        Self { chain, blocks, states, vote_records: Vec::new() }
    }

    /// The validators have no address and share the archive's directory, which the commands read.
    fn write_cluster(&self, snapshots: &[&LedgerState]) -> (TempDir, Cluster) {
        let (directory, genesis) = (TempDir::new().unwrap(), &self.chain.genesis);
        let node = NodeEntry {
            name: "archive".into(),
            role: NodeRole::Validator,
            host: String::new(),
            region: None,
            node_key: genesis.validators.set.members[0].node_key,
            peer_address: String::new(),
            client_address: String::new(),
            announced_address: None,
            metrics_address: String::new(),
            is_archive: true,
            url: None,
        };
        let create_entry = |member: &Member| NodeEntry {
            node_key: member.node_key,
            is_archive: member.node_key == node.node_key,
            ..node.clone()
        };
        let manifest = ClusterManifest {
            relays: Vec::new(),
            version: 1,
            account_seed: 0,
            account_count: 8,
            market_count: 2,
            nodes: genesis.validators.set.members.iter().map(create_entry).collect(),
        };
        let cluster = Cluster {
            directory: directory.path().into(),
            manifest,
            genesis: genesis.header.clone(),
        };
        let (path, genesis_path) =
            (cluster.get_node_directory(&node).join("data"), cluster.get_genesis_snapshot_path());
        write_snapshot_file(&genesis_path, &mut genesis.chunks.iter().cloned()).unwrap();
        fs::create_dir_all(&path).unwrap();
        fs::write(cluster.get_config_path(&node), CONFIG).unwrap();
        let (data, _) = DataDirectory::open(&path, &genesis.chain_id, &genesis_path).unwrap();
        for LedgerState { header, ledger } in snapshots {
            let name = format!("snapshots/settlement-{:020}.snapshot", header.height.0);
            let mut chunks = [encode_value(header)].into_iter().chain(ledger.clone().into_chunks());
            write_snapshot_file(&path.join(name), &mut chunks).unwrap();
        }
        assert_eq!(list_snapshot_files(&path, Tier::Settlement).unwrap().len(), snapshots.len());
        let writer = data.start_writer(Box::new(|_| {}));
        for (block, height) in self.blocks.iter().zip(1..) {
            writer.append_block(Tier::Settlement, BlockHeight(height), encode_value(block));
        }
        for record in &self.vote_records {
            writer.append_vote_record(encode_value(&Record::Settlement(record.clone())));
        }
        writer.sync_vote_log();
        (directory, cluster)
    }

    fn audit_from(&self, height: u64, snapshots: &[&LedgerState]) -> Result<AuditReport> {
        let options = AuditOptions { from_height: BlockHeight(height), ..AuditOptions::default() };
        audit_cluster(&self.write_cluster(snapshots).1, &options)
    }
}

fn describe_state(state: &LedgerState) -> Option<Checkpoint> {
    Some(Checkpoint { height: state.header.height, root: state.compute_root() })
}

#[test]
fn starts_an_audit_only_at_a_checkpoint_that_a_final_block_publishes() {
    let mut fixture = Fixture::new();
    let report = fixture.audit_from(4, &[&fixture.states[2]]).unwrap();
    assert!(report.passed && report.from_height == BlockHeight(2), "{report}");

    // No validator signed this block 4. It names a later state, so that the audit would omit it.
    let mut header = fixture.states[4].header.clone();
    header.checkpoints.published = describe_state(&fixture.states[5]);
    fixture.blocks[3].block = Block::new(header, Vec::new());
    let error = fixture.audit_from(4, &[&fixture.states[5]]).unwrap_err();
    assert!(error.to_string().contains("block 4 does not publish"), "{error:#}");

    // It names an earlier state that no final block publishes.
    let mut header = fixture.states[4].header.clone();
    header.checkpoints.published = describe_state(&fixture.states[3]);
    fixture.blocks[3].block = Block::new(header, Vec::new());
    let error = fixture.audit_from(4, &[&fixture.states[3]]).unwrap_err();
    assert!(error.to_string().contains("block 4 is not final"), "{error:#}");
}

#[test]
fn takes_the_genesis_balances_of_a_statement_from_no_archive() {
    let fixture = Fixture::new();
    let config = TestConfig { available: Amount(1), ..TestConfig::default() };
    let chunks = TestGenesis::new(NativeCrypto::new_shared(), config).chunks;
    let forged = LedgerState::from_genesis(fixture.chain.genesis.restore_ledger(&chunks).unwrap());
    let [actual, expected] = [&[&forged][..], &[]].map(|snapshots| {
        let (directory, cluster) = fixture.write_cluster(snapshots);
        let path = directory.path().join("statement.csv");
        export_statement(
            &cluster,
            Freshness::Current,
            AccountId(1),
            Period::default(),
            &path,
            &|_| (),
        )
        .unwrap()
        .closing_balances
    });
    assert_eq!(actual, expected);
}

#[test]
fn reads_a_syncing_archive_from_its_disk_after_its_replay() {
    let fixture = Fixture::new();
    let (_directory, cluster) = fixture.write_cluster(&[]);
    let header = &fixture.chain.header;
    let status = client_protocol::ChainStatus {
        height: header.height,
        block_digest: header.compute_digest(),
        timestamp: header.timestamp,
        view: header.view,
        is_voting: true,
        is_leader: false,
        is_archive: true,
    };
    let node = cluster.manifest.nodes[0].clone();
    let archive = Archive::for_node(&cluster.into(), &node, Tier::Settlement, Ok((status, false)));
    let blocks = ChainReader::<ReceiptBatch>::open_whole(&[archive.unwrap()], "");
    assert_eq!(blocks.collect::<Result<Vec<_>>>().unwrap().len(), fixture.blocks.len());
}

#[test]
fn fails_while_only_a_vote_log_holds_a_final_transaction() {
    let mut fixture = Fixture::new();
    let deposit = fixture.chain.create_deposit(AccountId(1), AssetId(0), Amount(1));
    let SettlementBlock { block, proof, payloads } =
        fixture.chain.commit_block(1_000, &[deposit], &[]).unwrap();
    fixture.vote_records.push(ChainRecord::Block { block, payloads });
    let report = fixture.audit_from(4, &[&fixture.states[2]]).unwrap();
    assert!(report.passed, "{report}");

    let record = VoteRecord::Vote(proof.certificate.vote);
    fixture.vote_records.push(ChainRecord::Consensus { epoch: Epoch(0), record });
    let report = fixture.audit_from(4, &[&fixture.states[2]]).unwrap();
    assert!(report.to_string().contains("holds block 7, which may be final"), "{report}");

    let record = VoteRecord::Certificate(proof.certificate);
    fixture.vote_records.push(ChainRecord::Consensus { epoch: Epoch(0), record });
    let report = fixture.audit_from(4, &[&fixture.states[2]]).unwrap();
    assert!(report.to_string().contains("only a vote log holds the final block 7"), "{report}");
}
