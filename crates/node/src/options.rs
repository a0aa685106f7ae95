//! What the embedding program, and not the operator, decides about a node.

use std::fmt::Display;

use bexley_replica::{Now, Output, Replica, ReplicaSetup};

use crate::NodeError;

pub(crate) type ReplicaFactory = Box<
    dyn FnOnce(ReplicaSetup, Now, &mut Vec<Output>) -> Result<Box<dyn Replica>, NodeError> + Send,
>;

pub struct NodeOptions {
    pub(crate) create_replica: ReplicaFactory,
    /// Whether SIGTERM and SIGINT stop the node. The handlers stay for the life of the process.
    pub handles_signals: bool,
}

impl NodeOptions {
    /// `create_replica` is normally `bexley_replica::create_replica`. It runs on the replica
    /// thread.
    pub fn new<E: Display>(
        create_replica: impl FnOnce(ReplicaSetup, Now, &mut Vec<Output>) -> Result<Box<dyn Replica>, E>
        + Send
        + 'static,
    ) -> Self {
        let create_replica: ReplicaFactory = Box::new(|setup, now, outputs| {
            create_replica(setup, now, outputs)
                .map_err(|error| NodeError::ReplicaStart { reason: error.to_string() })
        });
        Self { create_replica, handles_signals: true }
    }
}
