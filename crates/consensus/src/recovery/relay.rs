//! Answering and relaying the recovery queries of others, whether or not this node votes.
//!
//! A relay batches nonces, so that each member of its row signs once per batch. The signatures
//! cover the nonces, so neither a relay nor a proxy needs to be trusted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{Digest, Ed25519Signature, MemberIndex, MonotonicTime};

use super::get_query_interval_us;
use crate::{
    MAX_NONCES_PER_BATCH, MemberState, Message, QueryRoute, RecoveryAnswer, RecoveryResponse,
    certificate_verifier::CertificateVerifier, context::Context, hash_nonces, simplex::Simplex,
};

/// A sender's own nonce and those for which it is a proxy.
const MAX_NONCES_PER_SENDER: usize = 7;
const MAX_OPEN_BATCHES: usize = 16;
const BATCHES_PER_QUERY_INTERVAL: u64 = 4;

struct Batch {
    digest: Digest,
    nonces: Vec<Digest>,
    requesters: BTreeSet<MemberIndex>,
    answered_members: BTreeSet<MemberIndex>,
    unsent_answers: Vec<RecoveryAnswer>,
    send_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct RecoveryRelay {
    /// The nonces of the next batch, with their senders.
    waiting_nonces: BTreeSet<(MemberIndex, Digest)>,
    next_batch_at: MonotonicTime,
    batches: VecDeque<Batch>,
    /// The newest nonce of each row member that uses this node as a proxy.
    proxied_nonces: BTreeMap<MemberIndex, Digest>,
}

impl RecoveryRelay {
    pub fn get_deadline(&self) -> MonotonicTime {
        let start_time = (!self.waiting_nonces.is_empty()).then_some(self.next_batch_at);
        let send_times = self.batches.iter().map(|batch| batch.send_at);
        send_times.chain(start_time).min().unwrap_or(MonotonicTime::MAX)
    }

    /// Returns whether it answered `sender` directly.
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        sender: MemberIndex,
        route: QueryRoute,
        nonce: Digest,
    ) -> bool {
        if !context.peers.admit_request(sender, context.now) {
            return false;
        }
        let is_from_column = !context.is_in_own_row(sender) && context.is_neighbor(sender);
        match route {
            QueryRoute::Direct => {
                let answer = create_answer(context, simplex, &hash_nonces(&[nonce]));
                let mut response = create_response(simplex, vec![nonce], vec![answer]);
                response.recipient_vote = context.peers.get_newest_vote(sender);
                context.send_message([sender], Message::RecoveryResponse(response));
            }
            QueryRoute::ToRelay if is_from_column => {
                let waiting = &mut self.waiting_nonces;
                let sender_count = waiting.iter().filter(|(member, _)| *member == sender).count();
                if sender_count < MAX_NONCES_PER_SENDER && waiting.len() < MAX_NONCES_PER_BATCH {
                    waiting.insert((sender, nonce));
                }
            }
            QueryRoute::ToProxy if context.is_in_own_row(sender) => {
                self.proxied_nonces.insert(sender, nonce);
                let query = Message::RecoveryQuery { route: QueryRoute::ToRelay, nonce };
                context.send_message(
                    context.topology.grid.list_column(context.get_own_index()),
                    query,
                );
            }
            QueryRoute::ToRelay | QueryRoute::ToProxy => {}
        }
        route == QueryRoute::Direct
    }

    pub fn answer_batch(
        context: &mut Context,
        simplex: &Simplex,
        relay: MemberIndex,
        batch_digest: Digest,
    ) {
        if context.is_in_own_row(relay) && context.peers.admit_request(relay, context.now) {
            let answer = create_answer(context, simplex, &batch_digest);
            let certificate = simplex.get_chain().get_highest_certificate().cloned();
            let message = Message::RecoveryBatchAnswer { batch_digest, answer, certificate };
            context.send_message([relay], message);
        }
    }

    /// `answer` came from its own member, which is in this node's row.
    pub fn add_batch_answer(
        &mut self,
        context: &Context,
        batch_digest: Digest,
        answer: RecoveryAnswer,
    ) {
        if let Some(batch) = self.batches.iter_mut().rfind(|batch| batch.digest == batch_digest)
            && batch.answered_members.insert(answer.member)
        {
            batch.unsent_answers.push(answer);
            let row = context.topology.grid.get_row(answer.member).iter();
            let reachable_count = row.filter(|member| context.peers.is_reachable(**member)).count();
            let is_complete = batch.answered_members.len() >= reachable_count;
            let delay_us = if is_complete { 0 } else { get_batch_interval_us(context) };
            batch.send_at = batch.send_at.min(context.now.add_us(delay_us));
        }
    }

    /// Passes `response` to the members that use this node as a proxy, if it covers their nonces.
    pub fn forward_response(
        &self,
        context: &mut Context,
        simplex: &Simplex,
        verifier: &mut CertificateVerifier,
        sender: MemberIndex,
        response: &RecoveryResponse,
    ) {
        let proxied = self.proxied_nonces.iter();
        let queriers = proxied.filter(|(_, nonce)| response.nonces.contains(nonce));
        let queriers: Vec<_> = queriers.map(|(member, _)| *member).collect();
        if !queriers.is_empty()
            && !context.is_in_own_row(sender)
            && context.peers.admit_request(sender, context.now)
        {
            // A querier holds the proxy responsible for a malformed certificate or a false vote.
            let mut forwarded = RecoveryResponse { recipient_vote: None, ..response.clone() };
            (forwarded.certificates)
                .retain(|held| verifier.queue_certificate(context, simplex, sender, held));
            context.send_message(queriers, Message::RecoveryResponse(forwarded));
        }
    }

    pub fn poll(&mut self, context: &mut Context, simplex: &Simplex) {
        let now = context.now;
        if !self.waiting_nonces.is_empty() && now >= self.next_batch_at {
            self.start_batch(context, simplex);
        }
        for batch in self.batches.iter_mut().filter(|batch| now >= batch.send_at) {
            batch.send_at = MonotonicTime::MAX;
            let answers = std::mem::take(&mut batch.unsent_answers);
            let response = create_response(simplex, batch.nonces.clone(), answers);
            let requesters = batch.requesters.iter().copied();
            context.send_message(requesters, Message::RecoveryResponse(response));
        }
    }

    fn start_batch(&mut self, context: &mut Context, simplex: &Simplex) {
        let waiting_nonces = std::mem::take(&mut self.waiting_nonces);
        let (requesters, nonces): (_, Vec<_>) = waiting_nonces.into_iter().unzip();
        let digest = hash_nonces(&nonces);
        self.next_batch_at = context.now.add_us(get_batch_interval_us(context));
        if self.batches.len() == MAX_OPEN_BATCHES {
            self.batches.pop_front();
        }
        self.batches.push_back(Batch {
            digest,
            nonces,
            requesters,
            answered_members: BTreeSet::from([context.get_own_index()]),
            unsent_answers: vec![create_answer(context, simplex, &digest)],
            send_at: self.next_batch_at,
        });
        context.send_message(context.list_own_row(), Message::RecoveryBatch(digest));
    }
}

fn get_batch_interval_us(context: &Context) -> u64 {
    get_query_interval_us(context) / BATCHES_PER_QUERY_INTERVAL
}

fn create_answer(context: &Context, simplex: &Simplex, batch_digest: &Digest) -> RecoveryAnswer {
    let MemberState { certified_view, is_voting } = simplex.get_rules().get_state();
    let (member, signature) = (context.get_own_index(), Ed25519Signature::ZERO);
    let has_nullified = simplex.has_nullified_view();
    let answer = RecoveryAnswer { member, certified_view, is_voting, has_nullified, signature };
    let message = answer.create_signing_message(context.get_committee(), batch_digest);
    RecoveryAnswer { signature: context.config.node_signer.sign_message(&message), ..answer }
}

fn create_response(
    simplex: &Simplex,
    nonces: Vec<Digest>,
    answers: Vec<RecoveryAnswer>,
) -> RecoveryResponse {
    let certificates = simplex.get_chain().list_highest_certificates();
    RecoveryResponse { nonces, answers, certificates, recipient_vote: None }
}
