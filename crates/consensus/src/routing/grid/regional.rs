//! Forms each block's certificates in every region, so that no vote waits for the leader's.
//!
//! A proposal names its relays, and one of them in each region as a *regional root*. A relay sends
//! its notarize sums to the leader and to every regional root. A regional root forms the
//! notarization, and sends it to the relays of its region. The one near the matchers also forms the
//! finalization. The leader's certificates still reach every relay, so a faulty regional root only
//! delays its region. See `journal/regional-roots.md`.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use bexley_types::{BlockReference, MemberIndex, View, Vote, VoteCertificate};

use crate::{
    Broadcast, Grid, Hop, Message, RegionalRoutes, VoteKind, context::Context, simplex::Simplex,
};

/// Each regional root costs every relay one frame per sum. Smaller regions use the leader's path.
const MAX_ROOT_COUNT: usize = 8;
/// A root handles as many frames again as a relay. One that did so for a whole term saturated its
/// machine. Each further candidate costs a relay outside the column a link.
const MAX_CANDIDATES_PER_REGION: usize = 4;
pub(super) const MAX_CANDIDATE_COUNT: usize = MAX_ROOT_COUNT * MAX_CANDIDATES_PER_REGION;
/// The leader's certificate can trail a regional root's by many pipelined views.
const MAX_VIEW_COUNT: usize = 64;

/// Returns, for each of the largest regions, the `relays` that take turns as its root. They are in this
/// node's column if possible, so that the other relays have persistent links to them.
pub(super) fn list_root_candidates(
    context: &Context,
    relays: &[MemberIndex],
) -> Vec<Vec<MemberIndex>> {
    let (grid, own_index) = (&context.topology.grid, context.get_own_index());
    let mut relays_by_region = BTreeMap::<_, Vec<_>>::new();
    for (row_index, (relay, neighbor)) in relays.iter().zip(grid.list_column(own_index)).enumerate()
    {
        if let Some(region) = grid.get_row_region(row_index).filter(|_| *relay != own_index) {
            let rank = (*relay != neighbor, context.peers.is_slow(*relay));
            relays_by_region.entry(region).or_default().push((rank, *relay));
        }
    }
    let mut groups = Vec::from_iter(relays_by_region.into_values());
    groups.sort_by_key(|group| Reverse(group.len()));
    let select_candidates = |group: Vec<(_, MemberIndex)>| {
        let best_rank = group.iter().map(|(rank, _)| *rank).min();
        let best = group.into_iter().filter(|(rank, _)| Some(*rank) == best_rank);
        best.map(|(_, relay)| relay).take(MAX_CANDIDATES_PER_REGION).collect()
    };
    groups.into_iter().take(MAX_ROOT_COUNT).map(select_candidates).collect()
}

impl RegionalRoutes {
    /// `relays` has the relay of each row.
    pub(super) fn new(
        context: &Context,
        simplex: &Simplex,
        view: View,
        relays: Vec<MemberIndex>,
    ) -> Self {
        let select_root =
            |candidates: Vec<MemberIndex>| candidates[view.0 as usize % candidates.len()];
        let roots: Vec<_> =
            list_root_candidates(context, &relays).into_iter().map(select_root).collect();
        let get_region = |root: &MemberIndex| context.topology.regions.get_region(*root);
        let finalizing_root =
            roots.iter().copied().find(|root| get_region(root) == simplex.get_matcher_region());
        Self { relays, roots, finalizing_root }
    }

    /// Returns the regional roots that form the certificate of `vote`.
    pub(super) fn list_roots(&self, vote: &Vote) -> &[MemberIndex] {
        match vote {
            Vote::Finalize(_) => self.finalizing_root.as_slice(),
            _ => &self.roots,
        }
    }

    /// Returns whether each row has one relay, `recipient` among them, and each root is a relay.
    pub(super) fn is_well_formed(&self, grid: &Grid, recipient: MemberIndex) -> bool {
        self.relays.len() == grid.list_rows().len()
            && self.relays.iter().zip(grid.list_rows()).all(|(relay, row)| row.contains(relay))
            && self.relays.contains(&recipient)
            && self.roots.len() <= MAX_ROOT_COUNT
            && self.roots.iter().all(|root| self.relays.contains(root))
            && self.finalizing_root.is_none_or(|root| self.roots.contains(&root))
    }
}

/// The routes of one block, in which this node is the leader or a relay.
struct RegionalView {
    block: BlockReference,
    leader: MemberIndex,
    routes: Arc<RegionalRoutes>,
    /// The last certificate of each kind that this node sent to its row. It may be unverified.
    forwarded: BTreeMap<VoteKind, VoteCertificate>,
    /// The kinds of which the leader has sent a certificate.
    leader_kinds: Vec<VoteKind>,
}

/// What a relay does with a certificate that it is asked to forward.
pub(super) enum Forwarding {
    /// The sender is no root of the block's routes, or is the leader and repeats its request.
    ServeAsNewRequest,
    ForwardToRow,
    /// The row has a certificate of this vote. If that one is invalid, the verified one follows.
    Skip,
}

#[derive(Default)]
pub(super) struct RegionalViews {
    views: BTreeMap<View, RegionalView>,
}

impl RegionalViews {
    /// `leader` leads the view of `block`. Returns `false` if that view already has routes.
    pub fn insert_routes(
        &mut self,
        block: BlockReference,
        leader: MemberIndex,
        routes: Arc<RegionalRoutes>,
    ) -> bool {
        if self.views.contains_key(&block.view) {
            return false;
        }
        if self.views.len() == MAX_VIEW_COUNT {
            self.views.pop_first();
        }
        let (forwarded, leader_kinds) = Default::default();
        let view = RegionalView { block, leader, routes, forwarded, leader_kinds };
        self.views.insert(block.view, view);
        true
    }

    fn find_view(&mut self, vote: &Vote) -> Option<&mut RegionalView> {
        let (Vote::Notarize(block) | Vote::Finalize(block)) = vote else { return None };
        self.views.get_mut(&block.view).filter(|view| view.block == *block)
    }

    /// Returns the leader of the block of `vote`, if that block has routes.
    pub fn find_leader(&mut self, vote: &Vote) -> Option<MemberIndex> {
        self.find_view(vote).map(|view| view.leader)
    }

    pub fn is_finalizing_root(&self, block: &BlockReference, member: MemberIndex) -> bool {
        let view = self.views.get(&block.view);
        view.is_some_and(|view| view.block == *block && view.routes.finalizing_root == Some(member))
    }

    /// Returns whether the routes of the block of `vote` have `relay` send its sums to `root`.
    pub fn has_route(&mut self, vote: &Vote, relay: MemberIndex, root: MemberIndex) -> bool {
        self.find_view(vote).is_some_and(|RegionalView { leader, routes, .. }| {
            routes.relays.contains(&relay)
                && (*leader == root || routes.list_roots(vote).contains(&root))
        })
    }

    pub fn select_forwarding(
        &mut self,
        sender: MemberIndex,
        certificate: &VoteCertificate,
    ) -> Forwarding {
        let kind = VoteKind::from(&certificate.vote);
        let Some(view) = self.find_view(&certificate.vote) else {
            return Forwarding::ServeAsNewRequest;
        };
        if sender == view.leader && !view.leader_kinds.contains(&kind) {
            view.leader_kinds.push(kind);
        } else if sender == view.leader
            || !view.routes.list_roots(&certificate.vote).contains(&sender)
        {
            return Forwarding::ServeAsNewRequest;
        }
        if view.forwarded.contains_key(&kind) {
            return Forwarding::Skip;
        }
        view.forwarded.insert(kind, certificate.clone());
        Forwarding::ForwardToRow
    }

    /// A regional root sends the verified `certificate` to its region's relays and to the leader,
    /// unless the leader was first. Returns whether this node's row lacks it.
    pub fn share_certificate(
        &mut self,
        context: &mut Context,
        certificate: &VoteCertificate,
    ) -> bool {
        let Some(view) = self.find_view(&certificate.vote) else { return false };
        let previous = view.forwarded.insert((&certificate.vote).into(), certificate.clone());
        let (grid, own_index) = (&context.topology.grid, context.get_own_index());
        if previous.is_none() && view.routes.list_roots(&certificate.vote).contains(&own_index) {
            let get_region = |member| grid.get_row_region(grid.get_row_index(member));
            let mut relays = view.routes.relays.clone();
            // A leader in this region sends its finalization as soon, and no vote waits for it.
            let is_redundant = matches!(certificate.vote, Vote::Finalize(_))
                && get_region(view.leader) == get_region(own_index);
            relays.retain(|relay| {
                !is_redundant
                    && *relay != view.leader
                    && get_region(*relay) == get_region(own_index)
            });
            let content = Broadcast::Certificate(certificate.clone());
            context.send_broadcast(relays, Hop::ToRelay, content);
            let certificates = vec![certificate.clone()];
            context
                .send_message([view.leader], Message::SyncResponse { certificates, header: None });
        }
        previous.as_ref() != Some(certificate)
    }
}
