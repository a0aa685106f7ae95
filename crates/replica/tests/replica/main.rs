//! One whole replica against a peer that the test plays.

mod node;
mod serving;
mod state_sync;
