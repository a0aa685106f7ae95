//! The production node, with a filter between its replica and its driver.
//!
//! Until it gets a fault command, the filter changes no input and no output.

pub mod control;
mod crash;
mod deliveries;
mod forger;
mod reorderer;
mod rewriter;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use bexley_cluster::{Cluster, manifest::CHAIN_NAME_PREFIX, node::NodeCommand};
use bexley_node::{NodeConfig, NodeOptions, read_genesis};
use bexley_replica::{
    Input, MatcherMessage, Now, Output, PeerMessage, Replica, ReplicaSetup, Role, create_replica,
};
use bexley_types::{
    Epoch, MonotonicTime, Tier, client_protocol::NodeStatus, decode_value, encode_value,
};

use self::{
    control::{FaultCommand, ProcessStart},
    deliveries::DeliveryFilter,
    reorderer::Reorderer,
    rewriter::Rewriter,
};
pub use self::{
    crash::HandoverStep, reorderer::MAX_COPY_DELAY_US, rewriter::FILLS_PER_ADDED_RECEIPT,
};
use crate::forgery::SetKeys;

/// In the node's directory.
const HOLD_FILE: &str = "hold-from";
/// If it exists there, the node starts as after `FaultCommand::ReorderRequests`.
const REORDER_FILE: &str = "reorder-requests";

struct FaultyReplica {
    replica: Box<dyn Replica>,
    node_directory: PathBuf,
    is_matcher: bool,
    process: ProcessStart,
    deliveries: DeliveryFilter,
    reorderer: Option<Reorderer>,
    crash_step: Option<(HandoverStep, Epoch)>,
    /// Set at the step. The crash follows one poll later, so that the step's frames leave.
    should_crash: bool,
}

pub fn run_node(command: NodeCommand) -> Result<()> {
    let chain_name = read_genesis(NodeConfig::load(&command.config)?.genesis_file)?.chain_name;
    ensure!(
        chain_name.starts_with(CHAIN_NAME_PREFIX),
        "chain {chain_name:?} is not from `cluster init`, and any client can inject faults into this node"
    );
    let node_directory = command.config.parent().context("--config has no parent")?.to_owned();
    command.run_command(NodeOptions::new(move |setup: ReplicaSetup, now: Now, outputs| {
        let hold_bytes = fs::read(node_directory.join(HOLD_FILE)).unwrap_or_default();
        let deliveries = DeliveryFilter::new(
            setup.node_signer.get_public_key(),
            setup.genesis.validators.iter().map(|member| member.node_key).collect(),
            decode_value(&hold_bytes).unwrap_or_default(),
        );
        let is_matcher = setup.config.role == Role::Matcher;
        let had_empty_disk = setup.vote_records.is_empty()
            && setup.store.list_block_ranges(Tier::Settlement).is_empty();
        let process = ProcessStart { started_at: now.wall, had_empty_disk };
        create_replica(setup, now, outputs).map(|replica| -> Box<dyn Replica> {
            Box::new(FaultyReplica {
                replica,
                reorderer: node_directory.join(REORDER_FILE).exists().then(Reorderer::default),
                node_directory,
                is_matcher,
                process,
                deliveries,
                crash_step: None,
                should_crash: false,
            })
        })
    }))
}

impl FaultyReplica {
    fn apply_command(
        &mut self,
        now: Now,
        command: FaultCommand,
        outputs: &mut Vec<Output>,
    ) -> Result<()> {
        match command {
            FaultCommand::GetReport => {}
            FaultCommand::HoldFrom(hold_from) => {
                fs::write(self.node_directory.join(HOLD_FILE), encode_value(&hold_from))?;
                self.deliveries.hold_from = hold_from;
            }
            FaultCommand::Deliver(certified) => {
                outputs.push(self.deliveries.deliver_batch(now.wall, certified));
            }
            FaultCommand::SendRequests(batch, recipients) => {
                let message = MatcherMessage::Requests { batch, previous: None };
                let frame = encode_value(&PeerMessage::Matcher(message)).into();
                outputs.push(Output::SendFrame { recipients, frame });
            }
            FaultCommand::ReorderRequests => _ = self.reorderer.get_or_insert_default(),
            FaultCommand::CrashAfter(step, epoch) => self.crash_step = Some((step, epoch)),
            FaultCommand::Forge(plan) => {
                (self.deliveries.forger.plan, self.deliveries.forger.counts) =
                    (plan, Default::default());
            }
            FaultCommand::Rewrite(plan) => {
                let cluster = Cluster::open(&self.node_directory.join("../.."))?;
                let keys = SetKeys::load(&cluster, &plan.matcher_set)?;
                self.deliveries.rewriter = Some(Rewriter::new(plan, keys));
            }
        }
        Ok(())
    }

    fn pass_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>) {
        self.run_filtered(now, outputs, |replica, outputs| {
            replica.handle_input(now, input, outputs)
        });
    }

    fn run_filtered(
        &mut self,
        now: Now,
        outputs: &mut Vec<Output>,
        run_replica: impl FnOnce(&mut dyn Replica, &mut Vec<Output>),
    ) {
        let mut unfiltered = Vec::new();
        run_replica(&mut *self.replica, &mut unfiltered);
        for output in unfiltered {
            self.should_crash |= self.crash_step.is_some_and(|(step, epoch)| {
                crash::find_step(&output, epoch, self.get_status().matcher_epoch) == Some(step)
            });
            if self.is_matcher {
                self.deliveries.filter_output(now.wall, output, outputs);
            } else {
                outputs.push(output);
            }
        }
    }
}

impl Replica for FaultyReplica {
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>) {
        if let Input::QueryReceived { caller, query } = &input
            && let Some(command) = FaultCommand::from_query(query)
        {
            let output = match self.apply_command(now, command, outputs) {
                Ok(()) => {
                    let response = self.deliveries.create_report(self.process).to_response();
                    Output::Respond { caller: *caller, response }
                }
                Err(error) => Output::Stop { reason: format!("a fault command failed: {error:#}") },
            };
            return outputs.push(output);
        }
        match (input, &mut self.reorderer) {
            (Input::RequestReceived { caller, signed, .. }, Some(reorderer)) => {
                reorderer.hold_request(now.monotonic, (caller, signed), outputs);
            }
            (input, _) => self.pass_input(now, input, outputs),
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        if self.should_crash {
            crash::kill_own_process();
        }
        while let Some(input) =
            self.reorderer.as_mut().and_then(|it| it.take_due_request(now.monotonic))
        {
            self.pass_input(now, input, outputs);
        }
        self.run_filtered(now, outputs, |replica, outputs| replica.poll(now, outputs));
    }

    fn get_deadline(&self) -> MonotonicTime {
        let release_at =
            self.reorderer.as_ref().map_or(MonotonicTime::MAX, Reorderer::get_deadline);
        if self.should_crash {
            MonotonicTime(0)
        } else {
            self.replica.get_deadline().min(release_at)
        }
    }

    fn get_status(&self) -> NodeStatus {
        self.replica.get_status()
    }
}
