//! The root of a tree: asking for votes, widening, and forming certificates.
//!
//! The root alone chooses routes, and each vote returns along the path of its request. Without a
//! quorum, the root asks further relays of each incomplete row after 1, 2 and 4 widening delays,
//! and after 8 it asks every missing member directly. In a mesh, votes go to everyone, each node
//! forms its own certificates, and only a node that abandoned a view broadcasts its notarization.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{
    BlsShare, MemberIndex, MonotonicTime, SignerBitmap, Tier, Vote, VoteCertificate,
};

use super::{Consensus, get_pool_key};
use crate::{
    Broadcast, Hop, Message,
    vote_pool::{Collection, Contribution, InvalidSenders},
};

const RELAY_WIDENING_COUNT: u32 = 3;
/// Allows for sums that were in flight when the relay learned of the first rejection.
const MAX_REJECTIONS_PER_RELAY: u8 = 3;

/// A member that answered the root, and the hop at which to address it.
type Route = (MemberIndex, Hop);

impl Consensus {
    /// Sends `content` down this node's tree and along `extra_routes`. Returns the relays.
    fn broadcast_content(
        &mut self,
        content: &Broadcast,
        extra_routes: Vec<Route>,
    ) -> BTreeSet<MemberIndex> {
        if self.grid.is_mesh() {
            self.send_content(BTreeSet::from_iter(self.list_own_row()), Hop::Direct, content);
            return BTreeSet::new();
        }
        let silence_limit = MonotonicTime(self.now.0.saturating_sub(self.get_view_duration_us()));
        let mut relays = BTreeSet::from_iter(self.relay_table.select_relays(
            &self.grid,
            &self.peers,
            silence_limit,
        ));
        let mut members = BTreeSet::new();
        for (member, hop) in extra_routes {
            if hop == Hop::ToRelay { &mut relays } else { &mut members }.insert(member);
        }
        self.send_content(relays.iter().copied(), Hop::ToRelay, content);
        self.send_content(members, Hop::Direct, content);
        relays
    }

    fn send_content(
        &mut self,
        recipients: impl IntoIterator<Item = MemberIndex>,
        hop: Hop,
        content: &Broadcast,
    ) {
        self.send_message(recipients, Message::Broadcast { hop, content: content.clone() });
    }

    /// Broadcasts `content`, which asks for `vote`.
    pub(super) fn start_collection(
        &mut self,
        vote: Vote,
        content: Broadcast,
        extra_routes: Vec<Route>,
    ) {
        let relays = self.broadcast_content(&content, extra_routes);
        if self.grid.is_mesh() || !self.chain.needs_certificate(&vote) {
            return;
        }
        self.relay_table.record_request(self.now);
        let collection = Collection {
            vote,
            content,
            relays: relays.into_iter().map(|relay| (relay, 0)).collect(),
            sums: BTreeMap::new(),
            widening_count: 0,
            widen_at: self.now.add_us(self.timeouts.get_widening_delay_us()),
        };
        if let Some(pool) = self.open_pool(&vote) {
            pool.collection = Some(collection);
        }
    }

    pub(super) fn handle_sum(
        &mut self,
        sender: MemberIndex,
        vote: Vote,
        signers: SignerBitmap,
        share: BlsShare,
    ) {
        let row = self.grid.get_row(sender);
        let signer_count = row.iter().filter(|member| signers.contains(**member)).count();
        if !signers.is_well_formed(self.get_member_count())
            || signer_count == 0
            || signer_count != signers.count_signers()
        {
            return self.peers.ban_member(sender);
        }
        self.relay_table.record_answer(&self.grid, sender);
        let Some(pool) = self.pools.get_mut(&get_pool_key(&vote)) else { return };
        if let Some(collection) =
            pool.collection.as_mut().filter(|collection| collection.vote == vote)
            && collection.relays.get(&sender).is_some_and(|count| *count < MAX_REJECTIONS_PER_RELAY)
            && collection
                .sums
                .get(&sender)
                .is_none_or(|held| held.signers.count_signers() < signer_count)
        {
            collection.sums.insert(sender, Contribution { sender, signers, share, is_sum: true });
            pool.update_candidate(vote, self.config.committee.get_quorum_size());
        }
    }

    /// Tries the highest vote that may have a quorum. Returns whether there was one.
    pub(super) fn form_certificate(&mut self) -> bool {
        let mut pools = self.pools.values_mut().rev();
        let Some(vote) = pools.find_map(|pool| {
            pool.candidate.take().filter(|vote| self.chain.needs_certificate(vote))
        }) else {
            return false;
        };
        let (committee, pool) = (&self.config.committee, &self.pools[&get_pool_key(&vote)]);
        let result = match committee.get_tier() {
            Tier::Settlement => pool.create_aggregate(committee, vote),
            Tier::OrderLog => pool.create_list(committee, vote, self.config.member_index),
        };
        match result {
            Ok(signature) => {
                self.publish_certificate(VoteCertificate {
                    epoch: committee.get_epoch(),
                    vote,
                    signature,
                });
            }
            Err(invalid) => self.remove_invalid_senders(vote, &invalid),
        }
        true
    }

    fn publish_certificate(&mut self, certificate: VoteCertificate) {
        let routes = (!self.grid.is_mesh()).then(|| self.adopt_working_routes(certificate.vote));
        self.accept_certificate(certificate.clone());
        let Some(routes) = routes else { return };
        match (certificate.vote, Broadcast::Certificate(certificate)) {
            (Vote::Notarize(block), content) => {
                self.start_collection(Vote::Finalize(block), content, routes);
            }
            (_, content) => {
                self.broadcast_content(&content, routes);
            }
        }
    }

    /// Makes the sender of each row's largest contribution its relay. Returns the routes of all
    /// contributions.
    fn adopt_working_routes(&mut self, vote: Vote) -> Vec<Route> {
        let pool = &self.pools[&get_pool_key(&vote)];
        let (contributions, _) = pool.select_disjoint(vote, self.get_member_count());
        for used in contributions.iter().rev() {
            if used.sender != self.config.member_index {
                self.relay_table.set_relay(self.grid.get_row_index(used.sender), used.sender);
            }
        }
        let get_route = |used: Contribution| {
            (used.sender, if used.is_sum { Hop::ToRelay } else { Hop::Direct })
        };
        contributions.into_iter().map(get_route).collect()
    }

    fn remove_invalid_senders(&mut self, vote: Vote, invalid: &InvalidSenders) {
        if invalid.voters.is_empty() && invalid.relays.is_empty() {
            return;
        }
        self.remove_voters(&invalid.voters);
        self.send_message(invalid.relays.iter().copied(), Message::SumRejected(vote));
        let pool = self.pools.entry(get_pool_key(&vote)).or_default();
        if let Some(collection) = &mut pool.collection {
            for relay in &invalid.relays {
                collection.sums.remove(relay);
                collection.relays.entry(*relay).and_modify(|count| *count += 1);
                self.relay_table.record_rejected_sum(&self.grid, *relay);
            }
            // A false sum may have hidden members from the last widening step.
            let retry_at = self.now.add_us(self.timeouts.get_widening_delay_us());
            collection.widen_at = collection.widen_at.min(retry_at);
        }
        pool.update_candidate(vote, self.config.committee.get_quorum_size());
    }

    pub(super) fn poll_collections(&mut self) {
        let delay_us = self.timeouts.get_widening_delay_us();
        let mut due_steps = Vec::new();
        let collections = self.pools.values_mut().filter_map(|pool| pool.collection.as_mut());
        for collection in collections.filter(|collection| collection.widen_at <= self.now) {
            let step = collection.widening_count;
            collection.widening_count += 1;
            collection.widen_at = match step < RELAY_WIDENING_COUNT {
                true => self.now.add_us(delay_us << step),
                false => MonotonicTime::MAX,
            };
            due_steps.push((collection.vote, collection.content.clone(), step));
        }
        for (vote, content, step) in due_steps {
            self.widen_collection(vote, &content, step);
        }
    }

    fn widen_collection(&mut self, vote: Vote, content: &Broadcast, step: u32) {
        let pool = &self.pools[&get_pool_key(&vote)];
        let (_, signers) = pool.select_disjoint(vote, self.get_member_count());
        let is_missing = |member: &MemberIndex| !signers.contains(*member);
        if step >= RELAY_WIDENING_COUNT {
            let members = self.grid.list_rows().iter().flatten().copied();
            let missing: Vec<_> = members.filter(is_missing).collect();
            return self.send_content(missing, Hop::Direct, content);
        }
        // The first step tries only the rows whose relay seems to have failed.
        let is_incomplete = |row: &[MemberIndex]| {
            let mut missing = row.iter().copied().filter(is_missing);
            2 * missing.clone().count() > row.len()
                || step > 0 && missing.any(|member| self.peers.is_present(member))
        };
        let is_untried = |member: &MemberIndex| {
            pool.collection.iter().all(|collection| !collection.relays.contains_key(member))
        };
        let rows = self.grid.list_rows().iter().enumerate();
        let relays: Vec<_> = rows
            .filter(|(_, row)| is_incomplete(row))
            .map(|(row_index, _)| {
                self.relay_table.list_substitutes(&self.grid, &self.peers, row_index)
            })
            .flat_map(|members| members.into_iter().filter(is_untried).take(step as usize + 1))
            .collect();
        self.add_relays(vote, &relays);
    }

    fn add_relays(&mut self, vote: Vote, relays: &[MemberIndex]) {
        let pool = self.pools.get_mut(&get_pool_key(&vote));
        if let Some(collection) = pool.and_then(|pool| pool.collection.as_mut()) {
            for relay in relays {
                collection.relays.entry(*relay).or_default();
            }
            let content = collection.content.clone();
            self.send_content(relays.iter().copied(), Hop::ToRelay, &content);
        }
    }

    /// Repeats the open requests through another relay if `member` was one.
    pub(super) fn route_around(&mut self, member: MemberIndex) {
        let row_index = self.grid.get_row_index(member);
        if self.relay_table.get_relay(row_index) != Some(member) {
            return;
        }
        let relay = self.relay_table.replace_relay(&self.grid, &self.peers, row_index);
        let collections = self.pools.values().filter_map(|pool| pool.collection.as_ref());
        let untried = collections.filter(|collection| !collection.relays.contains_key(&relay));
        for vote in untried.map(|collection| collection.vote).collect::<Vec<_>>() {
            self.add_relays(vote, &[relay]);
        }
    }
}
