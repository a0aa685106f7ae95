//! Repair after loss: a node that stalls, lags, or lacks a nullification or the tip's header
//! exchanges certificates with one peer after another.

use bexley_types::{BlockHeader, MemberIndex, MonotonicTime, SECOND_US, View, VoteCertificate};

use super::Consensus;
use crate::{MAX_CERTIFICATES_PER_MESSAGE, Message, SyncRequest, chain::get_block_reference};

const MAX_RETRY_INTERVAL_US: u64 = SECOND_US;
/// After this many attempts, every fourth goes to an arbitrary member, which is dialed.
const NEIGHBOR_ATTEMPT_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct Synchronizer {
    request_at: Option<MonotonicTime>,
    /// The requests since the node last lacked nothing.
    attempt_count: u64,
    /// All requests, to rotate through the peers.
    request_count: u64,
    /// The peer with the highest unverified claim since the last request, and its current view.
    leading_peer: Option<(MemberIndex, View)>,
}

impl Synchronizer {
    pub fn record_peer_view(&mut self, peer: MemberIndex, view: View) {
        if self.leading_peer.is_none_or(|(_, leading_view)| leading_view < view) {
            self.leading_peer = Some((peer, view));
        }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.request_at.unwrap_or(MonotonicTime::MAX)
    }
}

impl Consensus {
    pub(super) fn schedule_synchronization(&mut self) {
        let view = self.get_view();
        let is_lagging = self.synchronizer.leading_peer.is_some_and(|(_, claim)| claim > view);
        if !is_lagging && !self.view_state.is_abandoned && self.chain.can_extend_tip(view) {
            (self.synchronizer.request_at, self.synchronizer.attempt_count) = (None, 0);
        } else if self.synchronizer.request_at.is_none() {
            // A leader that withholds certificates raises the widening delay, which must not slow
            // their repair in turn.
            let delay_us =
                self.timeouts.get_widening_delay_us().min(self.config.min_view_timeout_us / 2);
            let interval_us = delay_us * (2 + self.synchronizer.attempt_count.min(64)) / 4;
            let interval_us = interval_us.min(MAX_RETRY_INTERVAL_US.max(delay_us));
            self.synchronizer.request_at = Some(self.now.add_us(interval_us));
        }
    }

    pub(super) fn poll_synchronizer(&mut self) {
        let now = self.now;
        if self.synchronizer.request_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        let view = self.get_view();
        let leading_peer = self.synchronizer.leading_peer.take().filter(|(_, claim)| *claim > view);
        let rotating_peer = self.select_sync_peer();
        let leading_peer = leading_peer.map(|(peer, _)| peer).filter(|peer| *peer != rotating_peer);
        let request = Message::SyncRequest(self.chain.create_sync_request());
        self.send_message(leading_peer.into_iter().chain([rotating_peer]), request);
        if self.grid.is_mesh() && self.view_state.is_abandoned {
            self.resend_votes();
        }
    }

    fn select_sync_peer(&mut self) -> MemberIndex {
        self.synchronizer.attempt_count += 1;
        self.synchronizer.request_count += 1;
        let Synchronizer { attempt_count, request_count, .. } = self.synchronizer;
        let own_index = usize::from(self.config.member_index.0);
        if attempt_count > NEIGHBOR_ATTEMPT_COUNT && attempt_count.is_multiple_of(4) {
            let index = own_index + request_count as usize / 4;
            return MemberIndex((index % self.get_member_count()) as u16);
        }
        let mut candidates = self.neighbors.clone();
        if candidates.iter().any(|member| self.peers.is_reachable(*member)) {
            candidates.retain(|member| self.peers.is_reachable(*member));
        }
        candidates[(own_index + request_count as usize) % candidates.len()]
    }

    fn resend_votes(&mut self) {
        let own_index = self.config.member_index;
        let votes = self.pools.values().filter_map(|pool| pool.votes.get(&own_index));
        let needed = votes.filter(|signed| self.chain.needs_certificate(&signed.vote));
        for signed in needed.copied().collect::<Vec<_>>() {
            self.send_message(self.list_own_row(), Message::Vote(signed));
        }
    }

    pub(super) fn handle_sync_request(&mut self, sender: MemberIndex, request: SyncRequest) {
        if !self.peers.admit_request(sender, self.now) {
            return;
        }
        if let Some(certificate) = &request.certificate {
            self.queue_certificate(sender, certificate);
        }
        let certificates = self.chain.list_certificates_for(&request);
        let header = match request.tip_view < self.chain.get_tip_view() {
            true => self.chain.get_tip_header(),
            false => request.missing_header.and_then(|digest| self.chain.find_header(&digest)),
        };
        let header = header.cloned().map(Box::new);
        if !certificates.is_empty() || header.is_some() {
            self.send_message([sender], Message::SyncResponse { certificates, header });
        }
    }

    pub(super) fn handle_sync_response(
        &mut self,
        sender: MemberIndex,
        certificates: Vec<VoteCertificate>,
        header: Option<Box<BlockHeader>>,
    ) {
        for certificate in certificates.iter().take(MAX_CERTIFICATES_PER_MESSAGE) {
            self.queue_certificate(sender, certificate);
        }
        if let Some(header) = header.filter(|header| header.view >= self.chain.get_tip_view()) {
            self.chain.offer_header(get_block_reference(&header), *header);
            self.update_term();
        }
    }
}
