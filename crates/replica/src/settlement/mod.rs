//! The settlement chain's application: the ledger, and the inputs that wait for a block.

mod application;
mod batch_pool;
mod batch_puller;
mod embedding_progress;
mod epoch_end;
mod forwarder;
#[cfg(test)]
mod keyed_tests;
mod machine;
mod omissions;
mod preexecutor;
mod queries;
mod reported_transactions;
mod stale_reports;
#[cfg(test)]
mod tests;
mod transaction_meter;
mod transaction_pool;
mod unstored_checkpoints;
mod validators;
mod waiting_transactions;

pub(crate) use application::{SettlementApplication, SettlementEvent};
pub(crate) use batch_pool::{BatchSource, CertificateChecked};
pub(crate) use batch_puller::BatchPuller;
pub(crate) use machine::{
    BookStart, CheckedTransactions, LedgerCommand, LedgerOutcome, is_invalid_signature,
};
pub(crate) use queries::answer_ledger_query;
pub(crate) use reported_transactions::{CheckedReport, ReportSource, limit_report};
pub(crate) use transaction_pool::{Forwarding, Submission, Submitter};
pub(crate) use validators::{TrackerCompletion, ValidatorTracker};

use crate::{
    ChainRecord, StartError,
    chain::{Chain, SnapshotLoader},
    context::{Context, Environment},
};
use bexley_ledger::Ledger;
use bexley_types::{BlockHeader, BookGeneration, ReceiptBatch};

pub(crate) type SettlementChain = Chain<SettlementApplication>;

/// Loads the newest snapshot up to `max_generation`, or else the genesis ledger.
pub(crate) fn load_ledger(
    environment: &Environment,
    max_generation: Option<BookGeneration>,
) -> Result<(BlockHeader, Ledger), StartError> {
    let (loader, config) = (SnapshotLoader::new(environment), &environment.config.settlement);
    let load_genesis = || {
        let ledger = loader.load_genesis_state::<SettlementApplication>()?;
        Some((BlockHeader::from_genesis(&environment.genesis), ledger))
    };
    (loader.load_newest_snapshot::<SettlementApplication>(config.is_archive, max_generation))
        .or_else(load_genesis)
        .ok_or(StartError::GenesisSnapshot)
}

/// The chain has yet to replay its stored blocks. `feeds_order_log` makes the application keep what
/// a matcher needs.
pub(crate) fn create_settlement_chain(
    context: &mut Context<'_>,
    (header, ledger): (BlockHeader, Ledger),
    feeds_order_log: bool,
    records: Vec<ChainRecord<ReceiptBatch>>,
) -> Result<(SettlementChain, SettlementApplication), StartError> {
    let config = context.environment.config.settlement.clone();
    let mut application = SettlementApplication::new(context, &header, ledger, feeds_order_log)?;
    Ok((Chain::new(context, config, &mut application, header, records), application))
}
