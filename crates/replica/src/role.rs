//! What the two roles share: dispatching inputs, the poll deadline and vote log compaction.

use bexley_crypto::Committee;
use bexley_types::{
    MonotonicTime, NodeKey, RulesVersion, SECOND_US, SignedRequest,
    client_protocol::{CallError, MAX_PREDECESSOR_COUNT, NodeStatus, Query, Response},
};

use crate::{
    Caller, Input, Now, Output, PeerMessage, Readiness, Record, Replica, ReplicaConfig,
    ReplicaSetup, Role,
    addresses::AddressGossip,
    completion::Completion,
    context::{AddressSource, Context, Environment},
    frame_decoder::FrameDecoder,
    matcher::Matcher,
    record::decode_record,
    region_monitor::RegionMonitor,
    settlement::{SettlementApplication, SettlementChain},
    validator::Validator,
    vote_log_proof::LogProof,
};

/// Bounds the vote log to a few seconds of payloads.
const COMPACTION_INTERVAL_US: u64 = 4 * SECOND_US;
/// The limit on client queries that wait for a disk read.
const MAX_QUERY_JOB_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the genesis snapshot is missing or damaged")]
    GenesisSnapshot,
    #[error("the genesis header's validators or matchers are invalid: {0}")]
    Committee(#[from] bexley_crypto::CommitteeError),
    #[error("the vote log holds a record of another format: {0}")]
    VoteRecord(#[from] bexley_types::DecodeError),
}

pub(crate) trait RoleLogic {
    /// While the role replays its stored blocks, it gets no message and its vote log is not compacted.
    fn is_starting(&self) -> bool {
        false
    }

    fn handle_message(&mut self, context: &mut Context<'_>, sender: NodeKey, message: PeerMessage);

    fn handle_link_change(&mut self, context: &mut Context<'_>, peer: &NodeKey, is_connected: bool);

    fn handle_vote_log_sync(&mut self, context: &mut Context<'_>);

    fn handle_low_disk_space(&mut self, _context: &mut Context<'_>) {}

    /// `completion` is of a job that this role started.
    fn handle_completion(&mut self, context: &mut Context<'_>, completion: Completion);

    /// Takes a trader's request. `caller` gets one response, now or later.
    fn submit_request(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        signed: SignedRequest,
        predecessor_ids: Vec<u64>,
    );

    /// Returns `Ok(None)` if the response follows later.
    fn answer_query(
        &mut self,
        context: &mut Context<'_>,
        caller: Caller,
        query: Query,
    ) -> Result<Option<Response>, CallError>;

    fn poll(&mut self, context: &mut Context<'_>);

    /// Appends every record that must survive the deletion of the older ones.
    fn reappend_records(&mut self, context: &mut Context<'_>);

    fn is_pruning_blocked(&self) -> bool;

    fn get_ledger(&self) -> &SettlementApplication;

    fn get_status(&self) -> NodeStatus;

    fn get_readiness(&self) -> Readiness;
}

/// Returns the status of a node without an order log.
pub(crate) fn create_status(settlement: &SettlementChain) -> NodeStatus {
    let content = settlement.get_committed().get_header().as_settlement();
    let content = content.expect("the settlement chain commits settlement blocks");
    NodeStatus {
        is_ready: settlement.is_ready(),
        matcher_epoch: content.matcher_epoch,
        book_generation: content.book_generation,
        settlement: settlement.get_status(),
        order_log: None,
        log_position: None,
        accepts_requests: false,
        unresolved_receipt_count: 0,
    }
}

/// Loads the stored state, which can take seconds. A validator also replays its stored blocks, which
/// a matcher does in its first polls.
pub fn create_replica(
    mut setup: ReplicaSetup,
    now: Now,
    outputs: &mut Vec<Output>,
) -> Result<Box<dyn Replica>, StartError> {
    let (mut settlement_records, mut order_log_records) = (Vec::new(), Vec::new());
    let (mut certificates, mut proof) = (Vec::new(), None);
    let mut nonces = std::collections::BTreeMap::new();
    let mut address_records = Vec::new();
    for bytes in std::mem::take(&mut setup.vote_records) {
        match decode_record(&bytes)? {
            Record::Settlement(record) => settlement_records.push(record),
            Record::LogPrecedesEnd(epoch) => proof = Some(LogProof { epoch, timestamp: None }),
            Record::LogPrecedesBlock { epoch, timestamp } => {
                proof = Some(LogProof { epoch, timestamp: Some(timestamp) });
            }
            Record::VoteLogNonce { epoch, nonce } => _ = nonces.insert(nonce, epoch),
            Record::Address(signed) => address_records.push(signed),
            Record::OrderLog(record) => order_log_records.push(record),
            Record::BatchCertificate { header_digest, certificate } => {
                certificates.push((header_digest, certificate));
            }
        }
    }
    let mut environment = Environment::new(setup, now);
    // The ledger checks a later set when it is scheduled, and relies on this check for the first.
    let Environment { crypto, chain_id, genesis, .. } = &environment;
    Committee::for_matchers(crypto.clone(), *chain_id, &genesis.matchers)?;
    let context = &mut Context::new(now, &mut environment, outputs);
    for follower in context.environment.config.followers.clone() {
        context.register_peer(follower.node_key, &follower.address, false);
    }
    let next_compaction_at = context.now.add_us(context.add_jitter(COMPACTION_INTERVAL_US));
    let role: Box<dyn RoleLogic> = match context.environment.config.role {
        Role::Validator => Box::new(Validator::load(context, settlement_records, nonces, proof)?),
        Role::Matcher => {
            // A validator's proof counts other epochs.
            let proof = proof.filter(|proof| proof.timestamp.is_none());
            Box::new(Matcher::load(context, order_log_records, certificates, proof)?)
        }
    };
    let ReplicaConfig { followers, settlement, order_log, .. } = context.environment.config.clone();
    for peer in [settlement.archives, order_log.archives, followers].concat() {
        context.set_address(peer.node_key, AddressSource::Configured, &peer.address);
    }
    Ok(Box::new(RoleReplica {
        addresses: AddressGossip::new(address_records),
        region_monitor: RegionMonitor::default(),
        environment,
        role,
        next_compaction_at,
        decoder: FrameDecoder::new(),
        query_job_count: 0,
    }))
}

struct RoleReplica {
    environment: Environment,
    role: Box<dyn RoleLogic>,
    addresses: AddressGossip,
    region_monitor: RegionMonitor,
    next_compaction_at: MonotonicTime,
    decoder: FrameDecoder,
    query_job_count: usize,
}

impl Replica for RoleReplica {
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>) {
        let context = &mut Context::new(now, &mut self.environment, outputs);
        context.schedule_poll(context.now);
        match input {
            Input::FrameReceived { .. } if self.role.is_starting() => {}
            Input::FrameReceived { sender, frame } => {
                match self.decoder.decode_frame(context, sender, frame) {
                    Some(PeerMessage::Addresses(records)) => {
                        self.addresses.handle_records(context, sender, records);
                    }
                    Some(PeerMessage::Ping { nonce }) => {
                        context.send_message([sender], &PeerMessage::Pong { nonce });
                    }
                    Some(message @ PeerMessage::Pong { nonce }) => {
                        self.region_monitor.handle_pong(context, sender, nonce);
                        self.role.handle_message(context, sender, message);
                    }
                    Some(message) => self.role.handle_message(context, sender, message),
                    None => {}
                }
            }
            Input::LinkChanged { peer, is_connected, source } => {
                if !is_connected {
                    context.rotate_address(peer);
                }
                context.environment.set_link_state(&peer, is_connected, source);
                self.addresses.handle_link_change(context, peer, is_connected);
                self.role.handle_link_change(context, &peer, is_connected);
            }
            Input::RequestReceived { caller, signed, predecessor_ids } => {
                if predecessor_ids.len() > MAX_PREDECESSOR_COUNT {
                    let reason = format!("predecessor_ids exceeds {MAX_PREDECESSOR_COUNT} items");
                    context.send_response(caller, Response::Error(CallError::Malformed { reason }));
                } else {
                    self.role.submit_request(context, caller, signed, predecessor_ids);
                }
            }
            Input::QueryReceived { caller, query } => {
                let needs_job = matches!(query, Query::GetBalanceProof { .. });
                let answer = match query {
                    Query::GetStatus => {
                        Ok(Some(Response::Status(Box::new(self.role.get_status()))))
                    }
                    Query::GetNewestRulesVersion => {
                        Ok(Some(Response::NewestRulesVersion(RulesVersion::NEWEST)))
                    }
                    Query::GetAddresses => {
                        Ok(Some(Response::Addresses(self.addresses.list_records())))
                    }
                    _ if needs_job && self.query_job_count >= MAX_QUERY_JOB_COUNT => {
                        Err(CallError::Overloaded)
                    }
                    query => self.role.answer_query(context, caller, query),
                };
                match answer.transpose() {
                    Some(answer) => {
                        context.send_response(caller, answer.unwrap_or_else(Response::Error));
                    }
                    None => self.query_job_count += usize::from(needs_job),
                }
            }
            Input::VoteLogSynced { record_count } => {
                context.environment.synced_record_count = record_count;
                context.environment.disk_latency.record_sync(context.now, record_count);
                self.role.handle_vote_log_sync(context);
            }
            Input::DiskSpaceLow => self.role.handle_low_disk_space(context),
            Input::JobCompleted(result) => match *result.0 {
                Completion::LedgerViewCreated(caller, response) => {
                    context.send_response(caller, response)
                }
                Completion::BalanceProofRead(caller, response) => {
                    self.query_job_count -= 1;
                    context.send_response(caller, response);
                }
                Completion::FrameDecoded(decoded) => {
                    self.decoder.finish_job(decoded);
                    while let Some((sender, message)) = self.decoder.take_message(context) {
                        self.role.handle_message(context, sender, message);
                    }
                }
                completion => self.role.handle_completion(context, completion),
            },
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.environment.deadline = MonotonicTime::MAX;
        let context = &mut Context::new(now, &mut self.environment, outputs);
        self.role.poll(context);
        if self.role.is_starting() {
            return;
        }
        let rules_version = self.role.get_ledger().get_view().finalized.get_rules_version();
        context.environment.store.record_rules_version(rules_version);
        self.addresses.poll(context, self.role.get_ledger());
        self.region_monitor.poll(context, self.role.get_ledger());
        if context.take_interval(&mut self.next_compaction_at, COMPACTION_INTERVAL_US) {
            let record_count = context.environment.appended_record_count;
            self.role.reappend_records(context);
            self.addresses.reappend_records(context);
            context.outputs.push(Output::CompactVoteLog { record_count });
            context.set_gauge("pruning_blocked", self.role.is_pruning_blocked().into());
            context.set_gauge("rules_version", rules_version.0.into());
            context.set_gauge("newest_rules_version", RulesVersion::NEWEST.0.into());
        }
    }

    fn get_deadline(&self) -> MonotonicTime {
        self.environment.deadline
    }

    fn get_status(&self) -> NodeStatus {
        self.role.get_status()
    }

    fn get_readiness(&self) -> Readiness {
        self.role.get_readiness()
    }
}
