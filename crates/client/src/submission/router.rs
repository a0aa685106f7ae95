//! Chooses the matchers of each attempt.
//!
//! An account keeps its link while it has a pending request and the link is usable, so it returns
//! to a recovered matcher only when that cannot reorder its requests.

use std::collections::hash_map::Entry;

use bexley_types::{AccountId, Epoch, client_protocol::Response, compute_fault_limit};
use foldhash::HashMap;
use tokio::time::Instant;

use super::{
    link::{EventSender, Link},
    pending::{Attempt, PendingRequest, Thresholds},
};
use crate::{AttemptEvent, AttemptKind, RefusalReason, directory::Directory};

#[derive(Default)]
struct Route {
    link_index: Option<usize>,
    pending_count: usize,
}

/// The links of one matcher set, and the link of each account with a pending request.
pub struct Router<'a> {
    pub directory: &'a Directory,
    pub links: Vec<Link>,
    pub thresholds: Thresholds,
    epoch: Epoch,
    routes: HashMap<AccountId, Route>,
}

impl<'a> Router<'a> {
    /// Dials the directory's current set.
    pub fn new(directory: &'a Directory, events: &EventSender, now: Instant) -> Self {
        let set = directory.get_matcher_set();
        let members = set.members.iter().enumerate();
        let mut links: Vec<_> =
            members.map(|(i, member)| Link::new(member.into(), i, now)).collect();
        links.iter_mut().for_each(|link| link.poll(directory, events, false, now));
        let rejection_count = compute_fault_limit(links.len()) + 1;
        let ack_count = if directory.options.requires_ack_quorum { rejection_count } else { 1 };
        let thresholds = Thresholds { ack_count, rejection_count };
        Self { directory, links, thresholds, epoch: set.epoch, routes: HashMap::default() }
    }

    pub fn retain_route(&mut self, pending: &PendingRequest) {
        self.routes.entry(pending.request.request.account).or_default().pending_count += 1;
    }

    pub fn release_route(&mut self, pending: &PendingRequest) {
        if let Entry::Occupied(mut route) = self.routes.entry(pending.request.request.account) {
            route.get_mut().pending_count -= 1;
            if route.get().pending_count == 0 {
                route.remove();
            }
        }
    }

    pub fn suspend_link(&mut self, link_index: usize, now: Instant) {
        if self.links[link_index].is_usable {
            self.links[link_index].suspend(now);
        }
    }

    pub fn handle_status(&mut self, link_index: usize, response: &Response, now: Instant) {
        let Response::Status(status) = response else { return };
        if status.matcher_epoch > self.epoch {
            self.directory.refresh_signal.notify_one();
        }
        if status.accepts_requests {
            self.links[link_index].try_restore(now);
        } else {
            self.suspend_link(link_index, now);
        }
    }

    /// Returns the account's link. A failed link's accounts spread over all usable ones.
    pub fn select_link(&mut self, account: AccountId) -> Option<usize> {
        let (links, number) = (&self.links, account.0 as usize);
        let route = self.routes.get_mut(&account).expect("a pending request retains its route");
        let is_usable = |index: &usize| links[*index].is_usable;
        let home_index = Some(number % links.len());
        route.link_index = (route.link_index.filter(is_usable))
            .or_else(|| home_index.filter(is_usable))
            .or_else(|| {
                let mut usable = (0..links.len()).filter(is_usable);
                usable.nth((number / links.len()).checked_rem(usable.clone().count())?)
            });
        route.link_index
    }

    /// Sends as many attempts as `pending` lacks, unless its retry is delayed.
    pub fn send_attempts(&mut self, call_id: u64, pending: &mut PendingRequest, now: Instant) {
        let mut missing_count = pending.count_missing_attempts(self.thresholds);
        if missing_count == 0 || now < pending.retry_at || pending.has_waited_too_long(now) {
            return;
        }
        let Some(route_index) = self.select_link(pending.request.request.account) else {
            pending.last_refusal.get_or_insert(RefusalReason::NoMatcherAvailable);
            return;
        };
        // A delayed request has lost its order anyway, so it tries another matcher each time.
        let first_index = route_index + pending.delay_count as usize;
        let timeout = self.directory.options.compute_attempt_timeout(pending.unanswered_count);
        let link_count = self.links.len();
        for link_index in (first_index..).take(link_count).map(|i| i % link_count) {
            let link = &mut self.links[link_index];
            if missing_count == 0 || !link.is_usable || pending.has_used_link(link_index) {
                continue;
            }
            if !link.has_capacity_for(&pending.request) {
                // Another link would reorder the account's requests.
                link.has_blocked_request = true;
                return pending.wait_for_window();
            }
            link.send_request(call_id, pending.request.clone(), now);
            pending.attempts.push(Attempt { link_index, timeout_at: now + timeout });
            pending.unanswered_count += 1;
            pending.awaited_links |= 1 << link_index;
            missing_count -= 1;
            self.report_attempt(pending, link_index, AttemptKind::Sent);
        }
    }

    /// Stops waiting for the attempts on unusable links.
    pub fn abandon_attempts(&self, pending: &mut PendingRequest) {
        let is_lost = |attempt: &Attempt| !self.links[attempt.link_index].is_usable;
        while let Some(position) = pending.attempts.iter().position(is_lost) {
            let link_index = pending.attempts.swap_remove(position).link_index;
            self.report_attempt(pending, link_index, AttemptKind::Abandoned);
        }
    }

    pub fn report_attempt(&self, pending: &PendingRequest, link_index: usize, kind: AttemptKind) {
        if let Some(observer) = &self.directory.options.attempt_observer {
            let matcher = &self.links[link_index].endpoint.node_key;
            observer(AttemptEvent { request: &pending.request, matcher, kind });
        }
    }
}
