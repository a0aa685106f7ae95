//! The settlement chain's application: the ledger, and the inputs that wait for a block.

mod application;
mod batch_pool;
mod batch_puller;
mod epoch_end;
mod forwarder;
mod machine;
mod preexecutor;
mod queries;
#[cfg(test)]
mod tests;
mod transaction_meter;
mod transaction_pool;
mod validators;

pub(crate) use application::{SettlementApplication, SettlementEvent};
pub(crate) use batch_pool::{BatchSource, CertificateChecked};
pub(crate) use batch_puller::BatchPuller;
pub(crate) use machine::{BookStart, CheckedTransactions, is_invalid_signature};
pub(crate) use queries::answer_ledger_query;
pub(crate) use transaction_pool::{Submission, Submitter};
pub(crate) use validators::{TrackerCompletion, ValidatorTracker};

use crate::{
    ChainRecord, StartError,
    chain::{Chain, load_genesis_state, load_newest_snapshot},
    context::Context,
};
use bexley_types::{BlockHeader, BookGeneration, ReceiptBatch};

pub(crate) type SettlementChain = Chain<SettlementApplication>;

/// Loads the newest snapshot, or else the genesis ledger, and replays the stored blocks.
/// `feeds_order_log` makes the application keep what a matcher needs. An order log archive passes
/// its log's generation as `archived_generation`, and then replays the start of each later one.
pub(crate) fn load_settlement_chain(
    context: &mut Context<'_>,
    feeds_order_log: bool,
    archived_generation: Option<BookGeneration>,
    records: Vec<ChainRecord<ReceiptBatch>>,
) -> Result<(SettlementChain, SettlementApplication), StartError> {
    let environment = &*context.environment;
    let (config, genesis) = (environment.config.settlement.clone(), environment.genesis.clone());
    let (header, ledger) = match load_newest_snapshot::<SettlementApplication>(
        environment,
        config.is_archive,
        archived_generation,
    ) {
        Some(restored) => restored,
        None => {
            let ledger = load_genesis_state::<SettlementApplication>(environment);
            (BlockHeader::from_genesis(&genesis), ledger.ok_or(StartError::GenesisSnapshot)?)
        }
    };
    let mut application = SettlementApplication::new(context, &header, ledger, feeds_order_log)?;
    let mut chain = Chain::new(context, config, &mut application, header, records);
    application.get_tracker_mut().poll(context, &mut chain);
    if let Some(generation) = archived_generation {
        chain.require_book_starts_after(generation);
    }
    Ok((chain, application))
}
