//! Applies each output of a replica to the simulated network and disk, and passes it to the checkers.

use std::{hash::Hash, ops::Range};

use bexley_replica::{Job, JobPriority, MatcherMessage, Metric, Output, PeerMessage, Role};
use bexley_types::{BlockHeight, NodeKey, Tier, decode_value};
use bytes::Bytes;
use tracing::Level;

use super::{NodeId, ProcessEvent};
use crate::{
    checkers::{LogClaim, RecordSummary, VoteSender},
    regions::Region,
    report::{CheckResult, create_violation, require},
    simulation::Simulation,
};

/// The replicas' log lines that mark a recovery path, by prefix.
const LOGGED_PATHS: [(&str, &str); 7] = [
    ("hashed a snapshot", "replica.snapshot_only_hashed"),
    ("the vote log is complete", "replica.key_requalified"),
    ("downloading a snapshot", "replica.state_sync"),
    ("installing a state", "replica.state_installed"),
    ("skipping a snapshot that does not load", "replica.damaged_snapshot"),
    ("invalid proposal", "replica.invalid_proposal"),
    ("reverting a speculative block", "replica.speculation_reverted"),
];

impl Simulation {
    pub(super) fn apply_outputs(&mut self, node: NodeId, outputs: Vec<Output>) -> CheckResult {
        for (level, line) in self.logs.take_lines() {
            self.print_trace(format_args!("node {node} {level} {line}"));
            let is_injected = line.starts_with("a downloaded snapshot does not load")
                && self.nodes[node].disk.lock_contents().read_errors.is_some();
            require!(
                level != Level::ERROR || is_injected,
                NoInternalError,
                "node {node} logs: {line}"
            );
            let path = LOGGED_PATHS.iter().find(|(prefix, _)| line.starts_with(prefix));
            path.inspect(|(_, path)| self.coverage.record_path(path));
            #[cfg(test)]
            self.logs.warnings.extend((level == Level::WARN).then_some((node, line)));
        }
        outputs.into_iter().try_for_each(|output| self.apply_output(node, output))
    }

    fn apply_output(&mut self, node: NodeId, output: Output) -> CheckResult {
        match output {
            Output::SendFrame { recipients, frame } => self.send_frame(node, recipients, frame)?,
            Output::AddPeer { peer, is_persistent, .. } => {
                self.add_peer(node, &peer, is_persistent)
            }
            Output::Respond { caller, response } => {
                self.receive_response(node, caller, response)?
            }
            Output::AppendVoteRecord(bytes) => self.append_record(node, bytes.into()),
            Output::SyncVoteLog => self.request_vote_log_sync(node, None),
            Output::CompactVoteLog { .. } if self.conditions.skips_compactions => {}
            Output::CompactVoteLog { record_count } => {
                self.request_vote_log_sync(node, Some(record_count));
            }
            Output::AppendBlock { tier, height, encoded_block } => {
                self.append_block(node, tier, height, encoded_block.into())?;
            }
            Output::SyncBlocks => {
                let write_count = self.nodes[node].disk.lock_contents().get_write_count();
                let time_us = self.get_now_us() + self.draw_disk_delay();
                self.schedule_process_event(
                    node,
                    time_us,
                    ProcessEvent::SyncBlocks { write_count },
                );
            }
            Output::PruneBlocks { tier, heights } => self.prune_blocks(node, tier, heights)?,
            Output::RunJob { priority, job } => self.schedule_job(node, priority, job),
            Output::Publish(event) => {
                self.checkers.check_event(node, &event)?;
                if let Some(recorder) = &mut self.latency {
                    recorder.record_event(self.events.get_now_us(), node, &event);
                }
            }
            Output::RecordMetric(Metric::Counter { name, increment }) => {
                self.coverage.add_count(name, increment);
            }
            Output::RecordMetric(Metric::Gauge { name: "pruning_blocked", value }) => {
                self.get_process(node).is_pruning_blocked = value > 0;
            }
            Output::RecordMetric(Metric::Gauge { name: "spare_matchers", value }) => {
                self.get_process(node).spare_matcher_count = value;
            }
            Output::RecordMetric(_) => {}
            Output::Stop { reason } => {
                return Err(create_violation!(NoInternalError, "node {node} stops: {reason}"));
            }
        }
        Ok(())
    }

    fn send_frame(
        &mut self,
        node: NodeId,
        mut recipients: Vec<NodeKey>,
        frame: Bytes,
    ) -> CheckResult {
        (self.get_now_us(), node, &frame[frame.len().saturating_sub(128)..])
            .hash(&mut self.trace_hasher);
        let message: PeerMessage = decode_value(&frame)
            .map_err(|error| create_violation!(NoInternalError, "node {node} sends a {error}"))?;
        if self.verbosity > 1 {
            let ids: Vec<_> = recipients.iter().flat_map(|key| &self.nodes_by_key[key]).collect();
            self.print_trace(format_args!(
                "node {node} sends {} bytes to {ids:?}: {message:?}",
                frame.len()
            ));
        }
        if let Some(recorder) = &mut self.latency {
            recorder.record_message(self.events.get_now_us(), &message);
        }
        if self.nodes[node].is_byzantine {
            self.send_tampered(node, &recipients, &message, &frame);
            return Ok(());
        }
        self.race_requests(&recipients, &message);
        self.check_seal_durability(node, &message)?;
        if let PeerMessage::Matcher(MatcherMessage::BatchShare { header_digest, .. }) = message {
            let heights = self.get_process(node).log_heights;
            self.checkers.check_log_claim(node, heights, LogClaim::BatchShare(header_digest))?;
        }
        let (now_us, machine) = (self.get_now_us(), &mut self.nodes[node]);
        let sender = VoteSender { node, key: machine.key, disk: &machine.disk, now_us };
        if let Some(epoch) = self.checkers.check_message(&sender, &message)? {
            machine.unrecovered_epochs.remove(&epoch);
            self.recover_later_epochs(node, epoch);
        }
        self.serve_forged_parent(node, &message);
        if self.conditions.near_validator_filter.is_some_and(|is_dropped| is_dropped(&message)) {
            recipients
                .retain(|key| self.nodes[self.nodes_by_key[key][0]].region != Region::default());
        }
        if self.apply_message_faults(node, &recipients, &message) {
            recipients.iter().for_each(|recipient| self.transmit_frame(node, recipient, &frame));
        }
        Ok(())
    }

    fn append_record(&mut self, node: NodeId, bytes: Bytes) {
        let (machine, summary) = (&self.nodes[node], RecordSummary::decode(&bytes));
        let (voter, mut contents) = ((node, machine.get_tier()), machine.disk.lock_contents());
        let is_exempt =
            self.checkers.votes.decide_exemption(voter, &contents, summary, self.get_now_us());
        let end = contents.append_record(bytes, summary, is_exempt);
        drop(contents);
        self.get_process(node).record_ends.push(end);
    }

    fn append_block(
        &mut self,
        node: NodeId,
        tier: Tier,
        height: BlockHeight,
        bytes: Bytes,
    ) -> CheckResult {
        let (wall_time, is_new) =
            (self.get_wall_time(), !self.checkers.chains.has_block(tier, height));
        self.checkers.chains.check_progress(node, tier, height)?;
        let bytes = self.checkers.check_block(
            node,
            (tier, height),
            bytes,
            wall_time,
            &mut self.coverage,
        )?;
        if is_new {
            let header = self.checkers.chains.get_tip(tier);
            let (epoch, view, ends_epoch) = (header.epoch, header.view, header.ends_epoch());
            self.print_trace(format_args!(
                "node {node} commits {tier:?} {height}: epoch={epoch} view={view} ends_epoch={ends_epoch}"
            ));
        }
        self.checkers.check_early_claims(false)?;
        self.check_append(node, tier, height)?;
        self.nodes[node].disk.lock_contents().append_block(tier, height, bytes);
        Ok(())
    }

    fn prune_blocks(
        &mut self,
        node: NodeId,
        tier: Tier,
        heights: Range<BlockHeight>,
    ) -> CheckResult {
        self.check_pruning(node, tier, &heights)?;
        let block_count = self.nodes[node].disk.lock_contents().prune_blocks(tier, heights);
        self.coverage.add_count("replica.block_pruned", block_count as u64);
        Ok(())
    }

    fn draw_disk_delay(&mut self) -> u64 {
        let now_us = self.get_now_us();
        self.random.draw_integer(200..3_000)
            + self.conditions.disk_delay_us.draw_value(now_us, &mut self.random)
    }

    /// With `deleted_record_count`, it also compacts the log.
    fn request_vote_log_sync(&mut self, node: NodeId, deleted_record_count: Option<u64>) {
        let write_count = self.nodes[node].disk.lock_contents().get_write_count();
        let (now_us, condition) = (self.get_now_us(), self.nodes[node].vote_log_sync_us);
        let sync_us = if now_us < condition.until_us { condition.severity } else { 0 };
        let earliest_us = now_us + sync_us + self.draw_disk_delay();
        let process = self.get_process(node);
        let record_count = process.record_ends.len() as u64 - 1;
        let event = match deleted_record_count {
            Some(count) => {
                let deleted_count = process.record_ends[count as usize];
                ProcessEvent::CompactVoteLog { write_count, deleted_count }
            }
            None if process.requested_record_count == record_count => return,
            None => {
                process.requested_record_count = record_count;
                ProcessEvent::SyncVoteLog { write_count, record_count }
            }
        };
        process.vote_log_busy_until_us = process.vote_log_busy_until_us.max(earliest_us);
        let time_us = process.vote_log_busy_until_us;
        self.schedule_process_event(node, time_us, event);
    }

    fn schedule_job(&mut self, node: NodeId, priority: JobPriority, job: Job) {
        let now_us = self.get_now_us();
        let duration_us = match priority {
            JobPriority::Critical
            | JobPriority::Execution
            | JobPriority::Following
            | JobPriority::Decoding
            | JobPriority::Leading => self.random.draw_integer(50..4_000),
            JobPriority::Deferred => self.random.draw_integer(50..30_000),
            JobPriority::Read => self.draw_disk_delay(),
            JobPriority::Background => self.random.draw_duration(1..300) + self.draw_disk_delay(),
        } + self.conditions.job_delay_us.draw_value(now_us, &mut self.random);
        let mut time_us = now_us + duration_us;
        if priority == JobPriority::Execution
            && self.nodes[node].region == Region::default()
            && self.nodes[node].role == Role::Validator
        {
            time_us += self.conditions.near_execution_delay_us;
        }
        if priority == JobPriority::Background {
            let busy_until_us = &mut self.get_process(node).background_busy_until_us;
            time_us = time_us.max(*busy_until_us + duration_us);
            *busy_until_us = time_us;
        }
        self.schedule_process_event(node, time_us, ProcessEvent::RunJob(job));
    }
}
