//! `bexley transaction`, which finds a ledger transaction, and the report of a successful one.

use anyhow::{Context, Result};
use bexley_client::{FinalTransaction, TransactionRecord};
use bexley_terminal::output::Output;
use bexley_types::{BlockHeight, Digest, TransactionEffect};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::{Value, json};

use super::text::format_transaction;
use crate::chain::ChainOptions;

#[derive(Args)]
pub struct TransactionCommand {
    #[command(subcommand)]
    action: TransactionAction,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Subcommand)]
enum TransactionAction {
    /// Find a transaction in verified blocks, and print its outcome
    Show {
        /// The transaction's digest in hexadecimal
        digest: Digest,
        /// The first height to search [default: search backward from the newest block]
        #[arg(long)]
        from_height: Option<BlockHeight>,
    },
}

/// A successful transaction, as a command prints it.
#[derive(Clone, Copy, Serialize)]
#[serde(into = "Value")]
pub struct TransactionReport {
    pub transaction: FinalTransaction,
    pub digest: Digest,
}

/// A withdrawal's `effect` is `applied` under every rules version, and its number is a further field.
impl From<TransactionReport> for Value {
    fn from(TransactionReport { transaction, digest }: TransactionReport) -> Self {
        let FinalTransaction { height, effect } = transaction;
        let mut report = json!({ "height": height, "effect": effect, "digest": digest });
        if let TransactionEffect::Withdrawn { payout_sequence } = effect {
            report["effect"] = json!(TransactionEffect::Applied);
            report["payout_sequence"] = json!(payout_sequence);
        }
        report
    }
}

impl TransactionCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let TransactionAction::Show { digest, from_height } = self.action;
        let client = self.chain.connect_client().await?;
        let record = client.find_transaction(digest, from_height).await?.with_context(|| {
            format!(
                "no searched block holds transaction {digest}; it can still execute, until it \
                 expires or its nonce or deposit_sequence is used"
            )
        })?;
        let TransactionRecord { height, transaction, outcome, .. } = record;
        let mut report = match outcome {
            Ok(effect) => {
                TransactionReport { transaction: FinalTransaction { height, effect }, digest }
                    .into()
            }
            Err(_) => json!({ "digest": digest, "height": height, "effect": null }),
        };
        report["error"] = json!(outcome.as_ref().err());
        report["transaction"] = json!(transaction);
        let summary = match outcome {
            Ok(effect) => format_transaction(&FinalTransaction { height, effect }),
            Err(error) => format!("Failed at height {height}: {error}"),
        };
        output.print_result(&report, format!("{summary}\n{:#}", report["transaction"]))
    }
}
