//! Drives one replica as the node process does, and passes each of its outputs to the checkers.

use std::{hash::Hash, ops::Range};

use bexley_replica::{
    Input, Job, JobPriority, Metric, Now, Output, PeerMessage, Replica, ReplicaSetup,
    create_replica,
};
use bexley_types::{BlockHeight, MonotonicTime, NodeKey, Tier, Timestamp, decode_value};
use bytes::Bytes;
use tracing::Level;

use super::NodeId;
use crate::{
    checkers::{RecordSummary, VoteSender},
    report::{CheckResult, create_violation, require},
    simulation::{Event, Simulation},
};

/// The time for which inputs accumulate before a poll.
const POLL_DELAY_US: u64 = 200;
const MAX_IDLE_POLL_COUNT: u32 = 5_000;

/// The replicas' log lines that mark a recovery path, by prefix.
const LOGGED_PATHS: [(&str, &str); 5] = [
    ("the vote log is complete", "replica.key_requalified"),
    ("downloading a snapshot", "replica.state_sync"),
    ("installing a state", "replica.state_installed"),
    ("deleting a damaged snapshot", "replica.damaged_snapshot"),
    ("invalid proposal", "replica.invalid_proposal"),
];

pub(crate) enum ProcessEvent {
    Input(Box<Input>),
    Poll,
    RunJob(Job),
    /// Covers the disk's first `write_count` writes, and the process's first `record_count` records.
    SyncVoteLog {
        write_count: u64,
        record_count: u64,
    },
    SyncBlocks {
        write_count: u64,
    },
    /// Syncs all logs, then deletes the records among the first `deleted_count` writes.
    CompactVoteLog {
        write_count: u64,
        deleted_count: u64,
    },
}

pub(crate) struct Process {
    pub replica: Box<dyn Replica>,
    started_at_us: u64,
    poll_at_us: u64,
    /// The consecutive polls that had no output and left the deadline in the past.
    idle_poll_count: u32,
    /// The disk's write count at the start, and after each record of this process.
    record_ends: Vec<u64>,
    requested_record_count: u64,
    /// The vote log and the background jobs each have one thread.
    vote_log_busy_until_us: u64,
    background_busy_until_us: u64,
}

impl Simulation {
    pub fn get_wall_time(&self) -> Timestamp {
        self.genesis.header.timestamp.add_us(self.get_now_us())
    }

    fn read_clocks(&self, node: NodeId, started_at_us: u64) -> Now {
        let (node, now_us) = (&self.nodes[node], self.get_now_us());
        let step_us = if now_us < node.clock_step.1 { node.clock_step.0 } else { 0 };
        let wall = self.get_wall_time().0.saturating_add_signed(node.clock_skew_us + step_us);
        Now { wall: Timestamp(wall), monotonic: MonotonicTime(now_us - started_at_us) }
    }

    fn get_process(&mut self, node: NodeId) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the node is running")
    }

    /// Does nothing if `node` is down.
    pub fn schedule_process_event(&mut self, node: NodeId, time_us: u64, event: ProcessEvent) {
        if self.nodes[node].process.is_some() {
            let start_count = self.nodes[node].start_count;
            self.events.schedule_at(time_us, Event::Process { node, start_count, event });
        }
    }

    pub fn start_node(&mut self, node: NodeId) -> CheckResult {
        let (machine, now_us) = (&self.nodes[node], self.get_now_us());
        if machine.process.is_some() || !machine.is_deployed || now_us < machine.down_until_us {
            return Ok(());
        }
        self.print_trace(format_args!("node {node} starts as {:?}", machine.role));
        // The peers' connections to the previous process are reset.
        self.refresh_links(node);
        let (setup, write_count) = self.open_data_directory(node);
        let mut outputs = Vec::new();
        let replica = create_replica(setup, self.read_clocks(node, now_us), &mut outputs)
            .map_err(|error| create_violation!(NoInternalError, "node {node}: {error}"))?;
        self.nodes[node].start_count += 1;
        self.nodes[node].process = Some(Process {
            replica,
            started_at_us: now_us,
            poll_at_us: u64::MAX,
            idle_poll_count: 0,
            record_ends: vec![write_count],
            requested_record_count: 0,
            vote_log_busy_until_us: 0,
            background_busy_until_us: 0,
        });
        self.checkers.record_start(node, now_us);
        let redial_delay_us = self.random.draw_duration(1..300);
        self.events.schedule_after(redial_delay_us, Event::RefreshLinks(Some(node)));
        self.schedule_poll(node, now_us);
        self.apply_outputs(node, outputs)
    }

    /// Also returns the disk's write count.
    fn open_data_directory(&mut self, node: NodeId) -> (ReplicaSetup, u64) {
        let machine = &self.nodes[node];
        let mut contents = machine.disk.lock_contents();
        let write_count = contents.get_write_count();
        contents.sync_blocks(write_count);
        let setup = ReplicaSetup {
            config: self.create_replica_config(node),
            genesis: self.genesis.header.clone(),
            crypto: self.genesis.crypto.clone(),
            node_signer: machine.signer.clone(),
            keys: machine.keys.clone(),
            store: machine.disk.clone(),
            vote_records: contents.list_records(),
            random_seed: self.random.draw_bytes(),
        };
        (setup, write_count)
    }

    pub fn stop_node(&mut self, node: NodeId, is_power_loss: bool) {
        if self.nodes[node].process.take().is_none() {
            return;
        }
        self.print_trace(format_args!("node {node} stops; is_power_loss={is_power_loss}"));
        self.nodes[node].paused_until_us = 0;
        let lost_count =
            self.nodes[node].disk.lock_contents().drop_unsynced_writes(&mut self.random);
        self.coverage.add_count("disk.unsynced_write_lost", lost_count);
        self.checkers.calls.abandon_calls(node);
        self.drop_links(node, is_power_loss);
    }

    pub fn handle_process_event(
        &mut self,
        node: NodeId,
        start_count: u32,
        event: ProcessEvent,
    ) -> CheckResult {
        let machine = &self.nodes[node];
        if machine.process.is_none() || machine.start_count != start_count {
            return Ok(());
        }
        if self.get_now_us() < machine.paused_until_us {
            self.schedule_process_event(node, machine.paused_until_us, event);
            return Ok(());
        }
        let input = match event {
            ProcessEvent::Poll => return self.poll_replica(node),
            ProcessEvent::Input(input) => *input,
            ProcessEvent::RunJob(job) => self.run_job(node, job)?,
            ProcessEvent::SyncVoteLog { write_count, record_count } => {
                machine.disk.lock_contents().sync_records(write_count);
                Input::VoteLogSynced { record_count }
            }
            ProcessEvent::SyncBlocks { write_count } => {
                machine.disk.lock_contents().sync_blocks(write_count);
                return Ok(());
            }
            ProcessEvent::CompactVoteLog { write_count, deleted_count } => {
                let mut contents = machine.disk.lock_contents();
                contents.sync_records(write_count);
                contents.sync_blocks(write_count);
                contents.delete_records(deleted_count);
                return Ok(());
            }
        };
        self.schedule_poll(node, self.get_now_us() + POLL_DELAY_US);
        self.call_replica(node, |replica, now, outputs| replica.handle_input(now, input, outputs))
    }

    fn run_job(&mut self, node: NodeId, job: Job) -> CheckResult<Input> {
        let disk = &*self.nodes[node].disk;
        let result = job(disk);
        for (id, manifest) in std::mem::take(&mut disk.lock_contents().new_snapshots) {
            self.coverage.record_path("replica.snapshot_written");
            self.checkers.chains.check_snapshot(node, id, manifest)?;
        }
        for (tier, height, bytes) in std::mem::take(&mut disk.lock_contents().new_insertions) {
            self.checkers.check_inserted_block(node, (tier, height), &bytes)?;
        }
        Ok(Input::JobCompleted(result))
    }

    fn call_replica(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&mut dyn Replica, Now, &mut Vec<Output>),
    ) -> CheckResult {
        let started_at_us = self.get_process(node).started_at_us;
        let (now, mut outputs) = (self.read_clocks(node, started_at_us), Vec::new());
        let process = self.get_process(node);
        call(&mut *process.replica, now, &mut outputs);
        process.idle_poll_count *= u32::from(outputs.is_empty());
        self.apply_outputs(node, outputs)
    }

    fn schedule_poll(&mut self, node: NodeId, time_us: u64) {
        let process = self.get_process(node);
        if time_us < process.poll_at_us {
            process.poll_at_us = time_us;
            self.schedule_process_event(node, time_us, ProcessEvent::Poll);
        }
    }

    fn poll_replica(&mut self, node: NodeId) -> CheckResult {
        let now_us = self.get_now_us();
        if self.get_process(node).poll_at_us > now_us {
            return Ok(());
        }
        self.call_replica(node, |replica, now, outputs| replica.poll(now, outputs))?;
        // Each poll takes time, so that inputs arrive between the steps of deferred work.
        let next_step_us = now_us + self.random.draw_integer(1..50);
        let process = self.get_process(node);
        let deadline_us = process.replica.get_deadline().0.saturating_add(process.started_at_us);
        process.idle_poll_count = (process.idle_poll_count + 1) * u32::from(deadline_us <= now_us);
        require!(
            process.idle_poll_count < MAX_IDLE_POLL_COUNT,
            NoInternalError,
            "node {node} polls in a busy loop"
        );
        process.poll_at_us = u64::MAX;
        self.schedule_poll(node, deadline_us.max(next_step_us));
        Ok(())
    }

    fn apply_outputs(&mut self, node: NodeId, outputs: Vec<Output>) -> CheckResult {
        for (level, line) in self.logs.take_lines() {
            self.print_trace(format_args!("node {node} {level} {line}"));
            require!(level != Level::ERROR, NoInternalError, "node {node} logs: {line}");
            let path = LOGGED_PATHS.iter().find(|(prefix, _)| line.starts_with(prefix));
            path.inspect(|(_, path)| self.coverage.record_path(path));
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
            Output::AppendVoteRecord(bytes) => {
                let summary = RecordSummary::decode(&bytes);
                let end =
                    self.nodes[node].disk.lock_contents().append_record(bytes.into(), summary);
                self.get_process(node).record_ends.push(end);
            }
            Output::SyncVoteLog => self.request_vote_log_sync(node, None),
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
            Output::Publish(event) => self.checkers.check_event(node, &event)?,
            Output::RecordMetric(Metric::Counter { name, increment }) => {
                self.coverage.add_count(name, increment);
            }
            Output::RecordMetric(_) => {}
            Output::Stop { reason } => {
                return Err(create_violation!(NoInternalError, "node {node} stops: {reason}"));
            }
        }
        Ok(())
    }

    fn send_frame(&mut self, node: NodeId, recipients: Vec<NodeKey>, frame: Bytes) -> CheckResult {
        (self.get_now_us(), node, &frame[frame.len().saturating_sub(128)..])
            .hash(&mut self.trace_hasher);
        let message: PeerMessage = decode_value(&frame)
            .map_err(|error| create_violation!(NoInternalError, "node {node} sends a {error}"))?;
        if self.verbosity > 1 {
            let ids: Vec<_> = recipients.iter().flat_map(|key| &self.nodes_by_key[key]).collect();
            self.print_trace(format_args!("node {node} sends to {ids:?}: {message:?}"));
        }
        if self.nodes[node].is_byzantine {
            self.send_tampered(node, &recipients, &message, &frame);
            return Ok(());
        }
        let (now_us, machine) = (self.get_now_us(), &mut self.nodes[node]);
        let sender = VoteSender { node, key: machine.key, disk: &machine.disk, now_us };
        if let Some(epoch) = self.checkers.check_message(&sender, &message)? {
            machine.unrecovered_epochs.remove(&epoch);
        }
        if self.apply_message_faults(node, &message) {
            recipients.iter().for_each(|recipient| self.transmit_frame(node, recipient, &frame));
        }
        Ok(())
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
        let earliest_us = self.get_now_us() + self.draw_disk_delay();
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
            JobPriority::Critical | JobPriority::Execution => self.random.draw_integer(50..4_000),
            JobPriority::Deferred => self.random.draw_integer(50..30_000),
            JobPriority::Read => self.draw_disk_delay(),
            JobPriority::Background => self.random.draw_duration(1..300) + self.draw_disk_delay(),
        } + self.conditions.job_delay_us.draw_value(now_us, &mut self.random);
        let mut time_us = now_us + duration_us;
        if priority == JobPriority::Background {
            let busy_until_us = &mut self.get_process(node).background_busy_until_us;
            time_us = time_us.max(*busy_until_us + duration_us);
            *busy_until_us = time_us;
        }
        self.schedule_process_event(node, time_us, ProcessEvent::RunJob(job));
    }
}
