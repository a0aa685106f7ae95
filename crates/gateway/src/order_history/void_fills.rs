//! Removes from order records the fills that a forced closure has voided. See `journal/order-history.md`.
//!
//! The order log does not say which those are, and a stored record never changes. So each read compares
//! the records of ended book generations with the index. A market's void fills follow all its final ones.

use std::collections::{BTreeMap, HashMap};

use bexley_api::CloseReason;
use bexley_types::{
    AccountId, ClientOrderId, Fill, FillId, Market, Side, client_protocol::OrderStatus,
};

use super::records::OrderRecord;
use crate::index::{FillLookup, FillRecord, FillScope, Index, IndexError, PageRange};

/// The search for a market's final fills reads at most this many pages, from the closure backward.
const MAX_PAGE_COUNT: usize = 16;
const PAGE_LENGTH: usize = 1_000;

/// `records` are of `account`, and `markets` are the listings by ID.
pub fn remove_void_fills(
    index: &Index,
    markets: &[Market],
    account: AccountId,
    records: &mut [OrderRecord],
) -> Result<(), IndexError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for record in records.iter_mut().filter(|record| record.view.filled_lots > 0) {
        groups.entry((record.view.order.market, record.get_generation())).or_default().push(record);
    }
    for ((market, book_generation), mut records) in groups {
        let Some(fill_sequence) = index.find_closing_fill_sequence(market, book_generation) else {
            continue;
        };
        records.retain(|record| {
            let missed_end = record.missed_fills.map(|fills| fills.max_sequence);
            let end = record.fills.map(|fills| fills.last_sequence).or(missed_end);
            end.is_none_or(|end| end > fill_sequence)
        });
        if records.is_empty() {
            continue;
        }
        let last_fill = match index.find_fill(FillId { book_generation, market, fill_sequence })? {
            FillLookup::Final(record) => Some(record),
            _ => None,
        };
        // A fill's `log_time` is that of the end of its batch, which follows every earlier match.
        // The next generation, which closes the open orders, may start at an earlier time.
        records.retain(|record| {
            record.close_reason == Some(CloseReason::ForcedClosure)
                || last_fill.is_none_or(|last| record.updated_at >= last.log_time)
        });
        let is_of_last_block =
            |record: &OrderRecord| last_fill.is_some_and(|last| record.updated_at == last.log_time);
        let first_sequences = records.iter().filter_map(|record| {
            let first_sequence = record.fills.map(|fills| fills.first_sequence);
            first_sequence.or(is_of_last_block(record).then_some(0))
        });
        let first_sequence = first_sequences.min().unwrap_or(u64::MAX);
        let mut final_fills =
            FinalFills { first_sequence: fill_sequence + 1, ..Default::default() };
        if let Some(last_fill) = last_fill {
            final_fills.read_fills(index, account, last_fill, first_sequence)?;
        }
        for record in records {
            // Only a full batch ends within a block, and leaves some of that block's fills void.
            let is_final = record.fills.is_none()
                && is_of_last_block(record)
                && final_fills.sum_lots(record, 0) >= record.view.filled_lots;
            if !is_final {
                final_fills.correct_record(
                    record,
                    fill_sequence,
                    markets.get(usize::from(market.0)),
                );
            }
        }
    }
    Ok(())
}

/// An account's last final fills of one market and book generation.
#[derive(Default)]
struct FinalFills {
    /// None is missing from this sequence on.
    first_sequence: u64,
    by_order: HashMap<(ClientOrderId, Side), Vec<(u64, Fill)>>,
}

impl FinalFills {
    /// Reads from the market's `last_fill` back to `first_sequence`, as far as the limit and pruning allow.
    fn read_fills(
        &mut self,
        index: &Index,
        account: AccountId,
        last_fill: FillRecord,
        first_sequence: u64,
    ) -> Result<(), IndexError> {
        let FillId { book_generation, market, .. } = last_fill.id;
        let mut cursor = last_fill;
        self.add_fill(account, &last_fill);
        for _ in 0..MAX_PAGE_COUNT {
            if self.first_sequence <= first_sequence {
                break;
            }
            let scope = FillScope::Account(account, Some(market));
            let page = index.list_fills(scope, PageRange::Before(Some(cursor)), PAGE_LENGTH)?;
            let records = page.items.iter().rev();
            for record in records.take_while(|record| record.id.book_generation == book_generation)
            {
                self.add_fill(account, record);
            }
            match page.next_cursor.map(|id| index.find_fill(id)).transpose()? {
                Some(FillLookup::Final(next)) if next.id.book_generation == book_generation => {
                    cursor = next
                }
                _ => break,
            }
        }
        Ok(())
    }

    fn add_fill(&mut self, account: AccountId, &FillRecord { id, fill, .. }: &FillRecord) {
        self.first_sequence = id.fill_sequence;
        let key = match account {
            _ if account == fill.taker_account => (fill.taker_client_order_id, fill.taker_side),
            _ if account == fill.maker_account => {
                (fill.maker_client_order_id, fill.taker_side.get_opposite())
            }
            _ => return,
        };
        self.by_order.entry(key).or_default().push((id.fill_sequence, fill));
    }

    /// Yields the fills from `first_sequence` on that have the `client_order_id` and the side of `record`.
    fn iter_fills(&self, record: &OrderRecord, first_sequence: u64) -> impl Iterator<Item = &Fill> {
        let order = record.view.order;
        let fills = self.by_order.get(&(order.client_order_id, order.side)).into_iter().flatten();
        fills.filter(move |(sequence, _)| *sequence >= first_sequence).map(|(_, fill)| fill)
    }

    fn sum_lots(&self, record: &OrderRecord, first_sequence: u64) -> u64 {
        self.iter_fills(record, first_sequence).map(|fill| fill.quantity_lots).sum()
    }

    /// `last_sequence` is that of the market's last final fill. An order with a void fill was open at
    /// that one, so no other has had its `client_order_id` since its first fill. If some of its final
    /// fills are unknown, `filled_quote` is too.
    fn correct_record(
        &self,
        record: &mut OrderRecord,
        last_sequence: u64,
        market: Option<&Market>,
    ) {
        let first_sequence = record.fills.map_or(u64::MAX, |fills| fills.first_sequence);
        let missed_fills = record.missed_fills.filter(|fills| fills.max_sequence <= last_sequence);
        let final_lots =
            missed_fills.map_or(0, |fills| fills.lots) + self.sum_lots(record, first_sequence);
        // Its `last_sequence` was only a bound.
        if final_lots >= record.view.filled_lots {
            return;
        }
        let is_complete = record.fills.is_some()
            && record.missed_fills.is_none()
            && first_sequence >= self.first_sequence;
        let compute_quote = |fill: &Fill| {
            Some(u128::from(market?.compute_quote_amount(fill.price_ticks, fill.quantity_lots)?.0))
        };
        let quotes = self.iter_fills(record, first_sequence).map(compute_quote);
        record.filled_quote = quotes.sum::<Option<u128>>().filter(|_| is_complete);
        record.view.filled_lots = final_lots;
        // A closed record with an open status has an unknown outcome.
        (record.view.status, record.view.resting_lots) = (OrderStatus::Resting, 0);
        record.close_reason = Some(CloseReason::ForcedClosure);
    }
}
