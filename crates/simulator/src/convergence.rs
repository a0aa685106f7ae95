//! Liveness: after the faults heal, the cluster must reach each goal in turn within a time limit.

use bexley_types::{BlockHeight, EpochStatus, SECOND_US, Tier, client_protocol::ChainStatus};

use crate::{Promise, Violation, cluster::NodeId, report::CheckResult, simulation::Simulation};

/// For each goal. The view timeout can back off to 30 s during the faults.
const GOAL_TIMEOUT_US: u64 = 90 * SECOND_US;
/// Of both chains together.
const MIN_VIEW_COUNT: u64 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Goal {
    /// The operator's rotations are complete.
    #[default]
    Rotations,
    /// A new trade is acked and settled, and a new transaction is final.
    Probe,
    ViewCount,
    /// Every acked fill is resolved and every query answered.
    Resolution,
    /// Every honest node has caught up and votes where it is a member. Archives hold every block.
    Nodes,
    /// After another power loss, the matchers serve clients while the validators stay down.
    MatchersAlone,
}

#[derive(Default)]
pub(crate) struct Convergence {
    pub is_complete: bool,
    goal: Goal,
    /// The time at which the previous goal was reached, and the tips of both chains at that time.
    goal_set_at_us: u64,
    required_heights: [BlockHeight; 2],
}

/// Why a goal is not reached yet.
type UnmetCondition = (Promise, String);

impl Simulation {
    pub fn check_convergence(&mut self) -> CheckResult {
        while self.is_healed() && !self.convergence.is_complete {
            let now_us = self.get_now_us();
            let Some((promise, condition)) = self.find_unmet_condition()? else {
                self.advance_goal();
                continue;
            };
            let since_us = self.convergence.goal_set_at_us.max(self.scenario.healing_at_us);
            if now_us - since_us.max(self.operator.progress_at_us) <= GOAL_TIMEOUT_US {
                break;
            }
            for node in self.list_nodes(|node| node.process.is_some()) {
                let status = self.nodes[node].process.as_ref().map(|p| p.replica.get_status());
                self.print_trace(format_args!("node {node} {status:?}"));
            }
            let detail = format!("{:?} timed out: {condition}", self.convergence.goal);
            return Err(Violation { promise, detail });
        }
        Ok(())
    }

    fn advance_goal(&mut self) {
        self.print_trace(format_args!("reached {:?}", self.convergence.goal));
        self.convergence.goal_set_at_us = self.get_now_us();
        self.convergence.required_heights = [Tier::Settlement, Tier::OrderLog]
            .map(|tier| self.checkers.chains.get_tip(tier).height);
        self.clients.is_stopped = true;
        match self.convergence.goal {
            Goal::Rotations => self.convergence.goal = Goal::Probe,
            Goal::Probe => self.convergence.goal = Goal::ViewCount,
            Goal::ViewCount => self.convergence.goal = Goal::Resolution,
            Goal::Resolution => {
                self.convergence.goal = Goal::Nodes;
                let archive_count = self.conditions.stopped_archives.len() as u64;
                self.coverage.add_count("fault.archive_down_during_goals", archive_count);
                self.end_archive_outage();
            }
            Goal::Nodes => match self.scenario.second_round.take() {
                Some(round) => self.schedule_second_round(round),
                None if self.scenario.ends_with_validator_outage => {
                    self.convergence.goal = Goal::MatchersAlone;
                    self.start_validator_outage();
                }
                None => self.convergence.is_complete = true,
            },
            Goal::MatchersAlone => self.convergence.is_complete = true,
        }
    }

    fn find_unmet_condition(&mut self) -> CheckResult<Option<UnmetCondition>> {
        let condition = match self.convergence.goal {
            Goal::Rotations => self.operator.describe_pending_step(),
            Goal::Probe => self.run_probe(),
            Goal::ViewCount => {
                let view_count = self.checkers.chains.count_views();
                (view_count < MIN_VIEW_COUNT)
                    .then(|| format!("only {view_count} views have passed"))
            }
            Goal::Resolution => {
                if let Some(node) = self.checkers.find_unchecked_ack() {
                    let condition = format!("no node stores the block of an ack of node {node}");
                    return Ok(Some((Promise::AckedFills, condition)));
                }
                if let Some(id) = self.checkers.find_unresolved_fill()? {
                    return Ok(Some((Promise::AckedFills, format!("{id:?} is unresolved"))));
                }
                if self.checkers.sessions.has_pending_requests() {
                    return Ok(Some((Promise::Sessions, "a request has no outcome".to_owned())));
                }
                let call = self.checkers.calls.find_pending_call();
                return Ok(call.map(|(node, query)| {
                    (Promise::OneResponse, format!("node {node} does not answer {query:?}"))
                }));
            }
            Goal::Nodes => {
                self.restart_block_holders();
                self.update_standby_configs();
                for node in self.list_nodes(|node| node.is_deployed && !node.is_byzantine) {
                    if let Some(condition) = self.find_unmet_node_condition(node)? {
                        return Ok(Some(condition));
                    }
                }
                self.checkers.check_early_claims(true)?;
                None
            }
            Goal::MatchersAlone => {
                self.find_unavailable_matcher().map(|node| format!("node {node} is not serving"))
            }
        };
        Ok(condition.map(|condition| (Promise::Liveness, condition)))
    }

    fn find_unmet_node_condition(&self, node: NodeId) -> CheckResult<Option<UnmetCondition>> {
        let machine = &self.nodes[node];
        let Some(status) = machine.process.as_ref().map(|process| process.replica.get_status())
        else {
            return Ok(Some((Promise::Liveness, format!("node {node} is down"))));
        };
        let last_epoch = self.checkers.get_last_epoch();
        let is_active_matcher = last_epoch.status == EpochStatus::Active
            && last_epoch.matcher_set.find_member(&machine.key).is_some();
        let chains = [
            (
                Tier::Settlement,
                Some(&status.settlement),
                self.checkers.get_validators().find_member(&machine.key).is_some(),
            ),
            (Tier::OrderLog, status.order_log.as_ref(), is_active_matcher),
        ];
        for (tier, chain, is_member) in chains {
            let Some(&ChainStatus { height, block_digest, is_voting, is_archive, .. }) = chain
            else {
                continue;
            };
            let required_height = self.convergence.required_heights[tier as usize];
            self.checkers.chains.check_claim(node, tier, height, block_digest)?;
            if height <= required_height || is_voting != is_member {
                return Ok(Some((
                    Promise::Liveness,
                    format!("node {node} lags: {tier:?} {chain:?}"),
                )));
            }
            if is_archive
                && let Some(height) = self.find_unarchived_height(node, tier, required_height)
            {
                return Ok(Some((
                    Promise::History,
                    format!("archive {node} lacks {tier:?} {height}"),
                )));
            }
        }
        let is_serving = status.is_ready && status.accepts_requests == is_active_matcher;
        Ok((!is_serving)
            .then(|| (Promise::Liveness, format!("node {node} is not serving: {status:?}"))))
    }
}
