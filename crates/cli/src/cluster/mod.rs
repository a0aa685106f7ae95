//! Generates, starts, inspects and stops a cluster of node processes.

pub mod manifest;

pub use manifest::{Cluster, ClusterManifest, NodeEntry};
