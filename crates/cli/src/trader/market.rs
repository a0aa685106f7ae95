//! `bexley ledger` and `bexley market`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, FillCursor, FillStatus};
use bexley_terminal::output::Output;
use bexley_types::{
    BookGeneration, FillId, MarketId,
    client_protocol::{IdRange, LedgerPage, OrderBookView},
};
use clap::{Args, Subcommand, value_parser};
use serde_json::json;
use tokio::time::timeout;

use super::{
    account::SETTING_READ_TIMEOUT,
    text::{
        LedgerSettings, describe_staleness, format_auction, format_book, format_fill,
        format_ledger, format_market_controls, format_name, format_regions,
    },
};
use crate::chain::ChainOptions;

/// It exceeds the time that a silent matcher adds to two rounds of reads.
const BOOK_AGREEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// Old fills need no matcher, so the read that can save their search is optional.
const NEXT_FILL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same holds for the agreed ledger, whose read may wait for a silent node.
const HINT_LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct LedgerCommand {
    /// The lowest ID of the assets and markets to show
    #[arg(long, default_value_t = 0)]
    from_id: u16,
    /// The most assets, and the most markets, to show
    #[arg(long, default_value_t = 4_096)]
    limit: u16,
    #[command(flatten)]
    chain: ChainOptions,
}

impl LedgerCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let client = self.chain.connect_client().await?;
        let ids = IdRange { first: self.from_id, count: self.limit };
        let (ledger, settings, controls, regions) = tokio::join!(
            client.get_ledger(),
            timeout(SETTING_READ_TIMEOUT, client.get_ledger_settings_page(ids)),
            timeout(SETTING_READ_TIMEOUT, client.get_market_controls(ids)),
            timeout(SETTING_READ_TIMEOUT, client.get_regions())
        );
        let LedgerPage { view: ledger, asset_count, market_count, .. } =
            (*ledger?).clone().into_page(ids, ids);
        let settings = settings.ok().and_then(Result::ok).map(|view| match view {
            Some(view) => LedgerSettings {
                ledger_lease_us: view.ledger_lease_us,
                encryption_keys: view.encryption_keys,
            },
            None => LedgerSettings {
                ledger_lease_us: None,
                encryption_keys: vec![None; ledger.assets.len()],
            },
        });
        let (staleness, mut report) = (describe_staleness(&ledger), json!(ledger));
        report["is_stale"] = staleness.is_some().into();
        (report["asset_count"], report["market_count"]) = (asset_count.into(), market_count.into());
        report["settings"] = json!(settings);
        let controls = controls.ok().and_then(Result::ok);
        report["market_controls"] = json!(controls);
        let regions = regions.ok().and_then(Result::ok);
        report["regions"] = json!(regions);
        let next_id =
            ids.first.checked_add(ids.count).filter(|id| *id < asset_count.max(market_count));
        let next_page = next_id.map(|id| {
            format!("\n\nThe ledger has {asset_count} assets and {market_count} markets; continue with --from-id {id}")
        });
        let text = staleness.unwrap_or_default()
            + &format_ledger(&ledger, ids.first, settings.as_ref())
            + &next_page.unwrap_or_default()
            + &controls
                .map(|it| format_market_controls(&it, ledger.ledger_clock))
                .unwrap_or_default()
            + &regions.as_ref().map(format_regions).unwrap_or_default();
        output.print_result(&report, text)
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
    /// Show the auction's indicative price, or the prices that the circuit breaker permits
    Auction {
        /// The market's ID
        #[arg(long)]
        market: MarketId,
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
        match self.action {
            MarketAction::Book { market, levels } => {
                let book = read_book(&self.chain.connect_client().await?, market, levels).await?;
                output.print_result(&book, format_book(&book))
            }
            MarketAction::Auction { market } => {
                let client = self.chain.connect_client().await?;
                ensure!(client.has_sessions(), "the network has not activated rules version 4");
                let (position, status) = client.get_auction_status(market).await?;
                let status = status.with_context(|| describe_missing_book(market))?;
                output.print_result(&status, format_auction(&status, position.log_time))
            }
            MarketAction::Fills(options) => {
                options.print_fills(&self.chain.connect_history_client().await?, output).await
            }
        }
    }
}

impl FillOptions {
    async fn find_cursor(&self, client: &Client) -> Result<FillCursor> {
        let sequence = self.from_sequence.unwrap_or(1);
        let mut next_fill =
            create_fill_id(client, self.book_generation, self.market, sequence).await?;
        let ledger = match self.from_sequence {
            None => client.get_agreed_ledger().await?,
            Some(_) => match timeout(HINT_LEDGER_TIMEOUT, client.get_agreed_ledger()).await {
                Ok(Ok(ledger)) => ledger,
                _ => return Ok(FillCursor { next_fill, height_hint: None }),
            },
        };
        // After a forced closure, the new generation has no books until its first matchers are active.
        let is_future_fill = if ledger.find_generation_start(next_fill.book_generation).is_none() {
            next_fill.book_generation >= ledger.book_generation
        } else if self.from_sequence.is_none() {
            next_fill = (client.get_next_fill_id(self.market).await?)
                .with_context(|| describe_missing_book(self.market))?;
            true
        } else {
            let result = timeout(NEXT_FILL_TIMEOUT, client.get_next_fill_id(self.market)).await;
            matches!(result, Ok(Ok(Some(unmatched))) if unmatched <= next_fill)
        };
        // Without a hint, the stream reads back to the market's previous fill.
        Ok(FillCursor { next_fill, height_hint: is_future_fill.then_some(ledger.height) })
    }

    async fn print_fills(self, client: &Client, output: Output) -> Result<()> {
        let mut events = client.stream_fills(self.find_cursor(client).await?);
        let mut final_count = 0;
        while self.count.is_none_or(|count| final_count < count) {
            let event = events.recv_available().await?;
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
///
/// A fill's proof verifies itself, so only the default generation and that failure need f + 1 nodes.
pub async fn create_fill_id(
    client: &Client,
    book_generation: Option<BookGeneration>,
    market: MarketId,
    fill_sequence: u64,
) -> Result<FillId> {
    if let Some(book_generation) = book_generation
        && usize::from(market.0) < client.get_ledger().await?.markets.len()
    {
        return Ok(FillId { book_generation, market, fill_sequence });
    }
    let ledger = client.get_agreed_ledger().await?;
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

fn describe_missing_book(market: MarketId) -> String {
    format!("market {market} has no book; it is not listed")
}

async fn read_book(client: &Client, market: MarketId, level_count: u32) -> Result<OrderBookView> {
    let agreed = timeout(BOOK_AGREEMENT_TIMEOUT, client.get_agreed_order_book(market, level_count));
    let (_, book) = match agreed.await {
        Ok(result) => result?,
        // Matchers serve only their newest book, so honest ones can differ in every round.
        Err(_) => {
            let result = client.get_order_book(market, level_count).await?;
            eprintln!(
                "warning: no f + 1 matchers reported an equal book within {BOOK_AGREEMENT_TIMEOUT:?}, \
                 so this is one matcher's"
            );
            result
        }
    };
    book.with_context(|| describe_missing_book(market))
}
