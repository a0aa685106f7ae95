//! The query with which every start learns where it may sign. `VotingRules` decides; this module
//! gathers the signed answers and the evidence of an old log.
//!
//! The first attempt asks the node's row directly and the other rows through its column. Retries
//! add the columns of row members that act as proxies, and only late ones dial other members.

mod relay;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{
    Digest, MILLISECOND_US, MemberIndex, MonotonicTime, SignerBitmap, View, Vote,
    compute_fault_limit,
};

pub(crate) use self::relay::RecoveryRelay;
use crate::{
    MemberState, Message, QueryRoute, RecoveryResponse, SignedVote, VoteSignature,
    certificate_verifier::CertificateVerifier, context::Context, create_vote_message, hash_nonces,
    simplex::Simplex,
};

/// A node that lags by more views catches up before it votes, so it is not chosen to lead either.
const MAX_COMMIT_LAG: u64 = 16;
const PROXIES_PER_ATTEMPT: usize = 2;
const GRID_ATTEMPT_COUNT: usize = 20;
const DIALS_PER_LATE_ATTEMPT: usize = 8;
const MAX_QUEUED_RESPONSES_PER_NEIGHBOR: usize = 64;
/// If views advance but no voting quorum answers, the node resumes after this many view durations.
const MAX_WAIT_VIEW_DURATIONS: u64 = 10;

pub(crate) struct Recovery {
    nonce: Digest,
    answers: BTreeMap<MemberIndex, MemberState>,
    /// For a restart: the `certified_view` of each voting member that has nullified the next view.
    survivors: BTreeMap<MemberIndex, View>,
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
            survivors: BTreeMap::new(),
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

    pub fn get_deadline(
        &self,
        context: &Context,
        simplex: &Simplex,
        verifier: &CertificateVerifier,
    ) -> MonotonicTime {
        match simplex.get_rules().is_voting() {
            true => MonotonicTime::MAX,
            false if !self.responses.is_empty() => MonotonicTime(0),
            false if is_suspended(context, simplex, verifier) => MonotonicTime::MAX,
            false => self.retry_at.min(self.review_at),
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        simplex: &mut Simplex,
        verifier: &CertificateVerifier,
    ) {
        if simplex.get_rules().is_voting() || is_suspended(context, simplex, verifier) {
            return;
        }
        // A queued certificate may prove that the log is old.
        if context.now >= self.review_at && !verifier.has_queued_certificate() {
            self.review_answers(context, simplex);
        }
        if !simplex.get_rules().is_voting() && context.now >= self.retry_at {
            let attempt = self.attempt_count;
            let interval_us = get_query_interval_us(context) * (1 + attempt as u64 / 8).min(4);
            self.retry_at = context.now.add_us(interval_us);
            self.attempt_count += 1;
            self.requeried_members.clear();
            if needs_answers(context, simplex) {
                self.send_queries(context, simplex, attempt);
            }
        }
    }

    fn needs_answer(&self, context: &Context, member: MemberIndex) -> bool {
        is_restarting(context) || self.answers.get(&member).is_none_or(|answer| !answer.is_voting)
    }

    fn create_query(&self, route: QueryRoute) -> Message {
        Message::RecoveryQuery { route, nonce: self.nonce }
    }

    fn send_queries(&self, context: &mut Context, simplex: &Simplex, attempt: usize) {
        let own_index = context.get_own_index();
        let mut row = context.list_own_row();
        row.rotate_left(context.topology.grid.get_column_index(own_index));
        let mut direct: Vec<_> =
            row.iter().copied().filter(|member| self.needs_answer(context, *member)).collect();
        if attempt >= GRID_ATTEMPT_COUNT {
            direct.extend(self.select_members_to_dial(context, simplex, attempt));
        }
        context.send_message(direct, self.create_query(QueryRoute::Direct));
        let column = context.topology.grid.list_column(own_index);
        let has_other_rows = column.len() > 1;
        context.send_message(column, self.create_query(QueryRoute::ToRelay));
        if attempt > 0 && has_other_rows {
            row.retain(|member| {
                self.answers.contains_key(member) && context.peers.is_reachable(*member)
            });
            let proxies = row.iter().copied().cycle().skip((attempt - 1) * PROXIES_PER_ATTEMPT);
            let proxies = proxies.take(PROXIES_PER_ATTEMPT.min(row.len()));
            context.send_message(proxies, self.create_query(QueryRoute::ToProxy));
        }
    }

    /// While views stall, a member that answered is not dialed: it is not expected to vote yet.
    fn select_members_to_dial(
        &self,
        context: &Context,
        simplex: &Simplex,
        attempt: usize,
    ) -> impl Iterator<Item = MemberIndex> {
        let start = usize::from(context.get_own_index().0) + attempt * DIALS_PER_LATE_ATTEMPT;
        let has_timed_out = simplex.get_view_state().has_timed_out;
        (start..start + DIALS_PER_LATE_ATTEMPT)
            .map(|index| MemberIndex((index % context.get_member_count()) as u16))
            .filter(|member| !context.is_in_own_row(*member) && self.needs_answer(context, *member))
            .filter(move |member| !has_timed_out || !self.answers.contains_key(member))
    }

    /// Asks a row member that has just connected or started, without waiting for the retry.
    pub fn query_new_peer(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        member: MemberIndex,
    ) {
        if !simplex.get_rules().has_floor()
            && context.is_in_own_row(member)
            && !self.answers.contains_key(&member)
            && self.requeried_members.insert(member)
        {
            context.send_message([member], self.create_query(QueryRoute::Direct));
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        simplex: &mut Simplex,
        verifier: &mut CertificateVerifier,
        sender: MemberIndex,
        response: RecoveryResponse,
    ) {
        if !response.nonces.contains(&self.nonce) {
            return;
        }
        for certificate in &response.certificates {
            verifier.queue_certificate(context, simplex, sender, certificate);
        }
        // A vote is verified at most once: it is then recorded as missing, or `sender` is banned.
        if let Some(signed) = response.recipient_vote
            && simplex.is_vote_missing(&signed.vote)
        {
            match verify_own_vote(context, &signed) {
                true => self.check_own_signature(context, simplex, &signed.vote),
                false => context.peers.ban_member(sender),
            }
        }
        let limit = if context.is_neighbor(sender) { MAX_QUEUED_RESPONSES_PER_NEIGHBOR } else { 1 };
        let queued_count = self.responses.iter().filter(|(member, _)| *member == sender).count();
        if needs_answers(context, simplex) && queued_count < limit {
            self.responses.push_back((sender, response));
        }
    }

    /// Batch-verifies the new answers of one response. Returns whether there was one.
    pub fn verify_next_response(&mut self, context: &mut Context) -> bool {
        let Some((sender, response)) = self.responses.pop_front() else { return false };
        let RecoveryResponse { nonces, mut answers, .. } = response;
        answers.retain(|answer| {
            let known = self.answers.get(&answer.member);
            let is_new_survivor = is_restarting(context)
                && answer.is_voting
                && answer.has_nullified
                && self.survivors.get(&answer.member) < Some(&answer.certified_view);
            context.is_peer(answer.member)
                && (is_new_survivor
                    || known.is_none_or(|known| answer.is_voting && !known.is_voting))
        });
        let (committee, batch_digest) = (context.get_committee(), hash_nonces(&nonces));
        let checks = answers.iter().filter_map(|answer| {
            let message = answer.create_signing_message(committee, &batch_digest);
            context.create_node_key_check(answer.member, message, answer.signature)
        });
        let invalid = committee.get_crypto().find_invalid_ed25519(&checks.collect::<Vec<_>>());
        for (_, answer) in answers.iter().enumerate().filter(|(index, _)| !invalid.contains(index))
        {
            let (certified_view, is_voting) = (answer.certified_view, answer.is_voting);
            self.answers.insert(answer.member, MemberState { certified_view, is_voting });
            if is_voting && answer.has_nullified {
                self.survivors.insert(answer.member, certified_view);
            }
            context.peers.record_view_claim(sender, View(certified_view.0.saturating_add(1)));
            self.request_review();
        }
        true
    }

    fn review_answers(&mut self, context: &mut Context, simplex: &mut Simplex) {
        let answers: Vec<_> = self.answers.values().copied().collect();
        if answers.len() + 1 >= context.get_committee().get_quorum_size() {
            self.answered_at.get_or_insert(context.now);
        }
        let stalled_at = self.compute_stall_time(context, simplex);
        let is_stalled = context.now >= stalled_at;
        self.review_at = if is_stalled { MonotonicTime::MAX } else { stalled_at };
        // The proof of an uncommitted block may show that the log is old. Each commit requests
        // another review.
        let is_caught_up = simplex.get_chain().get_commit_lag() == 0;
        simplex.apply_answers(context, &answers, is_stalled && is_caught_up);
        if let Some(survivor_count) = context.config.restart_survivor_count
            && is_stalled
            && is_caught_up
            && !simplex.get_rules().is_voting()
        {
            let min_count = compute_fault_limit(context.get_member_count()) + 1;
            let certified_views: Vec<_> = self.survivors.values().copied().collect();
            simplex.apply_restart(context, &certified_views, survivor_count.max(min_count));
        }
    }

    /// Returns when the node stops waiting for the others to make progress without it.
    fn compute_stall_time(&self, context: &Context, simplex: &Simplex) -> MonotonicTime {
        let Some(answered_at) = self.answered_at else { return MonotonicTime::MAX };
        // In a new epoch nobody votes until a quorum has resumed, so there is nothing to wait for.
        let answers = self.answers.values();
        let uncertified_count = answers.filter(|answer| answer.certified_view == View(0)).count();
        if simplex.get_view() == View(1)
            && uncertified_count + 1 >= context.get_committee().get_quorum_size()
        {
            return answered_at;
        }
        // Two view durations let the others nullify a view without this node.
        let view_duration_us = simplex.get_timeouts().get_stall_duration_us();
        let entered_at = simplex.get_view_state().entered_at;
        let stalled_at = answered_at.max(entered_at).add_us(2 * view_duration_us);
        match simplex.get_rules().has_floor() {
            true => stalled_at,
            false => stalled_at.min(answered_at.add_us(MAX_WAIT_VIEW_DURATIONS * view_duration_us)),
        }
    }

    /// Handles a verified signature of this node on `vote`. If that voids the floor, the query
    /// starts again.
    pub fn check_own_signature(
        &mut self,
        context: &mut Context,
        simplex: &mut Simplex,
        vote: &Vote,
    ) {
        if !simplex.is_vote_missing(vote) {
            return;
        }
        let had_floor = simplex.get_rules().has_floor();
        simplex.record_missing_vote(context, vote.get_view());
        if had_floor && !simplex.get_rules().has_floor() {
            let seed = blake3::keyed_hash(&context.config.random_seed, &self.nonce.0);
            *self = Self::new(seed.as_bytes(), context.now);
        }
    }
}

fn is_restarting(context: &Context) -> bool {
    context.config.restart_survivor_count.is_some()
}

/// A restart may have to sign below a floor that the stalled views never reach.
fn needs_answers(context: &Context, simplex: &Simplex) -> bool {
    let rules = simplex.get_rules();
    !rules.has_floor() || (is_restarting(context) && !rules.is_voting())
}

/// A millisecond per member, which keeps a simultaneous start of 1,000 within a few cores.
fn get_query_interval_us(context: &Context) -> u64 {
    context.get_member_count().max(20) as u64 * MILLISECOND_US
}

/// Returns whether recovery waits for catch-up, or for a check that may prove that the log is old.
fn is_suspended(context: &Context, simplex: &Simplex, verifier: &CertificateVerifier) -> bool {
    simplex.get_chain().get_commit_lag() > MAX_COMMIT_LAG
        || verifier.is_checking_own_signature(context, simplex)
}

fn verify_own_vote(context: &Context, signed: &SignedVote) -> bool {
    let (committee, own_index) = (context.get_committee(), context.get_own_index());
    let message = create_vote_message(committee, &signed.vote);
    match &signed.signature {
        VoteSignature::Ed25519(signature) => {
            context.verify_node_signature(own_index, message, *signature)
        }
        VoteSignature::Bls(share) => {
            let mut signers = SignerBitmap::new(context.get_member_count());
            signers.insert(own_index);
            committee.get_bls_keys().verify_share(&signers, &message, share)
        }
    }
}
