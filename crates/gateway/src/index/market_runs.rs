//! For each pair with several markets, the order in which its settled fills moved between them.
//!
//! The table is never pruned. Each written block extends it. When a pair gets another market, or an
//! earlier release has written the index, the stored history supplies the missing runs. Such a release
//! may also have run since, so each start derives the runs of the retained fills again.

use std::collections::BTreeMap;

use bexley_types::{AssetId, BlockHeight, FillId, Market, MarketId, SECOND_US};
use fjall::{Keyspace, OwnedWriteBatch};
use serde::{Deserialize, Serialize};

use super::{
    FillLookup, FillRecord, FillScope, FillState, Index, IndexError, PageRange, read_value,
    writes::encode_value,
};

const KEY_PREFIX: &str = "market_runs_";
/// Rules version 1 allowed several open markets of a pair, and each fill may then start a run.
const MAX_RUN_COUNT: usize = 4_096;
const SEARCH_PAGE_SIZE: usize = 16;

/// Consecutive settled fills of a pair that are in one market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketRun {
    pub market: MarketId,
    /// Each is `None` if the fill was pruned before the run was recorded.
    pub first_fill: Option<FillId>,
    pub last_fill: Option<FillId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairRuns {
    markets: Vec<MarketId>,
    pub runs: Vec<MarketRun>,
    /// Whether runs beyond `MAX_RUN_COUNT` are omitted.
    pub is_truncated: bool,
    /// The last fill that `runs` covers.
    cursor: Option<FillRecord>,
}

/// The writer's copy of the tables.
#[derive(Default)]
pub(super) struct RunTables {
    /// By the pair's first market.
    pairs: BTreeMap<MarketId, PairRuns>,
    first_markets: BTreeMap<MarketId, MarketId>,
}

impl PairRuns {
    fn get_last_market(&self) -> Option<MarketId> {
        self.runs.last().map(|run| run.market)
    }

    fn push_run(&mut self, market: MarketId, first_fill: Option<FillId>) {
        self.is_truncated |= self.runs.len() == MAX_RUN_COUNT;
        if !self.is_truncated {
            self.runs.push(MarketRun { market, first_fill, last_fill: first_fill });
        }
    }

    /// Ignores a fill that it covers, as in a block that is written again after a restart.
    fn add_fill(&mut self, record: &FillRecord) {
        if self.is_truncated || self.cursor.is_some_and(|last| record.position <= last.position) {
            return;
        }
        self.cursor = Some(*record);
        match self.runs.last_mut().filter(|run| run.market == record.id.market) {
            Some(run) => run.last_fill = Some(record.id),
            None => self.push_run(record.id.market, Some(record.id)),
        }
    }
}

impl RunTables {
    pub fn load(metadata: &Keyspace) -> Result<Self, IndexError> {
        let mut tables = Self::default();
        for entry in metadata.prefix(KEY_PREFIX) {
            tables.insert_pair(postcard::from_bytes(&entry.value()?)?);
        }
        Ok(tables)
    }

    fn insert_pair(&mut self, pair: PairRuns) {
        self.first_markets.extend(pair.markets.iter().map(|market| (*market, pair.markets[0])));
        self.pairs.insert(pair.markets[0], pair);
    }

    pub fn insert_fills(
        &mut self,
        batch: &mut OwnedWriteBatch,
        metadata: &Keyspace,
        records: &[FillRecord],
    ) {
        let mut changed_pairs = Vec::new();
        for record in records.iter().filter(|record| record.is_settled()) {
            if let Some(first_market) = self.first_markets.get(&record.id.market)
                && let Some(pair) = self.pairs.get_mut(first_market).filter(|it| !it.is_truncated)
            {
                pair.add_fill(record);
                changed_pairs.push(*first_market);
            }
        }
        changed_pairs.sort_unstable();
        changed_pairs.dedup();
        for market in changed_pairs {
            batch.insert(metadata, create_pair_key(market), encode_value(&self.pairs[&market]));
        }
    }
}

fn create_pair_key(first_market: MarketId) -> String {
    format!("{KEY_PREFIX}{}", first_market.0)
}

/// Returns the ascending markets of each pair that has several.
pub fn list_relisted_pairs(markets: &[Market]) -> Vec<Vec<MarketId>> {
    let mut pairs = BTreeMap::<(AssetId, AssetId), Vec<MarketId>>::new();
    for (id, market) in (0..=u16::MAX).zip(markets) {
        pairs.entry((market.base_asset, market.quote_asset)).or_default().push(MarketId(id));
    }
    pairs.into_values().filter(|markets| markets.len() > 1).collect()
}

impl Index {
    /// Returns the runs of a pair from `list_relisted_pairs`, up to the written height. From
    /// its first call on, each block extends them.
    pub fn read_pair_runs(&self, markets: &[MarketId]) -> Result<PairRuns, IndexError> {
        let key = create_pair_key(markets[0]);
        let is_tracked = |pair: &PairRuns| pair.markets.len() >= markets.len();
        if let Some(pair) = read_value(&self.metadata, &key)?.filter(is_tracked) {
            return Ok(pair);
        }
        let mut writer = self.writer.lock();
        let mut pair = writer.run_tables.pairs.get(&markets[0]).cloned().unwrap_or_default();
        if !is_tracked(&pair) {
            pair.markets = markets.to_vec();
            if pair.runs.is_empty() {
                self.add_pruned_runs(&mut pair)?;
            }
            self.add_retained_runs(&mut pair)?;
            self.metadata.insert(key, encode_value(&pair))?;
            writer.run_tables.insert_pair(pair.clone());
        }
        Ok(pair)
    }

    /// Replaces the runs whose first fill is not pruned.
    pub(super) fn refresh_retained_runs(&self) -> Result<(), IndexError> {
        let mut writer = self.writer.lock();
        for (market, stored) in &mut writer.run_tables.pairs {
            if stored.is_truncated {
                continue;
            }
            let mut pair = PairRuns { cursor: None, ..stored.clone() };
            while let Some(id) = pair.runs.last().and_then(|run| run.first_fill)
                && self.find_fill(id)? != FillLookup::Pruned
            {
                pair.runs.pop();
            }
            self.add_retained_runs(&mut pair)?;
            if pair != *stored {
                self.metadata.insert(create_pair_key(*market), encode_value(&pair))?;
                *stored = pair;
            }
        }
        Ok(())
    }

    /// Only candles remain of pruned fills. They cannot show two moves within one second.
    fn add_pruned_runs(&self, pair: &mut PairRuns) -> Result<(), IndexError> {
        let mut ends_s = BTreeMap::new();
        for &market in &pair.markets {
            let record = self.find_settled_fill(market, PageRange::After(None))?;
            ends_s.insert(market, record.map_or(u64::MAX, |it| it.log_time.0 / SECOND_US));
        }
        let mut last_start_s = 0;
        while self.get_first_fill_height() > BlockHeight(1) && !pair.is_truncated {
            let mut starts = Vec::new();
            for (&market, &end_s) in &ends_s {
                // A market's run may end in the second in which the next run starts.
                let has_run = pair.runs.iter().any(|run| run.market == market);
                let start_s = self.find_trade_second(market, last_start_s + u64::from(has_run))?;
                let is_start = |s: &u64| *s < end_s && pair.get_last_market() != Some(market);
                starts.extend(start_s.filter(is_start).map(|start_s| (start_s, market)));
            }
            let Some((start_s, market)) = starts.into_iter().min() else { break };
            pair.push_run(market, None);
            last_start_s = start_s;
        }
        Ok(())
    }

    /// Reads only the first and the last fill of each run.
    fn add_retained_runs(&self, pair: &mut PairRuns) -> Result<(), IndexError> {
        while !pair.is_truncated {
            let mut starts = Vec::new();
            for &market in pair.markets.iter().filter(|id| pair.get_last_market() != Some(**id)) {
                starts.extend(self.find_settled_fill(market, PageRange::After(pair.cursor))?);
            }
            let start = starts.into_iter().min_by_key(|record| record.position);
            if let Some(market) = pair.get_last_market()
                && let Some(record) = self.find_settled_fill(market, PageRange::Before(start))?
            {
                pair.add_fill(&record);
            }
            let Some(start) = start else { break };
            pair.add_fill(&start);
        }
        Ok(())
    }

    /// Returns the written, settled fill that is next to the cursor of `range`.
    fn find_settled_fill(
        &self,
        market: MarketId,
        mut range: PageRange<FillRecord>,
    ) -> Result<Option<FillRecord>, IndexError> {
        let written_height = self.get_height();
        let is_selected = |record: &&FillRecord| {
            record.is_settled()
                && matches!(record.state, FillState::Final { height, .. } if height <= written_height)
        };
        loop {
            let mut page = self.list_fills(FillScope::Market(market), range, SEARCH_PAGE_SIZE)?;
            let is_forward = matches!(range, PageRange::After(_));
            if !is_forward {
                page.items.reverse();
            }
            let record = page.items.iter().find(is_selected).copied();
            if record.is_some() || page.next_cursor.is_none() {
                return Ok(record);
            }
            let cursor = page.items.pop();
            range = if is_forward { PageRange::After(cursor) } else { PageRange::Before(cursor) };
        }
    }
}

#[cfg(test)]
mod tests {
    use bexley_ledger::fixtures::create_fill;
    use bexley_types::{BookGeneration, Epoch, FeeRates, ReceiptOutcome, Timestamp};
    use tempfile::TempDir;

    use super::*;
    use crate::index::{BlockEntries, BlockRecord, writes::CHECKPOINT_INTERVAL};

    const MARKETS: [MarketId; 3] = [MarketId(0), MarketId(1), MarketId(2)];
    const HOUR_US: u64 = 3_600 * SECOND_US;

    /// Writes a block with a fill in `market`, whose `fill_sequence` is the height.
    fn write_fill(index: &Index, market: u16, time_us: u64, outcome: ReceiptOutcome) {
        let (height, timestamp) = (index.get_height().next(), Timestamp(HOUR_US + time_us));
        let (book_generation, market) = (BookGeneration(0), MarketId(market));
        let record = FillRecord {
            id: FillId { book_generation, market, fill_sequence: height.0 },
            position: height.0,
            fill: create_fill(1, 2, 100, 1),
            fee_rates: FeeRates::default(),
            epoch: Epoch(0),
            receipt_sequence: height.0,
            log_time: timestamp,
            state: FillState::Final { height, outcome },
        };
        let block = BlockRecord { height, timestamp, ..BlockRecord::default() };
        index.stage_block(BlockEntries { block, fills: vec![record], ..BlockEntries::default() });
        index.writer.lock().last_checkpoint_time -= CHECKPOINT_INTERVAL;
        index.write_staged_block().unwrap();
    }

    /// Returns each run's market, and its first and last `fill_sequence`, or 0.
    fn list_runs(index: &Index) -> Vec<(u16, [u64; 2])> {
        let runs = index.read_pair_runs(&MARKETS).unwrap().runs.into_iter();
        let get_sequence = |id: Option<FillId>| id.map_or(0, |id| id.fill_sequence);
        runs.map(|run| (run.market.0, [run.first_fill, run.last_fill].map(get_sequence))).collect()
    }

    #[test]
    fn runs_depend_neither_on_the_first_read_nor_on_a_restart() {
        let markets = [0, 0, 1, 1, 0, 2, 0, 2, 1];
        for first_read_index in 0..=markets.len() {
            let directory = TempDir::new().unwrap();
            let mut index = Index::open(directory.path(), 0).unwrap();
            for (fill_index, market) in markets.into_iter().enumerate() {
                if fill_index == first_read_index {
                    list_runs(&index);
                    drop(index);
                    index = Index::open(directory.path(), 0).unwrap();
                }
                let is_expired = fill_index == 5;
                let outcome =
                    if is_expired { ReceiptOutcome::Expired } else { ReceiptOutcome::Settled };
                write_fill(&index, market, 0, outcome);
            }
            let expected = [(0, [1, 2]), (1, [3, 4]), (0, [5, 7]), (2, [8, 8]), (1, [9, 9])];
            assert_eq!(list_runs(&index), expected, "{first_read_index}");
        }
    }

    #[test]
    fn a_start_adds_the_fills_that_an_earlier_release_wrote_after_a_rollback() {
        for has_later_fill in [false, true] {
            let directory = TempDir::new().unwrap();
            let index = Index::open(directory.path(), 0).unwrap();
            write_fill(&index, 0, 0, ReceiptOutcome::Settled);
            list_runs(&index);
            let tables = std::mem::take(&mut index.writer.lock().run_tables);
            for market in [0, 1, 1] {
                write_fill(&index, market, 0, ReceiptOutcome::Settled);
            }
            // Release 0.4.0 extended the outdated table.
            if has_later_fill {
                index.writer.lock().run_tables = tables;
                write_fill(&index, 1, 0, ReceiptOutcome::Settled);
            }
            drop(index);
            let index = Index::open(directory.path(), 0).unwrap();
            assert_eq!(list_runs(&index), [(0, [1, 2]), (1, [3, index.get_height().0])]);
        }
    }

    #[test]
    fn runs_within_one_second_outlive_their_fills() {
        let directory = TempDir::new().unwrap();
        let index = Index::open(directory.path(), 1).unwrap();
        list_runs(&index);
        for (market, hours) in [(0, 0), (1, 0), (0, 0), (1, 0), (1, 2), (1, 4), (1, 6)] {
            write_fill(&index, market, hours * HOUR_US, ReceiptOutcome::Settled);
        }
        assert!(index.get_first_fill_height() > BlockHeight(4));
        let expected = [(0, [1, 1]), (1, [2, 2]), (0, [3, 3]), (1, [4, 7])];
        assert_eq!(list_runs(&index), expected);
        drop(index);
        assert_eq!(list_runs(&Index::open(directory.path(), 1).unwrap()), expected);
    }

    #[test]
    fn candles_supply_the_runs_that_an_earlier_release_has_pruned() {
        let directory = TempDir::new().unwrap();
        let index = Index::open(directory.path(), 1).unwrap();
        for (hours, market) in (0..).zip([2, 0, 1, 0, 0, 0, 0, 1]) {
            write_fill(&index, market, hours * HOUR_US, ReceiptOutcome::Settled);
        }
        let expected = [(2, [0, 0]), (0, [0, 0]), (1, [0, 0]), (0, [0, 7]), (1, [8, 8])];
        assert_eq!(list_runs(&index), expected);
    }
}
