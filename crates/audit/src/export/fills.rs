//! Writes the fills of the receipts that settled.

use std::{
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use bexley_cluster::Cluster;
use bexley_terminal::output::{create_output_file, sync_output_file};
use bexley_types::{ReceiptOutcome, SettlementBlock};
use bexley_workload::trace::format_side;

use crate::history::{Freshness, VerifiedChain};

const HEADER: &str = "market,fill_sequence,maker_account,maker_client_order_id,taker_account,\
                      taker_client_order_id,taker_side,price_ticks,quantity_lots,book_generation,\
                      time_us";

/// Returns the row count.
pub fn export_fills(cluster: &Cluster, freshness: Freshness, path: &Path) -> Result<u64> {
    let mut chain = VerifiedChain::open(cluster, freshness, "Exporting fills")?;
    let describe_failure = || format!("cannot write {}", path.display());
    let mut output = BufWriter::new(create_output_file(path).with_context(describe_failure)?);
    writeln!(output, "{HEADER}").with_context(describe_failure)?;
    let mut row_count = 0;
    while let Some(block) = chain.read_block()? {
        row_count += write_fills(&mut output, &block).with_context(describe_failure)?;
    }
    chain.verify_finality()?;
    output
        .flush()
        .and_then(|()| sync_output_file(output.get_ref(), path))
        .with_context(describe_failure)?;
    Ok(row_count)
}

fn write_fills(output: &mut impl Write, block: &SettlementBlock) -> io::Result<u64> {
    let mut row_count = 0;
    for (batch, receipt, outcome) in block.iter_receipts() {
        for (fill_sequence, fill) in
            receipt.iter_fills().filter(|_| outcome == ReceiptOutcome::Settled)
        {
            writeln!(
                output,
                "{},{fill_sequence},{},{},{},{},{},{},{},{},{}",
                receipt.market,
                fill.maker_account,
                fill.maker_client_order_id,
                fill.taker_account,
                fill.taker_client_order_id,
                format_side(fill.taker_side),
                fill.price_ticks,
                fill.quantity_lots,
                batch.get_header().book_generation,
                batch.get_header().log_time.0
            )?;
            row_count += 1;
        }
    }
    Ok(row_count)
}
