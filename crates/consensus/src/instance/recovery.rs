//! The query with which every start learns where it may sign. `VotingRules` decides; this module
//! gathers the signed answers and the evidence of an old log.
//!
//! The first attempt asks the node's row directly and the other rows through its column. Retries
//! add the columns of row members that act as proxies, and only late ones dial other members.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{Digest, MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, View, Vote};

use super::Consensus;
use crate::{
    MemberState, Message, QueryRoute, RecoveryResponse, SignedVote, VoteRecord, VoteSignature,
    create_vote_message, hash_nonces,
};

/// A node that lags by more views catches up before it votes, so it is not chosen to lead either.
const MAX_COMMIT_LAG: u64 = 16;
const PROXIES_PER_ATTEMPT: usize = 2;
const GRID_ATTEMPT_COUNT: usize = 20;
const DIALS_PER_LATE_ATTEMPT: usize = 8;
const MAX_QUEUED_RESPONSES_PER_NEIGHBOR: usize = 64;
/// If views advance but no voting quorum answers, the node resumes after this many view durations.
const MAX_WAIT_VIEW_DURATIONS: u64 = 10;

pub(super) struct Recovery {
    pub nonce: Digest,
    answers: BTreeMap<MemberIndex, MemberState>,
    /// Responses to `nonce` that await verification, with their senders.
    responses: VecDeque<(MemberIndex, RecoveryResponse)>,
    /// The members that were asked again since the last attempt, because they just appeared.
    requeried_members: BTreeSet<MemberIndex>,
    attempt_count: usize,
    retry_at: MonotonicTime,
    /// When `quorum - 1` members had answered.
    answered_at: Option<MonotonicTime>,
    /// When the rules are next applied to the answers.
    review_at: MonotonicTime,
}

impl Recovery {
    pub fn new(seed: &[u8; 32], now: MonotonicTime) -> Self {
        Self {
            nonce: Digest(blake3::derive_key("bexley recovery nonce", seed)),
            answers: BTreeMap::new(),
            responses: VecDeque::new(),
            requeried_members: BTreeSet::new(),
            attempt_count: 0,
            retry_at: now,
            answered_at: None,
            review_at: MonotonicTime::MAX,
        }
    }

    /// Applies the rules at the next poll, because a certificate may confirm an answer.
    pub fn request_review(&mut self) {
        self.review_at = MonotonicTime(0);
    }

    fn needs_answer(&self, member: MemberIndex) -> bool {
        self.answers.get(&member).is_none_or(|answer| !answer.is_voting)
    }
}

impl Consensus {
    pub(super) fn get_recovery_deadline(&self) -> MonotonicTime {
        match self.is_voting() {
            true => MonotonicTime::MAX,
            false if !self.recovery.responses.is_empty() => MonotonicTime(0),
            false if self.is_catching_up() || self.is_checking_own_signature() => {
                MonotonicTime::MAX
            }
            false => self.recovery.retry_at.min(self.recovery.review_at),
        }
    }

    /// A millisecond per member, which keeps a simultaneous start of 1,000 within a few cores.
    pub(super) fn get_query_interval_us(&self) -> u64 {
        self.get_member_count().max(20) as u64 * MILLISECOND_US
    }

    fn is_catching_up(&self) -> bool {
        self.chain.get_commit_lag() > MAX_COMMIT_LAG
    }

    pub(super) fn poll_recovery(&mut self) {
        if self.is_catching_up() || self.is_checking_own_signature() {
            return;
        }
        // A queued certificate may prove that the log is old.
        let has_evidence_queued = self.certificate_queue.get_deadline() == MonotonicTime(0);
        if !self.is_voting() && self.now >= self.recovery.review_at && !has_evidence_queued {
            self.review_answers();
        }
        if !self.is_voting() && self.now >= self.recovery.retry_at {
            let attempt = self.recovery.attempt_count;
            let interval_us = self.get_query_interval_us() * (1 + attempt as u64 / 8).min(4);
            self.recovery.retry_at = self.now.add_us(interval_us);
            self.recovery.attempt_count += 1;
            self.recovery.requeried_members.clear();
            if !self.rules.has_floor() {
                self.send_queries(attempt);
            }
        }
    }

    fn send_query(&mut self, recipients: impl IntoIterator<Item = MemberIndex>, route: QueryRoute) {
        self.send_message(recipients, Message::RecoveryQuery { route, nonce: self.recovery.nonce });
    }

    fn send_queries(&mut self, attempt: usize) {
        let own_index = self.config.member_index;
        let mut row = self.list_own_row();
        row.rotate_left(self.grid.get_column_index(own_index));
        let mut direct: Vec<_> =
            row.iter().copied().filter(|member| self.recovery.needs_answer(*member)).collect();
        if attempt >= GRID_ATTEMPT_COUNT {
            direct.extend(self.select_members_to_dial(attempt));
        }
        self.send_query(direct, QueryRoute::Direct);
        self.send_query(self.grid.list_column(own_index), QueryRoute::ToRelay);
        if attempt > 0 && !self.grid.is_mesh() {
            row.retain(|member| {
                self.recovery.answers.contains_key(member) && self.peers.is_reachable(*member)
            });
            let proxies = row.iter().copied().cycle().skip((attempt - 1) * PROXIES_PER_ATTEMPT);
            self.send_query(proxies.take(PROXIES_PER_ATTEMPT.min(row.len())), QueryRoute::ToProxy);
        }
    }

    /// While views stall, a member that answered is not dialed: it is not expected to vote yet.
    fn select_members_to_dial(&self, attempt: usize) -> impl Iterator<Item = MemberIndex> {
        let start = usize::from(self.config.member_index.0) + attempt * DIALS_PER_LATE_ATTEMPT;
        (start..start + DIALS_PER_LATE_ATTEMPT)
            .map(|index| MemberIndex((index % self.get_member_count()) as u16))
            .filter(|member| !self.is_in_own_row(*member) && self.recovery.needs_answer(*member))
            .filter(|member| {
                !self.view_state.has_timed_out || !self.recovery.answers.contains_key(member)
            })
    }

    /// Asks a row member that has just connected or started, without waiting for the retry.
    pub(super) fn query_new_peer(&mut self, member: MemberIndex) {
        if !self.rules.has_floor()
            && self.is_in_own_row(member)
            && !self.recovery.answers.contains_key(&member)
            && self.recovery.requeried_members.insert(member)
        {
            self.send_query([member], QueryRoute::Direct);
        }
    }

    /// `response` covers this node's nonce.
    pub(super) fn queue_response(&mut self, sender: MemberIndex, response: RecoveryResponse) {
        for certificate in &response.certificates {
            self.queue_certificate(sender, certificate);
        }
        if let Some(signed) = response.recipient_vote {
            self.check_shown_vote(sender, &signed);
        }
        let limit = if self.is_neighbor(sender) { MAX_QUEUED_RESPONSES_PER_NEIGHBOR } else { 1 };
        let responses = &mut self.recovery.responses;
        let queued_count = responses.iter().filter(|(member, _)| *member == sender).count();
        if !self.rules.has_floor() && queued_count < limit {
            responses.push_back((sender, response));
        }
    }

    /// Batch-verifies the new answers of one response. Returns whether there was one.
    pub(super) fn verify_recovery_responses(&mut self) -> bool {
        let Some((sender, response)) = self.recovery.responses.pop_front() else { return false };
        let RecoveryResponse { nonces, mut answers, .. } = response;
        answers.retain(|answer| {
            let known = self.recovery.answers.get(&answer.member);
            self.is_peer(answer.member)
                && known.is_none_or(|known| answer.is_voting && !known.is_voting)
        });
        let (committee, batch_digest) = (&self.config.committee, hash_nonces(&nonces));
        let checks = answers.iter().filter_map(|answer| {
            let message = answer.create_signing_message(committee, &batch_digest);
            self.create_node_key_check(answer.member, message, answer.signature)
        });
        let invalid = committee.get_crypto().find_invalid_ed25519(&checks.collect::<Vec<_>>());
        for (_, answer) in answers.iter().enumerate().filter(|(index, _)| !invalid.contains(index))
        {
            let (certified_view, is_voting) = (answer.certified_view, answer.is_voting);
            self.recovery.answers.insert(answer.member, MemberState { certified_view, is_voting });
            self.synchronizer.record_peer_view(sender, View(certified_view.0.saturating_add(1)));
            self.recovery.request_review();
        }
        true
    }

    fn review_answers(&mut self) {
        let answers: Vec<_> = self.recovery.answers.values().copied().collect();
        if answers.len() + 1 >= self.config.committee.get_quorum_size() {
            self.recovery.answered_at.get_or_insert(self.now);
        }
        let stalled_at = self.compute_stall_time();
        let is_stalled = self.now >= stalled_at;
        self.recovery.review_at = if is_stalled { MonotonicTime::MAX } else { stalled_at };
        let previous_floor = self.rules.get_binding_floor();
        // The proof of an uncommitted block may show that the log is old. Each commit requests
        // another review.
        self.rules.apply_answers(&answers, is_stalled && self.chain.get_commit_lag() == 0);
        self.persist_new_floor(previous_floor);
        if self.is_voting() {
            self.enter_view();
        }
    }

    /// Returns when the node stops waiting for the others to make progress without it.
    fn compute_stall_time(&self) -> MonotonicTime {
        let Some(answered_at) = self.recovery.answered_at else { return MonotonicTime::MAX };
        // In a new epoch nobody votes until a quorum has resumed, so there is nothing to wait for.
        let answers = self.recovery.answers.values();
        let uncertified_count = answers.filter(|answer| answer.certified_view == View(0)).count();
        if self.get_view() == View(1)
            && uncertified_count + 1 >= self.config.committee.get_quorum_size()
        {
            return answered_at;
        }
        // Two view durations let the others nullify a view without this node.
        let view_duration_us =
            self.get_block_interval_us().saturating_add(self.timeouts.get_stall_timeout_us());
        let stalled_at = answered_at.max(self.view_state.entered_at).add_us(2 * view_duration_us);
        match self.rules.has_floor() {
            true => stalled_at,
            false => stalled_at.min(answered_at.add_us(MAX_WAIT_VIEW_DURATIONS * view_duration_us)),
        }
    }

    fn persist_new_floor(&mut self, previous_floor: View) {
        if self.rules.get_binding_floor() > previous_floor {
            self.persist_record(VoteRecord::Floor(self.rules.get_binding_floor()));
        }
    }

    /// A vote is verified at most once: it is then recorded as missing, or `sender` is banned.
    fn check_shown_vote(&mut self, sender: MemberIndex, signed: &SignedVote) {
        if !self.rules.is_vote_missing((&signed.vote).into(), signed.vote.get_view()) {
            return;
        }
        let (committee, own_index) = (&self.config.committee, self.config.member_index);
        let message = create_vote_message(committee, &signed.vote);
        let is_valid = match &signed.signature {
            VoteSignature::Ed25519(signature) => {
                self.verify_node_signature(own_index, message, *signature)
            }
            VoteSignature::Bls(share) => {
                let mut signers = SignerBitmap::new(self.get_member_count());
                signers.insert(own_index);
                committee.get_bls_keys().verify_share(&signers, &message, share)
            }
        };
        match is_valid {
            true => self.check_own_signature(&signed.vote),
            false => self.peers.ban_member(sender),
        }
    }

    /// Handles a verified signature of this node on `vote`.
    pub(super) fn check_own_signature(&mut self, vote: &Vote) {
        if !self.rules.is_vote_missing(vote.into(), vote.get_view()) {
            return;
        }
        let (had_floor, previous_floor) = (self.rules.has_floor(), self.rules.get_binding_floor());
        self.rules.record_missing_vote(vote.get_view());
        self.persist_record(VoteRecord::MissingVote(vote.get_view()));
        self.persist_new_floor(previous_floor);
        if had_floor && !self.rules.has_floor() {
            let seed = blake3::keyed_hash(&self.config.random_seed, &self.recovery.nonce.0);
            self.recovery = Recovery::new(seed.as_bytes(), self.now);
        }
    }
}
