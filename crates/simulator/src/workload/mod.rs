//! The clients and the operator. They read nonces and epochs from the final chains, and send each
//! call to a random honest node, whatever its state.

mod bursts;
mod clients;
mod families;
mod keyed_commands;
mod operator;
mod payouts;
mod probe;
mod sessions;

pub(crate) use self::{
    clients::Clients,
    operator::Operator,
    sessions::{SessionClients, SessionEvent},
};

/// Account 0 collects the fees and trades in sessions, accounts 1 and 2 trade the probe, and the others trade at random.
pub(crate) const GENESIS_ACCOUNT_COUNT: u32 = 7;
const FIRST_TRADER_ACCOUNT: u32 = 3;
