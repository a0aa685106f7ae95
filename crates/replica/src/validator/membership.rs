//! Decides in which validator epoch this node votes, and reports its readiness for the next one.

use std::{collections::BTreeMap, sync::Arc};

use bexley_crypto::{Committee, verify_new_validators};
use bexley_types::{
    Epoch, MILLISECOND_US, MonotonicTime, NodeKey, ReadinessReport, Tier, Transaction,
    ValidatorSchedule,
};
use rand::Rng;

use crate::{
    ChainMessage, EpochKey, JobPriority, Output, PeerMessage, Record, VotingObstacle,
    chain::Holders,
    completion::ValidatorCompletion,
    context::Context,
    settlement::{SettlementApplication, SettlementChain},
    vote_log_proof::{LogProof, VoteLogProof},
};

/// The operator may create a key after governance has scheduled the set.
const KEY_RETRY_INTERVAL_US: u64 = 200 * MILLISECOND_US;
const MAX_REMOVED_HOLDER_COUNT: usize = 8;
const DURABILITY_POLL_US: u64 = 2 * MILLISECOND_US;
const MIN_REPORT_INTERVAL_US: u64 = 500 * MILLISECOND_US;
/// Spreads the reports of a large set over several blocks.
const REPORT_INTERVAL_US_PER_MEMBER: u64 = 4 * MILLISECOND_US;

/// This node's progress toward its report for one schedule.
struct Candidacy {
    governance_nonce: u64,
    /// `None` while a job checks the proofs of possession.
    is_set_valid: Option<bool>,
    next_report_at: MonotonicTime,
}

/// The `vote_log_nonce` that this process reports for every schedule of `epoch`.
struct ProcessNonce {
    epoch: Epoch,
    nonce: u64,
    /// The vote log's length after its record.
    record_count: u64,
}

#[derive(Default)]
pub(super) struct Membership {
    /// The other members of this node's grid row.
    row: Vec<NodeKey>,
    /// The members to which this node relays a receipt batch.
    batch_group: Vec<NodeKey>,
    /// Each `vote_log_nonce` in the vote log, with its epoch.
    logged_nonces: BTreeMap<u64, Epoch>,
    process_nonce: Option<ProcessNonce>,
    candidacy: Option<Candidacy>,
    next_key_retry_at: MonotonicTime,
    /// Why this member has not joined the consensus of the newest epoch.
    pub joining_obstacle: Option<VotingObstacle>,
    /// The last epoch at whose start this process requested a sync of the blocks.
    synced_epoch: Epoch,
    pub vote_log_proof: VoteLogProof,
}

/// A validator keeps its key until governance replaces it, so the key may be of any earlier epoch.
fn load_key(context: &Context<'_>, committee: &Committee) -> Option<EpochKey> {
    let index = committee.find_member(&context.environment.node_key)?;
    let expected = committee.get_members()[usize::from(index.0)].bls_key;
    (0..=committee.get_epoch().0)
        .rev()
        .filter_map(|epoch| context.environment.keys.load_epoch_key(Epoch(epoch)))
        .find(|key| key.signer.get_public_key() == expected)
}

impl Membership {
    pub fn new(logged_nonces: BTreeMap<u64, Epoch>, proof: Option<LogProof>) -> Self {
        Self { logged_nonces, vote_log_proof: VoteLogProof::new(proof), ..Self::default() }
    }

    pub fn get_batch_group(&self) -> &[NodeKey] {
        &self.batch_group
    }

    pub fn reappend_records(&mut self, context: &mut Context<'_>, committed_epoch: Epoch) {
        self.vote_log_proof.append_record(context);
        self.logged_nonces.retain(|_, epoch| *epoch >= committed_epoch);
        for (&nonce, &epoch) in &self.logged_nonces {
            context.append_record(&Record::VoteLogNonce { epoch, nonce });
        }
    }

    /// Votes in the newest epoch, once the ledger has reached the block from which it starts.
    pub fn update_voting(
        &mut self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        ledger: &SettlementApplication,
    ) {
        let (committee, node_key) = (ledger.get_validators(), context.environment.node_key);
        let epoch = committee.get_epoch();
        match chain.get_voting_committee() {
            Some(voting) if voting.get_epoch() == epoch => return,
            Some(_) => self.leave_epoch(context, chain),
            None => {}
        }
        let member = committee.find_member(&node_key);
        self.joining_obstacle = member.map(|_| VotingObstacle::CatchingUp);
        let Some(member) = member else { return };
        let view = ledger.get_view();
        if !ledger.get_tracker().is_current(view.finalized_block.get_header())
            || !chain.can_vote_in(epoch)
        {
            return;
        }
        let Some(mut key) = self.retry_loading_key(context, committee) else {
            self.joining_obstacle = Some(VotingObstacle::MissingKey);
            return;
        };
        if !self.sync_previous_epoch(context, chain, epoch) {
            return;
        }
        let is_log_older = self.vote_log_proof.verify_newest_epoch(ledger);
        self.vote_log_proof.start_query(context, &key);
        let reported = view.finalized.get_validators().find_vote_log_nonce(epoch, &node_key);
        key.has_complete_vote_log |=
            is_log_older || reported.is_some_and(|it| self.logged_nonces.contains_key(&it));
        let is_first_start = self.process_nonce.take_if(|it| Some(it.nonce) == reported).is_some();
        let topology = ledger.create_topology(committee).expect("the ledger has reached the epoch");
        let row = topology.grid.get_row(member);
        self.row = row.iter().map(|peer| committee.get_node_key(*peer)).collect();
        let group = topology.list_batch_groups().into_iter().find(|it| it.contains(&member));
        self.batch_group = group.iter().flatten().map(|it| committee.get_node_key(*it)).collect();
        self.joining_obstacle = None;
        chain.start_voting(context, ledger, &topology, key, is_first_start);
    }

    /// The previous validators may soon be gone, with their copies of their last block. Returns
    /// whether that block is durable, or `epoch` has already finalized another.
    fn sync_previous_epoch(
        &mut self,
        context: &mut Context<'_>,
        chain: &SettlementChain,
        epoch: Epoch,
    ) -> bool {
        if std::mem::replace(&mut self.synced_epoch, epoch) != epoch {
            context.outputs.push(Output::SyncBlocks);
        }
        let is_durable = chain.get_committed().get_header().epoch == epoch
            || context.environment.store.get_durable_end(Tier::Settlement) > chain.get_height();
        if !is_durable {
            context.schedule_poll(context.now.add_us(DURABILITY_POLL_US));
        }
        is_durable
    }

    /// In a mesh, other members may still wait for a finalize vote that this node will not send.
    fn leave_epoch(&mut self, context: &mut Context<'_>, chain: &mut SettlementChain) {
        let (row, voting) = (std::mem::take(&mut self.row), chain.get_voting_committee());
        let is_mesh = voting.is_some_and(|committee| committee.get_members().len() == row.len());
        if let Some(block) = chain.get_tip().filter(|_| is_mesh).cloned() {
            let (payloads, sent_at) = (Vec::new(), context.wall_time);
            let announcement = ChainMessage::Announcement { block, payloads, sent_at };
            context.send_message(row, &PeerMessage::Settlement(announcement));
        }
        self.batch_group.clear();
        chain.stop_voting();
    }

    fn retry_loading_key(
        &mut self,
        context: &mut Context<'_>,
        committee: &Committee,
    ) -> Option<EpochKey> {
        let key = context.is_due(self.next_key_retry_at).then(|| load_key(context, committee))?;
        if key.is_none() {
            context.take_interval(&mut self.next_key_retry_at, KEY_RETRY_INTERVAL_US);
        }
        key
    }

    /// Returns this node's report for the scheduled set, at intervals until the ledger has one.
    pub fn poll_report(
        &mut self,
        context: &mut Context<'_>,
        chain: &mut SettlementChain,
        ledger: &SettlementApplication,
    ) -> Option<Transaction> {
        chain.set_holders(self.list_holders(context, ledger));
        let (schedule, committee) = ledger.get_tracker().get_schedule()?;
        let (node_key, epoch) = (context.environment.node_key, committee.get_epoch());
        let governance_nonce = schedule.governance_nonce;
        committee.find_member(&node_key)?;
        if self.candidacy.as_ref().is_none_or(|it| it.governance_nonce != governance_nonce) {
            let key = chain.is_ready().then(|| self.retry_loading_key(context, committee))??;
            self.vote_log_proof.start_query(context, &key);
            self.start_candidacy(context, ledger, schedule, committee);
        }
        let (candidacy, own) = self.candidacy.as_mut().zip(self.process_nonce.as_ref())?;
        let registry = ledger.get_view().finalized.get_validators();
        if candidacy.is_set_valid != Some(true)
            || context.environment.synced_record_count < own.record_count
            || registry.find_vote_log_nonce(epoch, &node_key).is_some()
            || !(chain.is_ready() && chain.is_history_retained(context))
            || !context
                .take_interval(&mut candidacy.next_report_at, compute_report_interval_us(committee))
        {
            return None;
        }
        let governance_nonce = registry.get_report_nonce()?;
        let report = ReadinessReport { node_key, governance_nonce, vote_log_nonce: own.nonce };
        let message = report.create_signing_message(&context.environment.chain_id);
        let signature = context.environment.node_signer.sign_message(&message);
        Some(Transaction::Readiness { report, signature })
    }

    /// A change can complete without a joining member, so members retain blocks too. They ask only their
    /// row and some of those that leave, because all of them search at once.
    fn list_holders(&self, context: &Context<'_>, ledger: &SettlementApplication) -> Holders {
        let (current, node_key) = (ledger.get_validators(), &context.environment.node_key);
        let schedule = ledger.get_tracker().get_schedule();
        if current.find_member(node_key).is_some() {
            let removed = schedule.iter().flat_map(|(schedule, _)| &schedule.change.removed);
            let peers = self.row.iter().chain(removed.take(MAX_REMOVED_HOLDER_COUNT));
            Holders::Members(peers.copied().collect())
        } else if schedule.is_some_and(|(_, next)| next.find_member(node_key).is_some()) {
            Holders::Predecessors(current.iter_node_keys().collect())
        } else {
            Holders::None
        }
    }

    /// Opens the links of the next epoch, logs a nonce for it, and starts to check its new keys.
    fn start_candidacy(
        &mut self,
        context: &mut Context<'_>,
        ledger: &SettlementApplication,
        schedule: &Arc<ValidatorSchedule>,
        committee: &Arc<Committee>,
    ) {
        let index = committee.find_member(&context.environment.node_key).expect("it is a member");
        let (current, topology) = (ledger.get_validators(), ledger.create_topology(committee));
        for neighbor in topology.iter().flat_map(|it| it.grid.list_neighbors(index)) {
            let member = &committee.get_members()[usize::from(neighbor.0)];
            let known = current.find_member(&member.node_key);
            let member = known.map_or(member, |it| &current.get_members()[usize::from(it.0)]);
            context.register_peer(member.node_key, &member.peer_address, true);
        }
        let epoch = committee.get_epoch();
        if self.process_nonce.as_ref().is_none_or(|own| own.epoch != epoch) {
            let nonce = context.environment.rng.random();
            self.logged_nonces.insert(nonce, epoch);
            context.append_record(&Record::VoteLogNonce { epoch, nonce });
            context.outputs.push(Output::SyncVoteLog);
            let record_count = context.environment.appended_record_count;
            self.process_nonce = Some(ProcessNonce { epoch, nonce, record_count });
        }
        let (current, schedule) = (current.clone(), schedule.clone());
        let governance_nonce = schedule.governance_nonce;
        context.run_job(JobPriority::Background, move |_| {
            let result = verify_new_validators(
                &**current.get_crypto(),
                current.get_chain_id(),
                &schedule.change,
            )
            .inspect_err(|error| tracing::error!(%error, "the scheduled validators are invalid"));
            ValidatorCompletion::ScheduleVerified { governance_nonce, is_valid: result.is_ok() }
        });
        let spread_us = REPORT_INTERVAL_US_PER_MEMBER * committee.get_members().len() as u64;
        let next_report_at = context.now.add_us(context.add_jitter(spread_us));
        self.candidacy = Some(Candidacy { governance_nonce, is_set_valid: None, next_report_at });
    }

    pub fn finish_schedule_check(&mut self, governance_nonce: u64, is_valid: bool) {
        if let Some(it) =
            self.candidacy.as_mut().filter(|it| it.governance_nonce == governance_nonce)
        {
            it.is_set_valid = Some(is_valid);
        }
    }
}

fn compute_report_interval_us(committee: &Committee) -> u64 {
    MIN_REPORT_INTERVAL_US.max(REPORT_INTERVAL_US_PER_MEMBER * committee.get_members().len() as u64)
}
