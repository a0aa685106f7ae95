//! The replica thread. It owns the replica and the peer sockets, so a consensus message crosses no
//! thread boundary.
//!
//! Each pass handles completions and peer frames before a bounded group of client queries, and
//! sends the resulting frames before it lets the replica do expensive work.

mod clock;
mod effects;
mod inbox;
mod jobs;

#[cfg(test)]
mod tests;
mod thread_pool;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_network::PeerEvent;
use bexley_replica::{Input, Output, Replica, ReplicaSetup};
pub(crate) use effects::Effects;
pub(crate) use inbox::Inbox;

use self::clock::Clock;
use crate::{NodeError, context::NodeContext, options::ReplicaFactory};

/// Keeps the shared status fresh, which shows that the thread is not blocked.
const MAX_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Driver {
    context: Arc<NodeContext>,
    replica: Box<dyn Replica>,
    effects: Effects,
    clock: Clock,
    peer_events: Vec<PeerEvent>,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

impl Driver {
    /// Blocks while the replica loads its state.
    pub fn new(
        context: Arc<NodeContext>,
        effects: Effects,
        create_replica: ReplicaFactory,
        setup: ReplicaSetup,
    ) -> Result<Self, NodeError> {
        let clock = Clock::start();
        let mut outputs = Vec::new();
        let replica = create_replica(setup, clock.get_now(), &mut outputs)?;
        let (peer_events, inputs) = Default::default();
        Ok(Self { context, replica, effects, clock, peer_events, inputs, outputs })
    }

    fn publish_status(&self) {
        let (status, readiness) = (self.replica.get_status(), self.replica.get_readiness());
        self.context.status.set_status(
            status,
            readiness,
            self.effects.get_oldest_sync_request_time(),
        );
    }

    /// Runs until a stop is requested or the replica fails.
    pub fn run_loop(mut self) -> Result<(), NodeError> {
        self.effects.apply_outputs(&mut self.outputs)?;
        self.context.router.open();
        self.publish_status();
        loop {
            self.wait_for_inputs()?;
            let started_at = Instant::now();
            if let Some(outcome) = self.context.inbox.take_completions(&mut self.inputs) {
                return outcome;
            }
            self.effects.observe_syncs(&self.inputs);
            let events = self.peer_events.drain(..);
            self.inputs.extend(events.map(|event| self.effects.convert_peer_event(event)));
            self.handle_inputs()?;
            self.context.inbox.take_queries(&mut self.inputs);
            self.handle_inputs()?;
            self.replica.poll(self.clock.get_now(), &mut self.outputs);
            self.effects.apply_outputs(&mut self.outputs)?;
            self.publish_status();
            let busy_seconds = started_at.elapsed().as_secs_f64();
            self.context.metrics.loop_busy_time.inc_by(busy_seconds);
            self.context.metrics.loop_iteration_duration.observe(busy_seconds);
        }
    }

    fn wait_for_inputs(&mut self) -> Result<(), NodeError> {
        let delay_us = self.replica.get_deadline().get_us_since(self.clock.get_now().monotonic);
        let can_sleep = delay_us > 0 && self.context.inbox.prepare_sleep();
        let timeout = Duration::from_micros(if can_sleep { delay_us } else { 0 }).min(MAX_SLEEP);
        self.effects.poll_peers(timeout, &mut self.peer_events)
    }

    fn handle_inputs(&mut self) -> Result<(), NodeError> {
        let now = self.clock.get_now();
        for input in self.inputs.drain(..) {
            self.replica.handle_input(now, input, &mut self.outputs);
        }
        self.effects.apply_outputs(&mut self.outputs)
    }
}
