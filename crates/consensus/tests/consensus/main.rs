//! Tests of the consensus core: seeded clusters on simulated time, and a model of the rules.

mod byzantine;
mod checker;
mod failover;
mod finality_lag;
mod harness;
mod liveness;
mod model;
mod near_leaders;
mod pipeline_model;
mod pipeline_recovery_model;
mod pipelining;
mod proposal_model;
mod random_faults;
mod recovery;
mod regional_roots;
mod restart;
mod single_node;
mod slowdowns;
mod topology;
