//! Repair after loss: a node that stalls, lags, or lacks a nullification or the tip's header
//! exchanges certificates with one peer after another.
//!
//! The other regions certify a failed leader's last blocks, but its own region receives no certificate.
//! So a node whose notarization is overdue asks another region, before its view times out.

use bexley_types::{MemberIndex, MonotonicTime, SECOND_US};

use crate::{
    Message, SyncRequest, certificate_verifier::CertificateVerifier, context::Context,
    simplex::Simplex,
};

const MAX_RETRY_INTERVAL_US: u64 = SECOND_US;
/// After this many attempts, every fourth goes to an arbitrary member, which is dialed.
const NEIGHBOR_ATTEMPT_COUNT: u64 = 16;
/// After this many nullified views in a row, a peer may hold a higher tip, and so expect other
/// leaders. A prompt nullification can end each view before an abandoned view's request is due.
const STALLED_VIEW_COUNT: u64 = 3;

#[derive(Default)]
pub(crate) struct Synchronizer {
    request_at: Option<MonotonicTime>,
    /// The requests since the node last lacked nothing.
    attempt_count: u64,
    /// All requests, to rotate through the peers.
    request_count: u64,
    /// When to ask another region for the current view's notarization.
    regional_request_at: Option<MonotonicTime>,
    next_regional_request_at: MonotonicTime,
}

impl Synchronizer {
    pub fn get_deadline(&self) -> MonotonicTime {
        self.request_at
            .into_iter()
            .chain(self.regional_request_at)
            .min()
            .unwrap_or(MonotonicTime::MAX)
    }

    pub fn schedule_request(&mut self, context: &Context, simplex: &Simplex) {
        self.regional_request_at = (simplex.find_notarization_deadline())
            .map(|time| time.max(self.next_regional_request_at));
        let view = simplex.get_view();
        let is_lagging =
            context.peers.find_peer_ahead(view).is_some() || simplex.lacks_finalization();
        let is_stalled = simplex.count_failures() >= STALLED_VIEW_COUNT;
        if !is_lagging
            && !is_stalled
            && !simplex.get_view_state().is_abandoned
            && simplex.get_chain().can_extend_tip(view)
        {
            (self.request_at, self.attempt_count) = (None, 0);
        } else if self.request_at.is_none() {
            // A leader that withholds certificates raises the widening delay, which must not slow
            // their repair in turn.
            let delay_us = (simplex.get_timeouts().get_widening_delay_us())
                .min(context.config.min_view_timeout_us / 2);
            let interval_us = delay_us * (2 + self.attempt_count.min(64)) / 4;
            let interval_us = interval_us.min(MAX_RETRY_INTERVAL_US.max(delay_us));
            self.request_at = Some(context.now.add_us(interval_us));
        }
    }

    /// Returns whether a request was due.
    pub fn send_due_request(&mut self, context: &mut Context, simplex: &Simplex) -> bool {
        if self.regional_request_at.take_if(|time| *time <= context.now).is_some() {
            self.send_regional_request(context, simplex);
        }
        if self.request_at.take_if(|time| *time <= context.now).is_none() {
            return false;
        }
        let leading_peer = context.peers.find_peer_ahead(simplex.get_view());
        context.peers.clear_view_claims();
        let rotating_peer = self.select_peer(context);
        let leading_peer = leading_peer.filter(|peer| *peer != rotating_peer);
        let request = Message::SyncRequest(simplex.get_chain().create_sync_request());
        context.send_message(leading_peer.into_iter().chain([rotating_peer]), request);
        true
    }

    /// Prefers the neighbors that voted most recently. They are in the nearest quorum.
    fn send_regional_request(&mut self, context: &mut Context, simplex: &Simplex) {
        self.next_regional_request_at =
            context.now.add_us(simplex.get_timeouts().get_median_round_us());
        let regions = &context.topology.regions;
        let own_region = regions.get_region(context.get_own_index());
        let mut neighbors = context.neighbors.clone();
        neighbors.rotate_left(self.request_count as usize % context.neighbors.len());
        self.request_count += 1;
        let distant = neighbors.into_iter().filter(|it| regions.get_region(*it) != own_region);
        let peer = distant.max_by_key(|member| context.peers.get_voted_view(*member));
        context.send_message(peer, Message::SyncRequest(simplex.get_chain().create_sync_request()));
    }

    fn select_peer(&mut self, context: &Context) -> MemberIndex {
        self.attempt_count += 1;
        self.request_count += 1;
        let own_index = usize::from(context.get_own_index().0);
        if self.attempt_count > NEIGHBOR_ATTEMPT_COUNT && self.attempt_count.is_multiple_of(4) {
            let index = own_index + self.request_count as usize / 4;
            return MemberIndex((index % context.get_member_count()) as u16);
        }
        let mut candidates = context.neighbors.clone();
        if candidates.iter().any(|member| context.peers.is_reachable(*member)) {
            candidates.retain(|member| context.peers.is_reachable(*member));
        }
        candidates[(own_index + self.request_count as usize) % candidates.len()]
    }
}

pub(crate) fn answer_sync_request(
    context: &mut Context,
    simplex: &Simplex,
    verifier: &mut CertificateVerifier,
    sender: MemberIndex,
    request: &SyncRequest,
) {
    if !context.peers.admit_request(sender, context.now) {
        return;
    }
    if let Some(certificate) = &request.certificate {
        verifier.queue_certificate(context, simplex, sender, certificate);
    }
    let chain = simplex.get_chain();
    let certificates = chain.list_certificates_for(request);
    let header = match request.tip_view < chain.get_tip_view() {
        true => chain.get_tip_header(),
        false => request.missing_header.and_then(|digest| chain.find_header(&digest)),
    };
    let header = header.cloned().map(Box::new);
    if !certificates.is_empty() || header.is_some() {
        context.send_message([sender], Message::SyncResponse { certificates, header });
    }
}
