//! `bexley ledger` and `bexley market`.

use anyhow::{Context, Result};
use bexley_client::{Client, FillCursor, FillStatus};
use bexley_terminal::output::Output;
use bexley_types::{
    BookGeneration, FillId, MarketId,
    client_protocol::{LogPosition, OrderBookView},
};
use clap::{Args, Subcommand, value_parser};
use serde_json::json;

use super::text::{describe_staleness, format_book, format_fill, format_ledger, format_name};
use crate::chain::ChainOptions;

#[derive(Args)]
pub struct LedgerCommand {
    #[command(flatten)]
    chain: ChainOptions,
}

impl LedgerCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let ledger = self.chain.connect_client().await?.get_ledger().await?;
        let (staleness, mut report) = (describe_staleness(&ledger), json!(ledger));
        report["is_stale"] = staleness.is_some().into();
        output.print_result(&report, staleness.unwrap_or_default() + &format_ledger(&ledger))
    }
}

#[derive(Args)]
pub struct MarketCommand {
    #[command(subcommand)]
    action: MarketAction,
    #[command(flatten)]
    chain: ChainOptions,
}

#[derive(Subcommand)]
enum MarketAction {
    /// Show the order book
    Book {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
        /// The most price levels on each side
        #[arg(long, default_value_t = 10)]
        levels: u32,
    },
    /// Stream fills in match order: each as certified, then with its final status. With --json,
    /// each line is one object
    Fills(FillOptions),
}

#[derive(Args)]
struct FillOptions {
    /// The market's ID
    #[arg(long)]
    market: MarketId,
    /// The first fill_sequence [default: the next]
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    from_sequence: Option<u64>,
    /// The generation of --from-sequence [default: the current]
    #[arg(long, requires = "from_sequence")]
    book_generation: Option<BookGeneration>,
    /// Exit once this many fills have a final status [default: never]
    #[arg(long)]
    count: Option<u64>,
}

impl MarketCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let client = &self.chain.connect_client().await?;
        match self.action {
            MarketAction::Book { market, levels } => {
                let (_, book) = read_book(client, market, levels).await?;
                output.print_result(&book, format_book(&book))
            }
            MarketAction::Fills(options) => options.print_fills(client, output).await,
        }
    }
}

impl FillOptions {
    async fn print_fills(self, client: &Client, output: Output) -> Result<()> {
        let sequence = self.from_sequence.unwrap_or(1);
        let mut next_fill =
            create_fill_id(client, self.book_generation, self.market, sequence).await?;
        // After a forced closure, the new generation has no books until its first matchers are active.
        if self.from_sequence.is_none()
            && client.get_ledger().await?.find_generation_start(next_fill.book_generation).is_some()
        {
            let (position, book) = read_book(client, self.market, 0).await?;
            next_fill.book_generation = position.book_generation;
            next_fill.fill_sequence = book.next_fill_sequence;
        }
        let mut events = client.stream_fills(FillCursor { next_fill, height_hint: None });
        let mut final_count = 0;
        while self.count.is_none_or(|count| final_count < count) {
            let event = events.recv().await;
            final_count += u64::from(event.status != FillStatus::Certified);
            let text = format!(
                "{:9}  {}",
                format_name(&event.status),
                format_fill(&event.fill_id, &event.fill)
            );
            output.print_result(&event, text)?;
        }
        Ok(())
    }
}

/// Fails if `market` is not listed, because a stream would wait for it forever.
pub async fn create_fill_id(
    client: &Client,
    book_generation: Option<BookGeneration>,
    market: MarketId,
    fill_sequence: u64,
) -> Result<FillId> {
    let ledger = client.get_ledger().await?;
    ledger
        .markets
        .get(usize::from(market.0))
        .with_context(|| format!("market {market} is not listed"))?;
    Ok(FillId {
        book_generation: book_generation.unwrap_or(ledger.book_generation),
        market,
        fill_sequence,
    })
}

async fn read_book(
    client: &Client,
    market: MarketId,
    level_count: u32,
) -> Result<(LogPosition, OrderBookView)> {
    let (position, book) = client.get_order_book(market, level_count).await?;
    Ok((position, book.with_context(|| format!("market {market} has no book; it is not listed"))?))
}
