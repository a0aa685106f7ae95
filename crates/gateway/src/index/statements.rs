//! One account's balance changes, and its balances at a past height.
//!
//! The index writes no balance with a block, because that would cost several keys for each fill. A
//! past balance is instead a later one minus the changes in between. A long search stores the
//! balances that it passes, so the next one starts there. A busy account's are also stored as it
//! trades.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bexley_types::{
    AccountId, AssetId, BalanceChange, BlockHeight, MarketId, Timestamp,
    client_protocol::LedgerView,
};
use foldhash::HashMap;

use super::{
    BlockEntries, Index, IndexError, IndexState, RunOwner,
    funds::{POSITIONS_PER_BLOCK, Table},
    writes::encode_value,
};

/// The fills and transactions between two stored balances.
const ENTRIES_PER_STEP: usize = 10_000;
/// Bounds one call of `find_balances` to about 0.3 s.
const MAX_STEP_COUNT: usize = 20;
/// An account with this many new fills and transactions has its balances stored.
pub const BUSY_ENTRY_COUNT: u32 = 80_000;

/// Available plus locked atoms.
pub type Balances = BTreeMap<AssetId, i128>;

/// The fills and transactions written since `take_busy_accounts` last returned each account. The key
/// `None` is the fee account, which every fill changes.
#[derive(Default)]
pub(super) struct EntryCounts {
    counts: HashMap<Option<AccountId>, u32>,
    busy_keys: Vec<Option<AccountId>>,
}

impl EntryCounts {
    pub fn add_block(&mut self, entries: &BlockEntries) {
        let fill_keys =
            entries.fills.iter().flat_map(|it| it.iter_accounts().map(Some).chain([None]));
        let changes = entries
            .transactions
            .iter()
            .flat_map(|record| &record.funds.changes)
            .chain(&entries.move_changes);
        for key in fill_keys.chain(changes.map(|change| Some(change.account))) {
            let count = self.counts.entry(key).or_default();
            *count = count.saturating_add(1);
            self.busy_keys.extend((*count == BUSY_ENTRY_COUNT).then_some(key));
        }
    }
}

pub struct StatementReader<'a> {
    index: &'a Index,
    state: IndexState,
    account: AccountId,
    ledger: Arc<LedgerView>,
    /// The fee account of the fills of each height and the later ones.
    fee_accounts: BTreeMap<u64, AccountId>,
    /// The fills and transactions that this reader has read.
    pub entry_count: usize,
}

#[derive(Default)]
struct BlockItems {
    changes: Vec<BalanceChange>,
    fill_offsets: Vec<u64>,
}

/// All items of `heights`, which shrinks from its far end to keep them within `max_count`. It
/// keeps at least one block with items.
struct Window {
    heights: RangeInclusive<u64>,
    is_ascending: bool,
    max_count: usize,
    item_count: usize,
    blocks: BTreeMap<u64, BlockItems>,
}

impl Window {
    /// `entries` ascend.
    fn add_entries(
        &mut self,
        mut entries: impl DoubleEndedIterator<Item = Result<(u64, BlockItems), IndexError>>,
    ) -> Result<(), IndexError> {
        while let Some((height, items)) =
            if self.is_ascending { entries.next() } else { entries.next_back() }.transpose()?
            && self.heights.contains(&height)
        {
            self.item_count += items.changes.len() + items.fill_offsets.len();
            let block = self.blocks.entry(height).or_default();
            block.changes.extend(items.changes);
            block.fill_offsets.extend(items.fill_offsets);
            while self.item_count > self.max_count && self.blocks.len() > 1 {
                self.remove_farthest_block();
            }
        }
        Ok(())
    }

    fn remove_farthest_block(&mut self) {
        let (first, last) = self.heights.clone().into_inner();
        let removed =
            if self.is_ascending { self.blocks.pop_last() } else { self.blocks.pop_first() };
        let (height, items) = removed.expect("the window has a block");
        self.item_count -= items.changes.len() + items.fill_offsets.len();
        self.heights = if self.is_ascending { first..=height - 1 } else { height + 1..=last };
    }
}

/// The changes of each block of `heights` that has any, in execution order.
pub struct ChangePage {
    pub heights: RangeInclusive<u64>,
    pub blocks: Vec<(BlockHeight, Vec<BalanceChange>)>,
}

impl Index {
    /// Returns each account with at least `BUSY_ENTRY_COUNT` new entries, and resets its count.
    pub fn take_busy_accounts(&self, fee_account: AccountId) -> Vec<(AccountId, u32)> {
        let EntryCounts { counts, busy_keys } = &mut *self.entry_counts.lock();
        let entries = busy_keys.drain(..).filter_map(|key| counts.remove_entry(&key));
        entries.map(|(key, count)| (key.unwrap_or(fee_account), count)).collect()
    }

    /// Stores the `balances` after the block `height`.
    pub fn store_balances(
        &self,
        account: AccountId,
        BlockHeight(height): BlockHeight,
        balances: &Balances,
    ) -> Result<(), IndexError> {
        Ok(self
            .funds
            .insert(Table::Balances(account).create_key(height), encode_value(balances))?)
    }

    /// Returns the last height up to `max_height` with stored balances of `account`, or else 0.
    pub fn find_stored_height(
        &self,
        account: AccountId,
        max_height: BlockHeight,
    ) -> Result<BlockHeight, IndexError> {
        let last =
            self.scan_table::<Balances>(Table::Balances(account), 0, max_height.0).next_back();
        Ok(BlockHeight(last.transpose()?.map_or(0, |(height, _)| height)))
    }

    /// `ledger` lists the markets of every block that will be read.
    pub fn open_statement(
        &self,
        account: AccountId,
        ledger: Arc<LedgerView>,
        genesis_fee_account: AccountId,
    ) -> Result<StatementReader<'_>, IndexError> {
        let mut fee_accounts = BTreeMap::from([(0, genesis_fee_account)]);
        for entry in self.scan_table(Table::FeeAccounts, 0, u64::MAX) {
            let (position, fee_account) = entry?;
            fee_accounts.insert(position / POSITIONS_PER_BLOCK, fee_account);
        }
        let state = self.get_state();
        Ok(StatementReader { index: self, state, account, ledger, fee_accounts, entry_count: 0 })
    }

    /// Returns the last block up to `last_height` whose timestamp is below `time`, or else 0.
    pub fn find_height_before(
        &self,
        time: Timestamp,
        last_height: BlockHeight,
    ) -> Result<BlockHeight, IndexError> {
        let (mut low, mut high) = (0, last_height.0);
        while low < high {
            let middle = high - (high - low) / 2;
            match self.find_block(BlockHeight(middle))? {
                Some(block) if block.timestamp >= time => high = middle - 1,
                _ => low = middle,
            }
        }
        Ok(BlockHeight(low))
    }
}

impl StatementReader<'_> {
    /// The changes of a lower height are pruned.
    pub fn get_first_height(&self) -> BlockHeight {
        self.state.written.segments.get_first_height()
    }

    /// Reads whole blocks from one end of `heights`, up to about `max_count` fills and transactions.
    pub fn read_changes(
        &mut self,
        heights: RangeInclusive<u64>,
        is_ascending: bool,
        max_count: usize,
    ) -> Result<ChangePage, IndexError> {
        let (first, last) = heights.clone().into_inner();
        let mut window =
            Window { heights, is_ascending, max_count, item_count: 0, blocks: BTreeMap::new() };
        let table = Table::Changes(self.account);
        let positions = (first * POSITIONS_PER_BLOCK, (last + 1) * POSITIONS_PER_BLOCK - 1);
        window.add_entries(self.index.scan_table(table, positions.0, positions.1).map(
            |entry| {
                let (position, changes) = entry?;
                let changes: Vec<_> = changes;
                // A descending scan reverses the transactions of a block, which does not change a sum.
                Ok((position / POSITIONS_PER_BLOCK, BlockItems { changes, ..Default::default() }))
            },
        ))?;
        let (first_height, last_height) = window.heights.clone().into_inner();
        let moves = self.index.scan_table(Table::Moves(self.account), first_height, last_height);
        window.add_entries(moves.map(|entry| {
            entry.map(|(height, changes)| (height, BlockItems { changes, ..Default::default() }))
        }))?;
        self.add_fills(&mut window, RunOwner::Account(self.account), first..=last)?;
        self.add_fills(&mut window, RunOwner::Repeats, first..=last)?;
        for heights in self.list_fee_periods() {
            for market in (0..self.ledger.markets.len() as u16).map(MarketId) {
                self.add_fills(&mut window, RunOwner::Market(market), heights.clone())?;
            }
        }
        self.entry_count += window.item_count;
        Ok(ChangePage { blocks: self.read_blocks(window.blocks)?, heights: window.heights })
    }

    /// Returns the heights at which the account receives the fee of every fill.
    fn list_fee_periods(&self) -> Vec<RangeInclusive<u64>> {
        let last_heights = self.fee_accounts.keys().skip(1).map(|height| height - 1);
        (self.fee_accounts.iter().zip(last_heights.chain([u64::MAX])))
            .filter(|((_, account), _)| **account == self.account)
            .map(|((first, _), last)| *first..=last)
            .collect()
    }

    fn add_fills(
        &self,
        window: &mut Window,
        owner: RunOwner,
        heights: RangeInclusive<u64>,
    ) -> Result<(), IndexError> {
        let first = BlockHeight(*heights.start().max(window.heights.start()));
        let last = BlockHeight(*heights.end().min(window.heights.end()));
        window.add_entries(self.index.scan_runs(&self.state, owner, first..=last).map(|entry| {
            let (height, run) = entry?;
            let fill_offsets = run.into_iter().map(|(offset, _)| offset).collect();
            Ok((height.0, BlockItems { fill_offsets, ..Default::default() }))
        }))
    }

    fn read_blocks(
        &self,
        blocks: BTreeMap<u64, BlockItems>,
    ) -> Result<Vec<(BlockHeight, Vec<BalanceChange>)>, IndexError> {
        let mut reader = self.index.create_reader(&self.state);
        let read_block = |(height, BlockItems { mut changes, mut fill_offsets })| {
            let (_, &fee_account) =
                self.fee_accounts.range(..=height).next_back().expect("height 0 has an entry");
            fill_offsets.sort_unstable();
            fill_offsets.dedup();
            for offset in fill_offsets {
                let record = reader.read_record(BlockHeight(height), offset)?;
                if record.is_settled() {
                    let market = &self.ledger.markets[usize::from(record.id.market.0)];
                    let all_changes = (record.fill).iter_balance_changes(
                        record.id,
                        market,
                        record.fee_rates,
                        fee_account,
                    );
                    changes.extend(all_changes.filter(|change| change.account == self.account));
                }
            }
            Ok((BlockHeight(height), changes))
        };
        blocks.into_iter().map(read_block).collect()
    }

    /// Returns the balances after the block `height`, given those after a later written block. It
    /// returns `None` if that needs another call, which continues this one's work.
    pub fn find_balances(
        &mut self,
        BlockHeight(height): BlockHeight,
        (BlockHeight(later_height), later_balances): (BlockHeight, Balances),
    ) -> Result<Option<Balances>, IndexError> {
        let table = Table::Balances(self.account);
        let stored = self.index.scan_table(table, height, later_height).next().transpose()?;
        let (mut known_height, mut balances) = stored.unwrap_or((later_height, later_balances));
        for _ in 0..MAX_STEP_COUNT {
            let page = self.read_changes(height + 1..=known_height, false, ENTRIES_PER_STEP)?;
            for change in page.blocks.into_iter().flat_map(|(_, changes)| changes) {
                *balances.entry(change.asset).or_default() -= change.atoms;
            }
            known_height = page.heights.start() - 1;
            if known_height == height {
                return Ok(Some(balances));
            }
            self.index.store_balances(self.account, BlockHeight(known_height), &balances)?;
        }
        Ok(None)
    }
}
