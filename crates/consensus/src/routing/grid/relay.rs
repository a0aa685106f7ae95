//! The lower two levels of a tree: forwarding a broadcast to the row, returning the vote that it
//! asks for, and summing the row's votes.
//!
//! A relay forwards a certificate before it verifies it, and checks no share unless a root rejects
//! its sum. It never waits for a member: each share leaves within the relay delay.

use std::collections::{BTreeMap, BTreeSet};

use bexley_types::{Block, MILLISECOND_US, MemberIndex, MonotonicTime, Vote};

use crate::{
    Broadcast, Hop, Message,
    context::Context,
    create_vote_message,
    routing::vote_pools::{
        Contribution, PoolKey, VotePools, find_invalid_senders, get_pool_key, sum_contributions,
        verify_total,
    },
    simplex::Simplex,
};

/// Of the row's present members. A root that receives more sums than these is slower, not faster
/// (journal/latency-under-load.md).
const SUM_THRESHOLD_PERCENTS: [usize; 2] = [70, 85];
/// Across regions, a quorum needs nearly all of the nearest rows (journal/regional-roots.md).
const WIDE_AREA_THRESHOLD_PERCENTS: [usize; 3] = [75, 85, 92];

/// The state of this node's sum of its row's votes for one root.
struct Task {
    vote: Vote,
    /// That root and its regional roots, until they have a certificate.
    recipients: BTreeSet<MemberIndex>,
    /// The shares in the last sum.
    sent_count: usize,
    send_at: MonotonicTime,
}

/// What others have asked of this node, for one kind of vote in one view.
#[derive(Default)]
struct Requests {
    /// The members that asked for this node's own vote.
    requesters: BTreeSet<MemberIndex>,
    /// When this node first asked its row for the vote.
    forwarded_at: Option<MonotonicTime>,
    /// By root.
    tasks: BTreeMap<MemberIndex, Task>,
    /// Set once a root rejects a sum: the vote and the share count of the last check.
    last_audit: Option<(Vote, usize)>,
}

#[derive(Default)]
pub(super) struct Relay {
    requests: BTreeMap<PoolKey, Requests>,
}

impl Relay {
    pub fn get_deadline(&self) -> MonotonicTime {
        let tasks = self.requests.values().flat_map(|requests| requests.tasks.values());
        tasks.map(|task| task.send_at).min().unwrap_or(MonotonicTime::MAX)
    }

    pub fn iter_requesters(&self, vote: &Vote) -> impl Iterator<Item = MemberIndex> {
        let requests = self.requests.get(&get_pool_key(vote));
        requests.into_iter().flat_map(|requests| &requests.requesters).copied()
    }

    /// Returns `None` outside the view window.
    fn open_requests(&mut self, simplex: &Simplex, vote: &Vote) -> Option<&mut Requests> {
        let is_in_window = simplex.is_in_window(vote.get_view());
        is_in_window.then(|| self.requests.entry(get_pool_key(vote)).or_default())
    }

    /// Sends this node's vote of `vote`'s kind and view to `requester`, now or once it is cast.
    pub fn register_requester(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        pools: &VotePools,
        requester: MemberIndex,
        vote: Vote,
    ) {
        let Some(requests) = self.open_requests(simplex, &vote) else { return };
        requests.requesters.insert(requester);
        if let Some(signed) = pools.find_vote(&vote, context.get_own_index()) {
            context.send_message([requester], Message::Vote(signed));
        }
    }

    /// Forwards `content` to this node's row, and sums the vote that it asks for.
    pub fn serve_row(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        pools: &VotePools,
        root: MemberIndex,
        content: Broadcast,
    ) {
        if let Broadcast::Proposal(proposal) = &content
            && !admit_proposal(context, simplex, &proposal.block)
        {
            return;
        }
        let vote = content.get_requested_vote();
        self.forward_to_row(context, simplex, root, content);
        if let Some(vote) = vote {
            self.start_task(context, simplex, pools, root, vote, &[]);
        }
    }

    /// Omits `root`.
    pub fn forward_to_row(
        &mut self,
        context: &mut Context,
        simplex: &Simplex,
        root: MemberIndex,
        content: Broadcast,
    ) {
        let vote = content.get_requested_vote();
        if let Some(requests) = vote.and_then(|vote| self.open_requests(simplex, &vote)) {
            requests.forwarded_at.get_or_insert(context.now);
        }
        let members = context.list_own_row().into_iter().filter(|member| *member != root);
        context.send_broadcast(members, Hop::FromRelay, content);
    }

    /// Sums the row's `vote` for `root` and `regional_roots`. A repeated request sends the sum again,
    /// and keeps the task's recipients.
    pub fn start_task(
        &mut self,
        context: &Context,
        simplex: &Simplex,
        pools: &VotePools,
        root: MemberIndex,
        vote: Vote,
        regional_roots: &[MemberIndex],
    ) {
        let Some(requests) = self.open_requests(simplex, &vote) else { return };
        let previous = requests.tasks.remove(&root).filter(|task| task.vote == vote);
        let mut recipients = previous.map(|task| task.recipients).unwrap_or_default();
        recipients.extend(regional_roots.iter().chain([&root]));
        let task = Task { vote, recipients, sent_count: 0, send_at: MonotonicTime::MAX };
        requests.tasks.insert(root, task);
        self.schedule_sums(context, simplex, pools, vote);
    }

    /// `root` claims a certificate of `vote`. A task without a sum goes on, because a root replaces
    /// a silent relay.
    pub fn end_task(&mut self, root: MemberIndex, vote: &Vote) {
        if let Some(requests) = self.requests.get_mut(&get_pool_key(vote)) {
            requests.tasks.retain(|_, task| {
                task.recipients.retain(|recipient| *recipient != root || task.sent_count == 0);
                !task.recipients.is_empty()
            });
        }
    }

    /// This node holds a certificate of `vote`, so the sums that have left suffice for every root. A
    /// regional root also counts its own row's unsent shares, so it sends those first.
    pub fn finish_tasks(&mut self, context: &mut Context, pools: &mut VotePools, vote: &Vote) {
        let Some(requests) = self.requests.get_mut(&get_pool_key(vote)) else { return };
        for task in requests.tasks.values_mut().filter(|task| task.send_at < MonotonicTime::MAX) {
            task.send_at = context.now;
        }
        while self.send_due_sums(context, pools) {}
        if let Some(requests) = self.requests.get_mut(&get_pool_key(vote)) {
            requests.tasks.retain(|_, task| task.sent_count == 0);
        }
    }

    /// A sum is due at once when it passes a threshold, and otherwise after the
    /// relay delay. Across regions, a round is much longer than a row takes. So once half of the row
    /// has voted, the delay is half of the time since the request.
    pub fn schedule_sums(
        &mut self,
        context: &Context,
        simplex: &Simplex,
        pools: &VotePools,
        vote: Vote,
    ) {
        let requests = self.requests.get_mut(&get_pool_key(&vote));
        let Some(requests) = requests.filter(|requests| !requests.tasks.is_empty()) else { return };
        let row = context.topology.grid.get_row(context.get_own_index());
        let share_count =
            pools.iter_voters(vote).filter(|(voter, _)| context.is_in_own_row(*voter)).count();
        let is_wide_area = context.topology.regions.is_wide_area();
        let threshold_percents: &[usize] =
            if is_wide_area { &WIDE_AREA_THRESHOLD_PERCENTS } else { &SUM_THRESHOLD_PERCENTS };
        let row_latency_us = (requests.forwarded_at.map(|time| context.now.get_us_since(time)))
            .filter(|_| is_wide_area);
        let tasks = requests.tasks.iter_mut();
        for (root, task) in
            tasks.filter(|(_, task)| task.vote == vote && task.sent_count < share_count)
        {
            let is_expected =
                |member: &&MemberIndex| *member != root && context.peers.is_present(**member);
            let expected_count = row.iter().filter(is_expected).count();
            let mut thresholds =
                threshold_percents.iter().map(|percent| (expected_count * percent).div_ceil(100));
            let is_due = share_count >= expected_count
                || thresholds.any(|count| (task.sent_count + 1..=share_count).contains(&count));
            let max_delay_us = simplex.get_timeouts().get_relay_delay_us();
            let delay_us = match row_latency_us.filter(|_| 2 * share_count >= expected_count) {
                _ if is_due => 0,
                Some(latency_us) => (latency_us / 2).clamp(MILLISECOND_US, max_delay_us),
                None => max_delay_us,
            };
            task.send_at = task.send_at.min(context.now.add_us(delay_us));
        }
    }

    pub fn handle_rejected_sum(&mut self, context: &mut Context, root: MemberIndex, vote: Vote) {
        if context.peers.admit_request(root, context.now)
            && let Some(requests) = self.requests.get_mut(&get_pool_key(&vote))
            && let Some(task) = requests.tasks.values_mut().find(|it| it.recipients.contains(&root))
        {
            task.send_at = context.now;
            requests.last_audit.get_or_insert((vote, 0));
        }
    }

    /// Returns whether it sent a sum. It stops after the first sum that needed a pairing.
    pub fn send_due_sums(&mut self, context: &mut Context, pools: &mut VotePools) -> bool {
        let mut has_sent = false;
        for Requests { tasks, last_audit, .. } in self.requests.values_mut() {
            let now = context.now;
            while let Some(task) = tasks.values_mut().find(|task| task.send_at <= now) {
                let vote = task.vote;
                has_sent = true;
                let has_audited = audit_row_shares(context, pools, vote, last_audit);
                let shares = list_row_shares(context, pools, vote);
                (task.send_at, task.sent_count) = (MonotonicTime::MAX, shares.len());
                if let Some((signers, sum)) = sum_contributions(context.get_committee(), &shares) {
                    let recipients = task.recipients.iter().copied();
                    context.send_message(recipients, Message::VoteSum { vote, signers, sum });
                } else if !shares.is_empty() && !has_audited {
                    // A share is not on the curve.
                    (*last_audit, task.send_at) = (Some((vote, 0)), now);
                }
                if has_audited {
                    return true;
                }
            }
        }
        has_sent
    }

    pub fn prune_views(&mut self, simplex: &Simplex) {
        self.requests.retain(|(view, _), _| simplex.is_in_window(*view));
    }
}

/// A relay that lags cannot tell who leads. It still forwards small proposals, under one request
/// limit for all their senders together.
fn admit_proposal(context: &mut Context, simplex: &Simplex, block: &Block) -> bool {
    let (own_index, now) = (context.get_own_index(), context.now);
    simplex.get_proposals().find_proposal(&block.get_digest()).is_some_and(|stored| {
        stored.is_announced || stored.is_small() && context.peers.admit_request(own_index, now)
    })
}

fn list_row_shares(context: &Context, pools: &VotePools, vote: Vote) -> Vec<Contribution> {
    let shares = pools.iter_shares(context, vote);
    shares.filter(|share| context.is_in_own_row(share.sender)).collect()
}

/// After a rejection, drops the row's invalid shares of `vote`. Returns whether it checked.
fn audit_row_shares(
    context: &mut Context,
    pools: &mut VotePools,
    vote: Vote,
    last_audit: &mut Option<(Vote, usize)>,
) -> bool {
    let Some(last_audit) = last_audit else { return false };
    let shares = list_row_shares(context, pools, vote);
    if shares.is_empty() || *last_audit == (vote, shares.len()) {
        return false;
    }
    let committee = context.get_committee();
    let message = create_vote_message(committee, &vote);
    let invalid_voters = match verify_total(committee, &message, &shares) {
        Some(_) => Vec::new(),
        None => find_invalid_senders(committee, &message, &shares).voters,
    };
    *last_audit = (vote, shares.len() - invalid_voters.len());
    pools.remove_voters(context, &invalid_voters);
    true
}
