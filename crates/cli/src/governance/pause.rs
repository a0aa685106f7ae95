//! `bexley governance pause`: the guardian's only command.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, ClientError};
use bexley_cluster::keys::load_signer;
use bexley_terminal::output::Output;
use bexley_types::{MAX_PAUSE_US, MarketId, SECOND_US, TransactionEffect, TransactionError};
use clap::{Args, builder::RangedU64ValueParser, value_parser};

use crate::trader::format_transaction;

#[derive(Args)]
pub struct PauseOptions {
    /// The guardian's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The markets' IDs
    #[arg(long, value_name = "MARKET", num_args = 1.., required_unless_present = "all_markets")]
    markets: Option<Vec<MarketId>>,
    /// Pause every open market
    #[arg(long, conflicts_with = "markets")]
    all_markets: bool,
    /// The ledger time after which they reopen. The guardian's budget can shorten it
    #[arg(long, value_parser = create_pause_parser())]
    duration_s: u64,
}

pub(super) fn create_pause_parser() -> RangedU64ValueParser {
    value_parser!(u64).range(1..=MAX_PAUSE_US / SECOND_US)
}

impl PauseOptions {
    pub async fn run_command(self, client: &Client, output: Output) -> Result<()> {
        let (signer, duration) = (load_signer(&self.key)?, Duration::from_secs(self.duration_s));
        let result = match client.pause_markets(&*signer, self.markets, duration).await {
            Err(
                error @ ClientError::TransactionFailed {
                    error: TransactionError::Unauthorized, ..
                },
            ) => {
                return Err(error).context("--key is not the guardian's; see `bexley ledger`");
            }
            result => result?,
        };
        let remaining_s = match result.effect {
            TransactionEffect::Paused { ends_at } => {
                ends_at.get_us_since(client.get_ledger_time()).div_ceil(SECOND_US)
            }
            _ => 0,
        };
        // It waits as for a revoked key: until no order can execute on a ledger without the block.
        ensure!(
            client.wait_for_revocation(result.height).await.is_ok(),
            "the pause is final at height {}, but the matchers have not confirmed it; they may \
             match orders until they have that block, or their ledger lease ends",
            result.height
        );
        let text =
            format!("{}\nThe pause ends in about {remaining_s} s", format_transaction(&result));
        output.print_result(&result, text)
    }
}
