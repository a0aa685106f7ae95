//! Converts the index's records to the API's types.

use bexley_api::{BlockSummary, Candle, Fill, FillId, FillStatus, Uint64};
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

impl From<&FillRecord> for Fill {
    fn from(record: &FillRecord) -> Self {
        let ((status, rejection_reason), height) = match record.state {
            FillState::Certified => ((FillStatus::Certified, None), None),
            FillState::Void => ((FillStatus::Void, None), None),
            FillState::Final { height, outcome } => {
                (FillStatus::describe_outcome(outcome), Some(Uint64(height.0)))
            }
        };
        Self {
            id: FillId(record.id),
            market: record.id.market.0,
            fill_sequence: Uint64(record.id.fill_sequence),
            status,
            rejection_reason,
            time_us: Uint64(record.log_time.0),
            price_ticks: Uint64(record.fill.price_ticks),
            quantity_lots: Uint64(record.fill.quantity_lots),
            taker_side: record.fill.taker_side.into(),
            maker_account: record.fill.maker_account.0,
            maker_client_order_id: Uint64(record.fill.maker_client_order_id.0),
            taker_account: record.fill.taker_account.0,
            taker_client_order_id: Uint64(record.fill.taker_client_order_id.0),
            maker_fee_ppm: record.fee_rates.maker_ppm,
            taker_fee_ppm: record.fee_rates.taker_ppm,
            epoch: Uint64(record.epoch.0),
            receipt_sequence: Uint64(record.receipt_sequence),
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
