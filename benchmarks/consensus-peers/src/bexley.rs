//! Runs each validator's `bexley_consensus::Consensus` as one task, with a vote log file.

use std::{
    collections::HashMap,
    fs::File,
    io::Write,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::Result;
use bexley_consensus::{Consensus, ConsensusConfig, Input, Output, Topology};
use bexley_crypto::{BlsSigner, Committee, Ed25519Signer, NativeCrypto, SecretSeed, create_member};
use bexley_types::*;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{
    measurement::Progress,
    transport::{Inbox, Transport},
};

/// Long enough that no view times out while all validators share a few cores.
const VIEW_TIMEOUT_US: u64 = 30 * SECOND_US;

struct Cluster {
    genesis: GenesisHeader,
    anchor: BlockHeader,
    /// Stands in for each validator's block store.
    headers: Mutex<HashMap<Digest, BlockHeader>>,
    transport: Transport,
    progress: Arc<Progress>,
    started_at: Instant,
}

pub fn start_validators(progress: &Arc<Progress>, data_directory: &Path) -> Result<()> {
    let crypto = NativeCrypto::new_shared();
    let signers: Vec<_> = (0..progress.validator_count)
        .map(|index| SecretSeed(derive_seed(index)))
        .map(|seed| (crypto.create_ed25519_signer(&seed), crypto.create_bls_signer(&seed)))
        .collect();
    let members = signers.iter().map(|(node_signer, bls_signer)| {
        let (key, address) = (node_signer.get_public_key(), || "host:1".to_owned());
        create_member(
            &ChainId::ZERO,
            Tier::Settlement,
            Epoch(0),
            key,
            &**bls_signer,
            address(),
            address(),
        )
    });
    let genesis = create_genesis(members.collect());
    let (transport, inboxes) = Transport::new(signers.len(), progress.traffic.clone());
    let cluster = Arc::new(Cluster {
        anchor: BlockHeader::from_genesis(&genesis),
        genesis,
        headers: Mutex::default(),
        transport,
        progress: progress.clone(),
        started_at: Instant::now(),
    });
    for (index, (signers, inbox)) in signers.into_iter().zip(inboxes).enumerate() {
        let vote_log = Arc::new(File::create(data_directory.join(index.to_string()))?);
        let (member, cluster) = (MemberIndex(index.try_into()?), cluster.clone());
        tokio::spawn(async move {
            let config = create_config(&cluster, member, signers);
            let (committee, (completions, inputs)) =
                (config.topology.committee.clone(), unbounded_channel());
            let driver =
                Driver { member, committee, cluster, completions, vote_log, record_count: 0 };
            driver.run_consensus(config, inbox, inputs).await;
        });
    }
    Ok(())
}

fn derive_seed(index: usize) -> [u8; 32] {
    hash_value(HashDomain::Genesis, &index).0
}

/// Each validator loads its own copy of the public keys, as each of the peer's does.
fn create_config(
    cluster: &Cluster,
    member_index: MemberIndex,
    (node_signer, bls_signer): (Arc<dyn Ed25519Signer>, Arc<dyn BlsSigner>),
) -> ConsensusConfig {
    let committee = Committee::for_validators(NativeCrypto::new_shared(), &cluster.genesis);
    ConsensusConfig {
        is_first_start: false,
        restart_survivor_count: None,
        topology: Topology::new(Arc::new(committee.expect("the generated members are valid"))),
        member_index,
        node_signer,
        bls_signer,
        committed: cluster.anchor.clone(),
        has_complete_vote_log: true,
        idle_block_interval_us: 200 * MILLISECOND_US,
        min_block_interval_us: 25 * MILLISECOND_US,
        min_view_timeout_us: VIEW_TIMEOUT_US,
        random_seed: derive_seed(!usize::from(member_index.0)),
    }
}

fn create_genesis(validators: Vec<Member>) -> GenesisHeader {
    GenesisHeader {
        protocol_version: GENESIS_FORMAT_VERSION,
        chain_name: "consensus-peers".to_owned(),
        state_root: Digest::ZERO,
        matchers: MatcherSet { epoch: Epoch(0), members: Vec::new() },
        validators,
        governance: GovernanceKeys { keys: Vec::new(), threshold: 0 },
        parameters: ChainParameters::default(),
        timestamp: Timestamp(0),
    }
}

impl Cluster {
    fn get_now(&self) -> MonotonicTime {
        MonotonicTime(self.started_at.elapsed().as_micros() as u64)
    }

    fn get_header(&self, block: Option<BlockReference>) -> BlockHeader {
        let headers = self.headers.lock().expect("a panic aborts the process");
        block.map_or(&self.anchor, |block| &headers[&block.digest]).clone()
    }

    async fn build_block(&self, header: BlockHeader) -> Input {
        self.progress.wait_for_height_limit(header.height.0).await;
        let block = Block::new(header.clone(), Vec::new());
        self.headers.lock().expect("a panic aborts the process").insert(block.get_digest(), header);
        Input::BlockBuilt(block)
    }
}

struct Driver {
    member: MemberIndex,
    committee: Arc<Committee>,
    cluster: Arc<Cluster>,
    completions: UnboundedSender<Input>,
    vote_log: Arc<File>,
    record_count: u64,
}

impl Driver {
    async fn run_consensus(
        mut self,
        config: ConsensusConfig,
        mut inbox: Inbox,
        mut completions: UnboundedReceiver<Input>,
    ) {
        let decode_frame = |(sender, frame): (usize, bytes::Bytes)| Input::MessageReceived {
            sender: MemberIndex(sender as u16),
            message: decode_value(&frame).expect("every validator is correct"),
        };
        let mut consensus = Consensus::new(config, Vec::new(), self.cluster.get_now());
        let mut outputs = Vec::new();
        loop {
            let wait_us = consensus.get_deadline().get_us_since(self.cluster.get_now());
            let mut input = tokio::select! {
                biased;
                input = completions.recv() => input,
                frame = inbox.recv() => frame.map(decode_frame),
                () = std::future::ready(()), if wait_us == 0 => None,
                () = tokio::time::sleep(Duration::from_micros(wait_us)) => None,
            };
            let now = self.cluster.get_now();
            while let Some(next) = input {
                consensus.handle_input(now, next, &mut outputs);
                input = inbox.try_recv().ok().map(decode_frame);
            }
            if outputs.is_empty() && consensus.get_deadline() <= now {
                consensus.poll(now, &mut outputs);
            }
            let mut records = Vec::new();
            outputs.drain(..).for_each(|output| self.apply_output(output, &mut records));
            self.sync_records(records);
        }
    }

    /// Appends the encoding of a vote record to `records`.
    fn apply_output(&mut self, output: Output, records: &mut Vec<u8>) {
        let cluster = self.cluster.clone();
        match output {
            Output::Send { recipients, message } => {
                let recipients = recipients.iter().map(|member| member.0.into());
                let frame = encode_value(&message).into();
                cluster.transport.send_frame(self.member.0.into(), recipients, frame);
            }
            Output::Persist(record) => {
                self.record_count += 1;
                records.extend(encode_value(&record));
            }
            Output::BuildBlock { view, parent, consensus_data, .. } => {
                let parent = cluster.get_header(parent);
                let header = BlockHeader {
                    view,
                    consensus_data,
                    proposer: self.member,
                    height: parent.height.next(),
                    parent_digest: parent.compute_digest(),
                    parent_view: parent.view,
                    ..parent
                };
                self.spawn_job(async move { cluster.build_block(header).await });
            }
            Output::BlockReceived(_) => {}
            Output::VerifyBlock(block) => {
                let block = block.get_reference();
                _ = self.completions.send(Input::BlockVerified { block, is_valid: true });
            }
            // The core drops a finalization while another's check is in progress, and no later
            // block would replace the one at the height limit.
            Output::VerifyCertificate { certificate, .. } => {
                let is_valid = self.committee.verify_vote_certificate(&certificate).is_ok();
                _ = self.completions.send(Input::CertificateVerified { certificate, is_valid });
            }
            Output::Finalized(certificate) => {
                let Vote::Finalize(block) = certificate.vote else { return };
                cluster.progress.record_finalization(block.height.0);
                let header = cluster.get_header(Some(block));
                let proof = FinalityProof { descendants: Vec::new(), certificate };
                _ = self.completions.send(Input::BlockCommitted { header, proof });
            }
        }
    }

    fn sync_records(&self, records: Vec<u8>) {
        if records.is_empty() {
            return;
        }
        (&*self.vote_log).write_all(&records).expect("the vote log accepts writes");
        let (vote_log, completions) = (self.vote_log.clone(), self.completions.clone());
        let record_count = self.record_count;
        tokio::task::spawn_blocking(move || {
            vote_log.sync_data().expect("the vote log syncs");
            _ = completions.send(Input::RecordsSynced { record_count });
        });
    }

    fn spawn_job(&self, job: impl Future<Output = Input> + Send + 'static) {
        let completions = self.completions.clone();
        tokio::spawn(async move { _ = completions.send(job.await) });
    }
}
