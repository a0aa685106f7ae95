//! Starts many funded accounts of a generated cluster: each enables its automatic lock, waits for the
//! matchers to see it, and places a first order. The accounts are spread over the whole ledger, and
//! must not have sent a transaction.
//!
//! For each second of the schedule, it prints the errors and the latencies of both steps.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Result, ensure};
use bexley_client::{Client, ClientOptions, Trader, sign_owner_command};
use bexley_cluster::Cluster;
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::{
    AccountId, BlockHeight, ClientOrderId, MarketId, OwnerCommand, OwnerOperation, Side,
};
use clap::Parser;
use futures_util::future::try_join_all;
use tokio::{
    sync::OnceCell,
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};

#[global_allocator]
static ALLOCATOR: bexley_allocator::Allocator = bexley_allocator::Allocator;

/// Above the IDs of any generated trace, which may run beside this program.
const CLIENT_ORDER_ID: ClientOrderId = ClientOrderId(1 << 60);
/// A prime above any account count, so that its multiples visit distinct accounts.
const ACCOUNT_STRIDE: u64 = 4_294_967_311;
const TIMEOUT: Duration = Duration::from_secs(10);

/// The accounts of one settlement block share one wait for the matchers.
type HeightWaits = Mutex<BTreeMap<BlockHeight, Arc<OnceCell<()>>>>;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// SDK clients, each with its own connections.
    #[arg(long, default_value_t = 16)]
    clients: usize,
}

/// Returns the time from `scheduled_at` to the end of each step.
async fn start_trading(
    (client, waits): (Client, Arc<HeightWaits>),
    (account_seed, account): (u64, AccountId),
    market: MarketId,
    scheduled_at: Instant,
) -> Result<[Duration; 2]> {
    let signer = NativeCrypto.create_ed25519_signer(&derive_test_seed(account_seed, account));
    let command = OwnerCommand::new(account, 0, OwnerOperation::EnableAutomaticLock);
    let transaction = sign_owner_command(&*signer, client.get_chain_id(), command);
    let height = Box::pin(client.submit_transaction(transaction)).await?.height;
    let wait = waits.lock().expect("no holder panics").entry(height).or_default().clone();
    wait.get_or_try_init(|| Box::pin(client.wait_for_settlement_height(height))).await?;
    let trader = Trader::new(client, account, signer);
    let lock_latency = scheduled_at.elapsed();
    // The middle of a generated market is at 100,000 ticks.
    trader.place_market_order(CLIENT_ORDER_ID, market, Side::Buy, 100_000, 1).await?;
    Ok([lock_latency, scheduled_at.elapsed()])
}

fn print_second(second: u64, results: Vec<Result<[Duration; 2]>>) {
    let (mut latencies, mut error_counts) = (Vec::new(), BTreeMap::<_, u64>::new());
    for result in results {
        match result {
            Ok(step_latencies) => latencies.push(step_latencies),
            Err(error) => {
                *error_counts.entry(format!("{:.60}", error.to_string())).or_default() += 1
            }
        }
    }
    let [lock_ms, order_ms] = [0, 1].map(|step| {
        latencies.sort_by_key(|it| it[step]);
        let find_percentile = |percent| latencies.get(latencies.len() * percent / 100);
        [50, 99].map(|percent| find_percentile(percent).map_or(0, |it| it[step].as_millis()))
    });
    let started_count = latencies.len();
    let errors = Vec::from_iter(error_counts.into_iter().take(3));
    println!(
        "{second} s: {started_count} started; p50, p99 ms: lock {lock_ms:?}, order {order_ms:?}; {errors:?}"
    );
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { directory, accounts, seconds, clients } = Arguments::parse();
    let cluster = Cluster::open(&directory)?;
    let (account_count, account_seed) =
        (cluster.manifest.account_count, cluster.manifest.account_seed);
    ensure!(accounts <= account_count, "--accounts exceeds the cluster's {account_count}");
    let anchor = cluster.open_anchor();
    let connect = |_| anchor.connect_client(ClientOptions::default());
    let clients = try_join_all((0..clients.max(1)).map(connect)).await?;
    let market_count = clients[0].get_ledger().await?.markets.len() as u32;
    let (start, mut tasks, waits) = (Instant::now(), JoinSet::new(), Arc::<HeightWaits>::default());
    for (index, client) in (0..accounts).zip(clients.iter().cycle()) {
        let offset = Duration::from_secs(seconds.into()) * index / accounts;
        if start + offset > Instant::now() {
            sleep_until(start + offset).await;
        }
        let account =
            AccountId((u64::from(index) * ACCOUNT_STRIDE % u64::from(account_count)) as u32);
        let market = MarketId((index % market_count) as u16);
        let steps = start_trading(
            (client.clone(), waits.clone()),
            (account_seed, account),
            market,
            start + offset,
        );
        let steps = Box::pin(timeout_at(start + offset + TIMEOUT, steps));
        tasks.spawn(
            async move { (offset.as_secs(), steps.await.unwrap_or_else(|it| Err(it.into()))) },
        );
    }
    let mut results = BTreeMap::<_, Vec<_>>::new();
    for (second, result) in tasks.join_all().await {
        results.entry(second).or_default().push(result);
    }
    results.into_iter().for_each(|(second, results)| print_second(second, results));
    Ok(())
}
