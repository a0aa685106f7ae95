//! The state from which the index resumes. Each market's part has its own key, so an idle one costs nothing.
//!
//! Releases up to 0.3.3 stored it all under another key, which later ones only read. After a rollback,
//! such a release therefore writes the later blocks again, in its own format.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bexley_types::{BlockHeight, BookGeneration, MarketId};
use fjall::{Keyspace, OwnedWriteBatch};
use imbl::OrdMap;

use super::{
    IndexError,
    candles::{MarketCandles, OpenCandles},
    fill_log::Segments,
    read_value,
    writes::encode_value,
};

pub const UNMERGED_CHECKPOINT_KEY: &str = "checkpoint";
const CHECKPOINT_KEY: &str = "merged_checkpoint";
const MARKET_KEY_PREFIX: &str = "market_state_";

pub type UnmergedCheckpoint = (
    BlockHeight,
    BookGeneration,
    u64,
    BTreeMap<MarketId, MarketCandles>,
    Segments,
    BTreeMap<(MarketId, BookGeneration), u64>,
);
type MarketState = (MarketId, Option<Arc<MarketCandles>>, Vec<((MarketId, BookGeneration), u64)>);

/// A clone shares the markets' parts.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub height: BlockHeight,
    pub book_generation: BookGeneration,
    pub fill_count: u64,
    pub open_candles: OpenCandles,
    pub segments: Segments,
    /// Outlives pruning, and so distinguishes a pruned fill from one that was never final.
    pub last_fill_sequences: OrdMap<(MarketId, BookGeneration), u64>,
}

impl Checkpoint {
    /// Also returns the last height that an earlier release wrote.
    pub fn load(metadata: &Keyspace) -> Result<(Self, BlockHeight), IndexError> {
        let unmerged: Option<UnmergedCheckpoint> = read_value(metadata, UNMERGED_CHECKPOINT_KEY)?;
        let (height, book_generation, fill_count, candles, segments, sequences) =
            unmerged.unwrap_or_default();
        let checkpoint = match Self::load_merged(metadata)? {
            checkpoint if checkpoint.height > height => checkpoint,
            _ => Self {
                height,
                book_generation,
                fill_count,
                open_candles: OpenCandles(candles.into_iter().collect()),
                segments,
                last_fill_sequences: sequences.into_iter().collect(),
            },
        };
        if checkpoint.height.0 == u64::MAX || !checkpoint.segments.is_valid_at(checkpoint.height) {
            return Err(IndexError::InvalidCheckpoint { height: checkpoint.height });
        }
        Ok((checkpoint, height))
    }

    fn load_merged(metadata: &Keyspace) -> Result<Self, IndexError> {
        let (height, book_generation, fill_count, segments) =
            read_value(metadata, CHECKPOINT_KEY)?.unwrap_or_default();
        let mut loaded = Self { height, book_generation, fill_count, segments, ..Self::default() };
        for entry in metadata.prefix(MARKET_KEY_PREFIX) {
            let (market, candles, sequences): MarketState = postcard::from_bytes(&entry.value()?)?;
            loaded.open_candles.0.extend(candles.map(|candles| (market, candles)));
            loaded.last_fill_sequences.extend(sequences);
        }
        Ok(loaded)
    }

    pub fn list_markets(&self) -> BTreeSet<MarketId> {
        self.last_fill_sequences.keys().map(|(market, _)| *market).collect()
    }

    pub fn insert_changes(
        &self,
        batch: &mut OwnedWriteBatch,
        metadata: &Keyspace,
        changed_markets: BTreeSet<MarketId>,
    ) {
        let totals = (self.height, self.book_generation, self.fill_count, &self.segments);
        batch.insert(metadata, CHECKPOINT_KEY, encode_value(&totals));
        for market in changed_markets {
            let keys = (market, BookGeneration(0))..=(market, BookGeneration(u32::MAX));
            let sequences = self.last_fill_sequences.range(keys).map(|(key, last)| (*key, *last));
            let state: MarketState =
                (market, self.open_candles.0.get(&market).cloned(), sequences.collect());
            let key = [MARKET_KEY_PREFIX.as_bytes(), &market.0.to_be_bytes()].concat();
            batch.insert(metadata, key, encode_value(&state));
        }
    }
}
