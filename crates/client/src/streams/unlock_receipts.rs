//! Finds the outcome of an unlock's or a move's receipt in verified blocks.

use bexley_types::{
    BlockExtract, BlockHeight, BookGeneration, MarketId, ReceiptOutcome, RejectionReason,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{blocks::ChainReader, extracts::extract_market};
use crate::{Client, ClientError, verification::iter_final_receipts};

/// The receipt of an acked unlock or move. It can be stored, and waited for by another client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedReceipt {
    /// A later generation can reuse `sequence`.
    pub book_generation: BookGeneration,
    pub sequence: u64,
    /// No earlier block holds the receipt.
    pub from_height: BlockHeight,
}

/// Only `Settled` has moved funds. Every status is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptStatus {
    Settled,
    Expired,
    Rejected(RejectionReason),
    /// A forced closure ended its book generation first.
    Void,
}

/// The status of a receipt, and the verified block that determined it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "the funds have moved only if `status` is `Settled`"]
pub struct ResolvedReceipt {
    pub status: ReceiptStatus,
    pub height: BlockHeight,
}

impl From<ReceiptOutcome> for ReceiptStatus {
    fn from(outcome: ReceiptOutcome) -> Self {
        match outcome {
            ReceiptOutcome::Settled => Self::Settled,
            ReceiptOutcome::Expired => Self::Expired,
            ReceiptOutcome::Rejected(reason) => Self::Rejected(reason),
        }
    }
}

impl IssuedReceipt {
    /// `Void` is right only if no extract since `from_height` has omitted the receipt.
    fn find_resolution(&self, block: &BlockExtract) -> Option<ResolvedReceipt> {
        let found = iter_final_receipts(block).find(|found| {
            (found.batch.book_generation, found.receipt.market, found.receipt.sequence)
                == (self.book_generation, MarketId::UNLOCK, self.sequence)
        });
        let has_closed = block.header.as_settlement()?.book_generation > self.book_generation;
        let status =
            found.map(|it| it.outcome.into()).or(has_closed.then_some(ReceiptStatus::Void))?;
        Some(ResolvedReceipt { status, height: block.header.height })
    }
}

impl Client {
    /// Waits until verified blocks determine the receipt's status. After `WaitTimeout` it may still
    /// settle, and the call can be repeated.
    pub async fn wait_for_unlock_receipt(
        &self,
        receipt: IssuedReceipt,
    ) -> Result<ResolvedReceipt, ClientError> {
        let search_extracts = async {
            let market = Some(MarketId::UNLOCK);
            let mut reader = ChainReader::new(self.clone(), market, receipt.from_height);
            loop {
                if let Some(resolved) = receipt.find_resolution(&*reader.read_verified().await) {
                    return resolved;
                }
            }
        };
        let search = async {
            // A node can omit a receipt from an extract, but not from a whole block.
            if let Ok(resolved) =
                timeout(self.directory.options.attempt_timeout, search_extracts).await
                && resolved.status != ReceiptStatus::Void
            {
                return resolved;
            }
            let mut reader = ChainReader::new(self.clone(), None, receipt.from_height);
            loop {
                let block = extract_market(&*reader.read_verified().await, MarketId::UNLOCK);
                if let Some(resolved) = receipt.find_resolution(&block) {
                    return resolved;
                }
            }
        };
        let condition = format!("receipt {}, which may still settle", receipt.sequence);
        self.run_with_timeout(condition, search).await
    }
}
