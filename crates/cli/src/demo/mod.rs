//! `bexley demo`: one trade on a temporary cluster, from deposit to verified proof. Then bots
//! trade on it, and its web page gives every visitor the issuer's key, with which the page opens an
//! account for that visitor.
//!
//! Every node reads a pipe whose only write end is in this process, so it exits when the demo
//! does, even by SIGKILL.

mod bots;

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, Payment, Trader};
use bexley_cluster::{
    Cluster, InitOptions, Launcher, NodeFilter, Signal, accounts::QUOTE_ASSET, init_cluster,
    keys::load_signer, manifest::get_issuer_key_path, reserve_ports, start_cluster, stop_cluster,
};
use bexley_crypto::{CryptoProvider, Ed25519Signer, NativeCrypto};
use bexley_node::{NodeRole, keys::generate_seed};
use bexley_terminal::output::Output;
use bexley_types::{
    Amount, AssetId, ClientOrderId, FillId, IssuerOperation, KeyedOperation, LedgerTime, MarketId,
    NewOrder, ReceiptOutcome, SECOND_US, SelfTradeMode, Side, TimeInForce, TransactionEffect,
};
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};

use crate::trader::VerifiedProof;

const START_TIMEOUT: Duration = Duration::from_secs(180);
const MARKET: MarketId = MarketId(0);
const BASE_ASSET: AssetId = AssetId(1);
const DEPOSIT_AMOUNT: Amount = Amount(10_000_000);
const LOCK_DEADLINE: LedgerTime = LedgerTime(86_400 * SECOND_US);
const PRICE_TICKS: u64 = 100_000;
/// One per market.
const FIRST_PRICES_TICKS: [u64; 2] = [PRICE_TICKS, 25_200];
/// In the demo key's own account, of each base asset. The quote deposit is a hundred times as much.
const VISITOR_AMOUNT: Amount = Amount(1_000_000_000);
const BOT_AMOUNT: Amount = Amount(100_000_000_000_000);

#[derive(Args)]
pub struct DemoCommand {
    /// Stop after the proof, instead of at Ctrl-C
    #[arg(long)]
    exit: bool,
}

impl DemoCommand {
    pub async fn run_command(self, output: Output) -> Result<()> {
        let mut stop_signal = Box::pin(listen_for_stop_signal()?);
        let directory = (tempfile::Builder::new().prefix("bexley-demo-").tempdir())
            .context("cannot create a temporary directory")?;
        let mut options = InitOptions::new(directory.path());
        let ports = reserve_ports(options.count_port_slots())?;
        options.base_port = Some(ports.base_port);
        options.parameters.checkpoint_interval_ms = Some(15_000);
        options.markets = FIRST_PRICES_TICKS.len() as u16;
        options.demo_key_file = Some(get_issuer_key_path(directory.path()));
        let cluster = init_cluster(&options)?;
        let (pipe_reader, _pipe_writer) = io::pipe()?;
        let launcher =
            Launcher { parent_pipe: Some(pipe_reader), ..Launcher::for_current_executable()? };
        let mut result = tokio::select! {
            result = run_demo(&cluster, &launcher, output) => result,
            () = &mut stop_signal => Err(anyhow::anyhow!("interrupted")),
        };
        if result.is_ok() && !self.exit {
            tokio::select! {
                error = serve_visitors(&cluster) => result = error,
                () = stop_signal => {}
            }
        }
        // The directory is deleted next, so no node needs an orderly shutdown.
        result.and(stop_cluster(&cluster, &NodeFilter::default(), Signal::KILL).map(drop))
    }
}

/// Installs the handlers now, so that a signal during startup is not lost.
fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

async fn run_demo(cluster: &Cluster, launcher: &Launcher, output: Output) -> Result<()> {
    start_cluster(cluster, &NodeFilter::default(), launcher, START_TIMEOUT).await?;
    let genesis = &cluster.genesis;
    let (matcher_count, validator_count) =
        (genesis.matchers.members.len(), genesis.validators.len());
    eprintln!("{matcher_count} matchers and {validator_count} validators are running");
    let client = &cluster.connect_client().await?;
    let open_account = async |asset| {
        let deposits = [(asset, DEPOSIT_AMOUNT)];
        let trader = fund_trader(cluster, client, generate_signer()?, deposits).await?;
        let account = trader.get_account_id();
        eprintln!("Account {account} deposited and locked {DEPOSIT_AMOUNT} atoms of asset {asset}");
        anyhow::Ok(trader)
    };
    let (seller, buyer) = tokio::try_join!(open_account(BASE_ASSET), open_account(QUOTE_ASSET))?;
    place_order(&seller, Side::Sell, 25).await?;
    let fill_sequence = place_order(&buyer, Side::Buy, 10).await?;
    let fill_id =
        FillId { book_generation: client.get_book_generation(), market: MARKET, fill_sequence };
    let fill =
        client.get_verifier().verify_fill_proof(&client.get_fill_proof(fill_id, None).await?)?;
    ensure!(fill.outcome == ReceiptOutcome::Settled, "the fill's outcome is {:?}", fill.outcome);
    output.print_report(&VerifiedProof::Fill(fill))
}

/// Returns only with an error.
async fn serve_visitors(cluster: &Cluster) -> Result<()> {
    let client = &cluster.connect_client().await?;
    let fund_all_assets = |owner, Amount(atoms)| {
        let base_assets = (1..=cluster.manifest.market_count).map(AssetId);
        let base_deposits = base_assets.map(move |asset| (asset, Amount(atoms)));
        fund_trader(
            cluster,
            client,
            owner,
            base_deposits.chain([(QUOTE_ASSET, Amount(100 * atoms))]),
        )
    };
    let maker = fund_all_assets(generate_signer()?, BOT_AMOUNT).await?;
    let taker = fund_all_assets(generate_signer()?, BOT_AMOUNT).await?;
    fund_all_assets(load_signer(&get_issuer_key_path(&cluster.directory))?, VISITOR_AMOUNT).await?;
    print_next_steps(cluster);
    bots::run_bots(&maker, &taker, &FIRST_PRICES_TICKS).await;
    Ok(())
}

fn generate_signer() -> Result<Arc<dyn Ed25519Signer>> {
    Ok(NativeCrypto.create_ed25519_signer(&generate_seed()?))
}

/// Opens an account for `owner`, and locks each of `deposits`.
async fn fund_trader(
    cluster: &Cluster,
    client: &Client,
    owner: Arc<dyn Ed25519Signer>,
    deposits: impl IntoIterator<Item = (AssetId, Amount)>,
) -> Result<Trader> {
    let issuer = load_signer(&get_issuer_key_path(&cluster.directory))?;
    let mut trader = None;
    for (asset, amount) in deposits {
        let operation = IssuerOperation::Deposit { owner_key: owner.get_public_key(), amount };
        let payment =
            Payment::new(KeyedOperation::Issuer { asset, operation, reference: String::new() });
        let deposit = client.execute_payment(&*issuer, &payment, &mut None).await?.transaction;
        let TransactionEffect::Deposited { account } = deposit.effect else {
            anyhow::bail!("the deposit's effect is {:?}", deposit.effect);
        };
        let trader = trader.insert(Trader::new(client.clone(), account, owner.clone()));
        trader.lock_funds(asset, amount, LOCK_DEADLINE).await?;
    }
    trader.context("deposits is empty")
}

/// Returns the order's first `fill_sequence`, or 0 if it has no fill.
async fn place_order(trader: &Trader, side: Side, quantity_lots: u64) -> Result<u64> {
    let order = NewOrder {
        client_order_id: ClientOrderId(1),
        market: MARKET,
        side,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: PRICE_TICKS,
        quantity_lots,
    };
    let (account, effect) = (trader.get_account_id(), trader.place_order(order).await?);
    let verb = if side == Side::Buy { "bid for" } else { "offered" };
    eprintln!(
        "Account {account} {verb} {quantity_lots} lots at {PRICE_TICKS} ticks; {} filled",
        effect.filled_lots
    );
    Ok(effect.first_fill_sequence)
}

fn print_next_steps(cluster: &Cluster) {
    for url in cluster.list_nodes(NodeRole::Gateway).filter_map(|node| node.url.as_ref()) {
        eprintln!(
            "\nBots are trading. Watch, and trade with a funded account of your own, at {url}"
        );
    }
    eprintln!(
        "\nThe cluster runs until Ctrl-C. In another terminal, try:\n  \
         export BEXLEY_DIRECTORY={}\n  \
         bexley cluster status\n  \
         bexley market book --market 0\n  \
         bexley order place --account 0 --market 0 --side buy --price-ticks {PRICE_TICKS} --quantity-lots 5",
        cluster.directory.display()
    );
}
