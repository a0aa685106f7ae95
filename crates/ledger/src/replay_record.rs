//! The record of consumed batches and receipts.
//!
//! Batches and each market's receipts and fills are consumed strictly in sequence, so one counter
//! stands for all earlier IDs. The record's size depends only on the number of markets.

use std::num::NonZeroU64;

use bexley_types::{BatchHeader, Digest, MarketId, RejectionReason, RulesVersion};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchError, paged_vector::PagedVector};

/// The end of the chain of batch headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplayPosition {
    pub next_batch_sequence: u64,
    /// Zero before the first batch.
    pub last_header_digest: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplayRecord {
    pub(crate) position: ReplayPosition,
    /// The next sequence of `MarketId::UNLOCK`, followed by that of each listed market.
    pub(crate) next_sequences: PagedVector<u64>,
    /// Each market's next `fill_sequence` in this book generation. It is empty before rules version
    /// 3, and `None` in a market that traded before that version, until its next receipt.
    pub(crate) next_fill_sequences: PagedVector<Option<NonZeroU64>>,
}

impl ReplayRecord {
    pub fn new(market_count: usize) -> Self {
        let position = ReplayPosition { next_batch_sequence: 0, last_header_digest: Digest::ZERO };
        Self {
            position,
            next_sequences: std::iter::repeat_n(0, market_count + 1).collect(),
            next_fill_sequences: PagedVector::default(),
        }
    }

    pub fn get_position(&self) -> ReplayPosition {
        self.position
    }

    pub fn get_market_count(&self) -> Option<usize> {
        self.next_sequences.len().checked_sub(1)
    }

    pub fn get_next_sequence(&self, market: MarketId) -> Option<u64> {
        self.next_sequences.get(get_market_slot(market)).copied()
    }

    pub(crate) fn add_market(&mut self, rules_version: RulesVersion) {
        self.next_sequences.push(0);
        if rules_version.get_config().tracks_fill_sequences {
            self.next_fill_sequences.push(Some(NonZeroU64::MIN));
        }
    }

    /// Runs when rules version 3 starts.
    pub(crate) fn initialize_fill_sequences(&mut self) {
        self.next_fill_sequences = (self.next_sequences.iter().skip(1))
            .map(|next_sequence| (*next_sequence == 0).then_some(NonZeroU64::MIN))
            .collect();
    }

    /// Runs when a book generation starts.
    pub(crate) fn reset_fill_sequences(&mut self) {
        self.next_fill_sequences =
            self.next_fill_sequences.iter().map(|_| Some(NonZeroU64::MIN)).collect();
    }

    pub(crate) fn copy_receipt_sequences(&mut self, source: &Self) {
        assert_eq!(self.get_market_count(), source.get_market_count());
        *self = Self { position: self.position, ..source.clone() };
    }

    pub(crate) fn append_changes(&self, parent: &Self, bytes: &mut Vec<u8>) {
        let Self { position, next_sequences, next_fill_sequences } = self;
        position.serialize(bytes).expect("writing to a Vec cannot fail");
        next_sequences.append_changes(&parent.next_sequences, bytes);
        next_fill_sequences.append_changes(&parent.next_fill_sequences, bytes);
    }

    /// Accepts the next batch, and any later one, whose parent cannot be checked yet.
    pub fn check_batch(&self, header: &BatchHeader) -> Result<(), BatchError> {
        let ReplayPosition { next_batch_sequence: expected, last_header_digest } = self.position;
        if header.batch_sequence < expected {
            return Err(BatchError::SequenceUsed { actual: header.batch_sequence, expected });
        }
        if header.batch_sequence == expected && header.parent_digest != last_header_digest {
            let (actual, expected) = (header.parent_digest, last_header_digest);
            return Err(BatchError::WrongParent { actual, expected });
        }
        Ok(())
    }

    /// `digest` is that of `header`.
    pub fn consume_batch(
        &mut self,
        header: &BatchHeader,
        digest: Digest,
    ) -> Result<(), BatchError> {
        self.check_batch(header)?;
        let expected = self.position.next_batch_sequence;
        if header.batch_sequence != expected {
            return Err(BatchError::SequenceAhead { actual: header.batch_sequence, expected });
        }
        self.position =
            ReplayPosition { next_batch_sequence: expected + 1, last_header_digest: digest };
        Ok(())
    }

    #[inline]
    pub fn consume_receipt(
        &mut self,
        market: MarketId,
        sequence: u64,
    ) -> Result<(), RejectionReason> {
        let next_sequence = (self.next_sequences.get_mut(get_market_slot(market)))
            .ok_or(RejectionReason::UnknownMarket)?;
        if sequence != *next_sequence {
            return Err(RejectionReason::UnexpectedSequence);
        }
        *next_sequence += 1;
        Ok(())
    }

    /// Consumes a receipt's sequence and those of its fills. On `Err` nothing changed.
    #[inline]
    pub(crate) fn consume_fills_receipt(
        &mut self,
        (market, sequence): (MarketId, u64),
        first_fill_sequence: u64,
        fill_count: usize,
    ) -> Result<(), RejectionReason> {
        let index = usize::from(market.0);
        let Some(&expected) = self.next_fill_sequences.get(index) else {
            return self.consume_receipt(market, sequence);
        };
        let next_fill_sequence = NonZeroU64::new(first_fill_sequence)
            .filter(|first| expected.is_none_or(|expected| expected == *first))
            .and_then(|first| first.checked_add(fill_count as u64))
            .ok_or(RejectionReason::UnexpectedSequence)?;
        self.consume_receipt(market, sequence)?;
        self.next_fill_sequences[index] = Some(next_fill_sequence);
        Ok(())
    }
}

/// Maps `MarketId::UNLOCK` to 0.
#[inline]
fn get_market_slot(market: MarketId) -> usize {
    usize::from(market.0.wrapping_add(1))
}
