//! One whole replica against a peer that the test plays.

mod limits;
mod node;
mod order_log;
mod serving;
mod state_sync;
