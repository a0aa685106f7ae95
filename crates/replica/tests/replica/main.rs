//! One whole replica against a peer that the test simulates.

mod catch_up;
mod history_pipeline;
mod limits;
mod node;
mod order_log;
mod repair;
mod serving;
mod state_sync;
