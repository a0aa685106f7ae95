//! Writes a trace.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use bexley_terminal::output::{create_output_file, sync_output_file};
use bexley_types::{Action, SelfTradeMode, Side, TimeInForce};

use super::{COLUMN_NAMES, TraceRow};

/// Call [`TraceWriter::finish`] to learn whether the last rows were written.
pub struct TraceWriter {
    path: PathBuf,
    output: BufWriter<File>,
    row_count: u64,
}

impl TraceWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = create_output_file(path)
            .with_context(|| format!("cannot create trace {}", path.display()))?;
        let mut output = BufWriter::with_capacity(1 << 20, file);
        writeln!(output, "{}", COLUMN_NAMES.join(","))?;
        Ok(Self { path: path.to_owned(), output, row_count: 0 })
    }

    /// Fails for an action that the format cannot express.
    pub fn write_row(&mut self, row: &TraceRow) -> Result<()> {
        self.row_count += 1;
        self.format_row(row).with_context(|| self.describe_failure())
    }

    /// Returns the row count.
    pub fn finish(mut self) -> Result<u64> {
        self.output
            .flush()
            .and_then(|()| sync_output_file(self.output.get_ref(), &self.path))
            .with_context(|| self.describe_failure())?;
        Ok(self.row_count)
    }

    fn describe_failure(&self) -> String {
        format!("cannot write trace {}", self.path.display())
    }

    fn format_row(&mut self, &TraceRow { time_us, account, action }: &TraceRow) -> Result<()> {
        let output = &mut self.output;
        write!(output, "{time_us},{account},")?;
        match action {
            Action::Place(order) if order.self_trade_mode == SelfTradeMode::default() => {
                let side = format_side(order.side);
                let time_in_force = match order.time_in_force {
                    TimeInForce::Gtc => "gtc",
                    TimeInForce::Ioc => "ioc",
                    TimeInForce::Fok => "fok",
                    TimeInForce::PostOnly => "post_only",
                    TimeInForce::GoodTillTime { .. } => bail!("a trace has no row for {action:?}"),
                };
                writeln!(
                    output,
                    "place,{},{},{side},{time_in_force},{},{}",
                    order.client_order_id, order.market, order.price_ticks, order.quantity_lots
                )?;
            }
            Action::Amend { client_order_id, market, price_ticks, quantity_lots } => {
                writeln!(
                    output,
                    "amend,{client_order_id},{market},,,{price_ticks},{quantity_lots}"
                )?;
            }
            Action::Cancel { client_order_id, market } => {
                writeln!(output, "cancel,{client_order_id},{market},,,,")?;
            }
            Action::CancelAll { market: Some(market) } => {
                writeln!(output, "cancel_all,,{market},,,,")?;
            }
            _ => bail!("a trace has no row for {action:?}"),
        }
        Ok(())
    }
}

pub fn format_side(side: Side) -> &'static str {
    if side == Side::Buy { "buy" } else { "sell" }
}
