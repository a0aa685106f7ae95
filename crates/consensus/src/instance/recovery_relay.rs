//! Answering and relaying the recovery queries of others, whether or not this node votes.
//!
//! A relay batches nonces, so that each member of its row signs once per batch. The signatures
//! cover the nonces, so neither a relay nor a proxy needs to be trusted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bexley_types::{Digest, Ed25519Signature, MemberIndex, MonotonicTime, VoteCertificate};

use super::Consensus;
use crate::{
    MAX_NONCES_PER_BATCH, MemberState, Message, QueryRoute, RecoveryAnswer, RecoveryResponse,
    hash_nonces,
};

/// A sender's own nonce and those for which it is a proxy.
const MAX_NONCES_PER_SENDER: usize = 7;
const MAX_OPEN_BATCHES: usize = 16;
const BATCHES_PER_QUERY_INTERVAL: u64 = 4;
const MAX_CERTIFICATES_PER_RESPONSE: usize = 3;

struct Batch {
    digest: Digest,
    nonces: Vec<Digest>,
    requesters: BTreeSet<MemberIndex>,
    answered_members: BTreeSet<MemberIndex>,
    unsent_answers: Vec<RecoveryAnswer>,
    send_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct RecoveryRelay {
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
}

impl Consensus {
    fn create_answer(&self, batch_digest: &Digest) -> RecoveryAnswer {
        let MemberState { certified_view, is_voting } = self.rules.get_state();
        let (member, signature) = (self.config.member_index, Ed25519Signature::ZERO);
        let answer = RecoveryAnswer { member, certified_view, is_voting, signature };
        let message = answer.create_signing_message(&self.config.committee, batch_digest);
        RecoveryAnswer { signature: self.config.node_signer.sign_message(&message), ..answer }
    }

    fn create_response(
        &self,
        nonces: Vec<Digest>,
        answers: Vec<RecoveryAnswer>,
    ) -> RecoveryResponse {
        let certificates = self.chain.list_highest_certificates();
        RecoveryResponse { nonces, answers, certificates, recipient_vote: None }
    }

    fn get_batch_interval_us(&self) -> u64 {
        self.get_query_interval_us() / BATCHES_PER_QUERY_INTERVAL
    }

    pub(super) fn handle_query(&mut self, sender: MemberIndex, route: QueryRoute, nonce: Digest) {
        if !self.peers.admit_request(sender, self.now) {
            return;
        }
        let is_from_column = !self.is_in_own_row(sender) && self.is_neighbor(sender);
        match route {
            QueryRoute::Direct => {
                let answer = self.create_answer(&hash_nonces(&[nonce]));
                let mut response = self.create_response(vec![nonce], vec![answer]);
                response.recipient_vote = self.peers.get_newest_vote(sender);
                self.send_message([sender], Message::RecoveryResponse(response));
                self.query_new_peer(sender);
            }
            QueryRoute::ToRelay if is_from_column => {
                let waiting = &mut self.recovery_relay.waiting_nonces;
                let sender_count = waiting.iter().filter(|(member, _)| *member == sender).count();
                if sender_count < MAX_NONCES_PER_SENDER && waiting.len() < MAX_NONCES_PER_BATCH {
                    waiting.insert((sender, nonce));
                }
            }
            QueryRoute::ToProxy if self.is_in_own_row(sender) => {
                self.recovery_relay.proxied_nonces.insert(sender, nonce);
                let query = Message::RecoveryQuery { route: QueryRoute::ToRelay, nonce };
                self.send_message(self.grid.list_column(self.config.member_index), query);
            }
            QueryRoute::ToRelay | QueryRoute::ToProxy => {}
        }
    }

    pub(super) fn handle_batch(&mut self, sender: MemberIndex, batch_digest: Digest) {
        if self.is_in_own_row(sender) && self.peers.admit_request(sender, self.now) {
            let answer = self.create_answer(&batch_digest);
            let certificate = self.chain.get_highest_certificate().cloned();
            self.send_message(
                [sender],
                Message::RecoveryBatchAnswer { batch_digest, answer, certificate },
            );
        }
    }

    pub(super) fn handle_batch_answer(
        &mut self,
        sender: MemberIndex,
        batch_digest: Digest,
        answer: RecoveryAnswer,
        certificate: Option<VoteCertificate>,
    ) {
        if !self.is_in_own_row(sender) || answer.member != sender {
            return;
        }
        if let Some(certificate) = &certificate {
            self.queue_certificate(sender, certificate);
        }
        let row = self.grid.get_row(sender);
        let reachable_count = row.iter().filter(|member| self.peers.is_reachable(**member)).count();
        let interval_us = self.get_batch_interval_us();
        let mut batches = self.recovery_relay.batches.iter_mut();
        if let Some(batch) = batches.rfind(|batch| batch.digest == batch_digest)
            && batch.answered_members.insert(sender)
        {
            batch.unsent_answers.push(answer);
            let is_complete = batch.answered_members.len() >= reachable_count;
            let delay_us = if is_complete { 0 } else { interval_us };
            batch.send_at = batch.send_at.min(self.now.add_us(delay_us));
        }
    }

    pub(super) fn handle_response(&mut self, sender: MemberIndex, response: RecoveryResponse) {
        if response.nonces.len() > MAX_NONCES_PER_BATCH
            || response.answers.len() > self.grid.list_rows()[0].len()
            || response.certificates.len() > MAX_CERTIFICATES_PER_RESPONSE
        {
            return self.peers.ban_member(sender);
        }
        let proxied = self.recovery_relay.proxied_nonces.iter();
        let queriers = proxied.filter(|(_, nonce)| response.nonces.contains(nonce));
        let queriers: Vec<_> = queriers.map(|(member, _)| *member).collect();
        if !queriers.is_empty()
            && !self.is_in_own_row(sender)
            && self.peers.admit_request(sender, self.now)
        {
            // A querier holds the proxy responsible for a malformed certificate or a false vote.
            let mut forwarded = RecoveryResponse { recipient_vote: None, ..response.clone() };
            forwarded
                .certificates
                .retain(|certificate| self.queue_certificate(sender, certificate));
            self.send_message(queriers, Message::RecoveryResponse(forwarded));
        }
        if response.nonces.contains(&self.recovery.nonce) {
            self.queue_response(sender, response);
        }
    }

    pub(super) fn poll_recovery_relay(&mut self) {
        let relay = &self.recovery_relay;
        if !relay.waiting_nonces.is_empty() && self.now >= relay.next_batch_at {
            self.start_batch();
        }
        for index in 0..self.recovery_relay.batches.len() {
            let batch = &mut self.recovery_relay.batches[index];
            if self.now >= batch.send_at {
                batch.send_at = MonotonicTime::MAX;
                let (nonces, requesters) = (batch.nonces.clone(), batch.requesters.clone());
                let answers = std::mem::take(&mut batch.unsent_answers);
                let response = self.create_response(nonces, answers);
                self.send_message(requesters, Message::RecoveryResponse(response));
            }
        }
    }

    fn start_batch(&mut self) {
        let waiting_nonces = std::mem::take(&mut self.recovery_relay.waiting_nonces);
        let (requesters, nonces): (_, Vec<_>) = waiting_nonces.into_iter().unzip();
        let digest = hash_nonces(&nonces);
        let next_batch_at = self.now.add_us(self.get_batch_interval_us());
        let batch = Batch {
            digest,
            nonces,
            requesters,
            answered_members: BTreeSet::from([self.config.member_index]),
            unsent_answers: vec![self.create_answer(&digest)],
            send_at: next_batch_at,
        };
        let relay = &mut self.recovery_relay;
        relay.next_batch_at = next_batch_at;
        if relay.batches.len() == MAX_OPEN_BATCHES {
            relay.batches.pop_front();
        }
        relay.batches.push_back(batch);
        self.send_message(self.list_own_row(), Message::RecoveryBatch(digest));
    }
}
