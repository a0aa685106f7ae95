//! Drives the production replicas of both tiers with seeded faults, on simulated time.
//!
//! A run is a pure function of its [`Options`]. It injects faults, heals them, and then requires
//! the cluster to converge. `docs/simulator.md` lists the faults and the checks.

mod byzantine;
mod checkers;
mod cluster;
mod convergence;
mod event_queue;
mod faults;
mod latency;
mod log_capture;
mod random;
mod regions;
mod report;
mod scenario;
#[cfg(test)]
mod scripted_tests;
mod simulation;
mod workload;

pub use latency::{LatencyReport, Stage};
pub use report::{Coverage, Promise, Report, Violation};
pub use scenario::Options;
pub use simulation::run_simulation;
