//! Starts, stops and polls one replica as the node process does.

use bexley_replica::{Input, Job, Now, Output, Replica, ReplicaSetup, create_replica};
use bexley_types::{MonotonicTime, Timestamp};

use super::NodeId;
use crate::{
    checkers::LogHeights,
    report::{CheckResult, create_violation, require},
    simulation::{Event, Simulation},
};

/// The time for which inputs accumulate before a poll.
const POLL_DELAY_US: u64 = 200;
const MAX_IDLE_POLL_COUNT: u32 = 5_000;

pub(crate) enum ProcessEvent {
    Input(Box<Input>),
    Poll,
    /// Ends a pause, unless it was extended.
    Resume,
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
    /// As of the last call of `replica`.
    pub log_heights: LogHeights,
    /// The last value of the gauge `pruning_blocked`.
    pub is_pruning_blocked: bool,
    pub spare_matcher_count: u64,
    is_log_voter: bool,
    started_at_us: u64,
    poll_at_us: u64,
    /// The events that arrived during a pause, oldest first.
    deferred_events: Vec<ProcessEvent>,
    /// The consecutive polls that had no output and left the deadline in the past.
    idle_poll_count: u32,
    /// The disk's write count at the start, and after each record of this process.
    pub(super) record_ends: Vec<u64>,
    pub(super) requested_record_count: u64,
    /// The vote log and the background jobs each have one thread.
    pub vote_log_busy_until_us: u64,
    pub(crate) background_busy_until_us: u64,
}

impl Process {
    fn update_log_heights(&mut self) {
        let Some(status) = self.replica.get_status().order_log else { return };
        let was_voter = std::mem::replace(&mut self.is_log_voter, status.is_voting);
        self.log_heights.committed = status.height;
        if !(was_voter && status.is_voting) {
            self.log_heights.deferrable = status.height;
        }
    }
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

    pub fn get_process(&mut self, node: NodeId) -> &mut Process {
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
        if machine.process.is_some()
            || !machine.is_deployed
            || now_us < machine.down_until_us
            || self.conditions.stopped_archives.contains(&node)
        {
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
            log_heights: LogHeights::default(),
            is_pruning_blocked: false,
            spare_matcher_count: 0,
            is_log_voter: false,
            started_at_us: now_us,
            poll_at_us: u64::MAX,
            deferred_events: Vec::new(),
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
        contents.relist_unread_data();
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
        if lost_count > 0 && !self.is_certificate_keeper(node) {
            // It counts as a holder again if it publishes the certificate after its restart.
            self.checkers.remove_certificate_holder(node);
        } else if lost_count > 0 {
            self.checkers.remove_holder_of_lost_batches(node, &self.nodes[node].disk);
        }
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
        let paused_until_us = machine.paused_until_us;
        let is_paused = self.get_now_us() < paused_until_us;
        let deferred_events = &mut self.get_process(node).deferred_events;
        if !is_paused {
            let mut events = std::mem::take(deferred_events).into_iter().chain([event]);
            return events.try_for_each(|event| self.apply_process_event(node, event));
        }
        let needs_resume = deferred_events.is_empty() || matches!(event, ProcessEvent::Resume);
        deferred_events.push(event);
        if needs_resume {
            self.schedule_process_event(node, paused_until_us, ProcessEvent::Resume);
        }
        Ok(())
    }

    fn apply_process_event(&mut self, node: NodeId, event: ProcessEvent) -> CheckResult {
        let machine = &self.nodes[node];
        let input = match event {
            ProcessEvent::Resume => return Ok(()),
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
            // A block from a vote log may have a new proof, or be final only now.
            let wall_time = self.get_wall_time();
            self.checkers.check_block(
                node,
                (tier, height),
                bytes,
                wall_time,
                &mut self.coverage,
            )?;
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
        process.update_log_heights();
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
}
