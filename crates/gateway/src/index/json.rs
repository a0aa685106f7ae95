//! Converts the index's records to the API's types.

use bexley_api::{BlockSummary, Candle, Fill, FillId, FillStatus, Int128, Uint64};
use bexley_types::Market;
use bexley_types::SECOND_US;

use super::{BlockRecord, CandleRecord, FillRecord, FillState};

impl From<&BlockRecord> for BlockSummary {
    fn from(record: &BlockRecord) -> Self {
        Self {
            height: Uint64(record.height.0),
            digest: hex::encode(record.digest),
            time_us: Uint64(record.timestamp.0),
            ledger_clock_us: record.ledger_clock.into(),
            proposer: record.proposer.0,
            signer_bitmap: hex::encode(&record.signer_bitmap),
            matcher_epoch: Uint64(record.matcher_epoch.0),
            book_generation: record.book_generation.0,
            transaction_count: record.transaction_count,
            receipt_count: record.receipt_count,
            fill_count: record.fill_count,
        }
    }
}

impl FillRecord {
    /// `markets` are by ID.
    pub fn describe_fill(&self, markets: &[Market]) -> Fill {
        let fees = (markets.get(usize::from(self.id.market.0)))
            .and_then(|market| self.fill.compute_net_fees(market, self.fee_rates));
        let [maker_fee, taker_fee] = [0, 1].map(|index| fees.map(|fees| fees[index]));
        let ((status, rejection_reason), height) = match self.state {
            FillState::Certified => ((FillStatus::Certified, None), None),
            FillState::Void => ((FillStatus::Void, None), None),
            FillState::Final { height, outcome } => {
                (FillStatus::describe_outcome(outcome), Some(Uint64(height.0)))
            }
        };
        Fill {
            id: FillId(self.id),
            market: self.id.market.0,
            fill_sequence: Uint64(self.id.fill_sequence),
            status,
            rejection_reason,
            time_us: Uint64(self.log_time.0),
            price_ticks: Uint64(self.fill.price_ticks),
            quantity_lots: Uint64(self.fill.quantity_lots),
            taker_side: self.fill.taker_side.into(),
            maker_account: self.fill.maker_account.0,
            maker_client_order_id: Uint64(self.fill.maker_client_order_id.0),
            taker_account: self.fill.taker_account.0,
            taker_client_order_id: Uint64(self.fill.taker_client_order_id.0),
            maker_fee_ppm: self.fee_rates.maker_ppm,
            taker_fee_ppm: self.fee_rates.taker_ppm,
            maker_fee: maker_fee.map(|(_, atoms)| Int128(atoms)),
            maker_fee_asset: maker_fee.map(|(asset, _)| asset.0),
            taker_fee: taker_fee.map(|(_, atoms)| Int128(atoms)),
            taker_fee_asset: taker_fee.map(|(asset, _)| asset.0),
            epoch: Uint64(self.epoch.0),
            receipt_sequence: Uint64(self.receipt_sequence),
            height,
        }
    }
}

impl From<CandleRecord> for Candle {
    fn from(record: CandleRecord) -> Self {
        Self {
            start_time_us: Uint64(record.start_s.saturating_mul(SECOND_US)),
            open_ticks: Uint64(record.open_ticks),
            high_ticks: Uint64(record.high_ticks),
            low_ticks: Uint64(record.low_ticks),
            close_ticks: Uint64(record.close_ticks),
            volume_lots: record.volume_lots.to_string(),
            turnover_tick_lots: record.turnover_tick_lots.to_string(),
            fill_count: Uint64(record.fill_count),
            is_closed: false,
        }
    }
}
