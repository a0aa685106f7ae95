//! Open-loop traffic of ordinary accounts, whose outcomes show what a flood costs the others.
//!
//! One maker sends a tenth of the actions. Each account places a bid below the market and later
//! cancels it, so none earns allowance by fees. Latency runs from the scheduled time.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bexley_client::{AttemptEvent, AttemptKind, Client, ClientOptions, Trader};
use bexley_types::{
    AccountId, Action, ClientOrderId, MarketId, RequestError, Side, client_protocol::Response,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{accounts::Accounts, http::GatewayClient};
use crate::harness::{Harness, OrderSender, create_order};

/// The maker is the first.
pub const ACCOUNT_COUNT: u32 = 900;
const GATEWAY_ACTIONS_PER_SECOND: u64 = 100;
const TRANSFERS_PER_SECOND: u64 = 10;
const BID_PRICE_TICKS: u64 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Path {
    Matcher,
    Gateway,
    Validator,
}

struct Sample {
    path: Path,
    scheduled_at: Instant,
    outcome: Option<Result<Duration, String>>,
}

/// By index. A `Vec` would stall the sender for over 100 ms each time that it doubles.
#[derive(Clone, Default)]
struct SampleLog(Arc<Mutex<BTreeMap<usize, Sample>>>);

impl SampleLog {
    /// Returns the function that records the outcome.
    fn start_sample(&self, path: Path, scheduled_at: Instant) -> impl FnOnce(Result<()>) + use<> {
        let (log, mut samples) = (self.clone(), self.0.lock().expect("no holder panics"));
        let index = samples.len();
        samples.insert(index, Sample { path, scheduled_at, outcome: None });
        move |result| {
            let outcome =
                result.map(|()| scheduled_at.elapsed()).map_err(|error| error.to_string());
            let mut samples = log.0.lock().expect("no holder panics");
            samples.get_mut(&index).expect("no sample is removed").outcome = Some(outcome);
        }
    }
}

/// The outcomes of what was scheduled in one window.
pub struct WindowOutcomes {
    pub sent_count: usize,
    pub errors: Vec<String>,
    /// Ascending. A failure has the largest latency.
    /// The last field is the scheduled time, from the start of the window.
    latencies: Vec<(Duration, Path, Duration)>,
}

impl WindowOutcomes {
    pub fn compute_p99_ms(&self, path: Path) -> f64 {
        let latencies: Vec<_> = self.latencies.iter().filter(|sample| sample.1 == path).collect();
        match latencies.get(latencies.len() * 99 / 100) {
            Some((Duration::MAX, ..)) | None => f64::INFINITY,
            Some((latency, ..)) => latency.as_secs_f64() * 1e3,
        }
    }

    /// Tells a stall from a steady delay.
    pub fn describe_acks(&self) -> String {
        let acks: Vec<_> =
            self.latencies.iter().filter(|sample| sample.1 == Path::Matcher).collect();
        let mut slowest_ms = BTreeMap::new();
        slowest_ms.extend(
            acks.iter().map(|(latency, _, offset)| (offset.as_secs(), latency.as_millis())),
        );
        let median = acks.get(acks.len() / 2).map_or(Duration::MAX, |sample| sample.0);
        format!("p50 is {median:.1?}, and each second's slowest {:?} ms", slowest_ms.values())
    }
}

/// Dropping it stops the traffic.
pub struct HonestLoad {
    log: SampleLog,
    refused_attempt_count: Arc<AtomicU64>,
    _tasks: JoinSet<()>,
}

/// Alternately places and cancels one order.
struct Quoter {
    trader: Trader,
    action_count: u64,
}

impl Quoter {
    fn sign_next_action(&mut self) -> bexley_types::SignedRequest {
        let (id, market) = (self.action_count / 2, MarketId(0));
        let action = match self.action_count % 2 {
            0 => Action::Place(bexley_types::NewOrder {
                price_ticks: BID_PRICE_TICKS,
                ..create_order(id, market, Side::Buy, 1)
            }),
            _ => Action::Cancel { client_order_id: ClientOrderId(id), market },
        };
        self.action_count += 1;
        self.trader.sign_actions(vec![action])
    }
}

/// Calls `send` with each index and its scheduled time.
async fn run_schedule(rate: u64, mut send: impl FnMut(u64, Instant)) {
    let start_time = Instant::now();
    for index in 0.. {
        let scheduled_at = start_time + Duration::from_micros(index * 1_000_000 / rate);
        sleep_until(scheduled_at).await;
        send(index, scheduled_at);
    }
}

impl HonestLoad {
    pub async fn start(
        harness: &Harness,
        accounts: &Accounts,
        rate: u64,
        gateway: GatewayClient,
    ) -> Result<Self> {
        let refused_attempt_count = Arc::<AtomicU64>::default();
        let counter = refused_attempt_count.clone();
        let observe_attempt = move |event: AttemptEvent<'_>| {
            use RequestError::{AllowanceExceeded, Overloaded};
            if let AttemptKind::Answered(Response::Request(Err(
                Overloaded | AllowanceExceeded { .. },
            ))) = event.kind
            {
                counter.fetch_add(1, Relaxed);
            }
        };
        let options = ClientOptions {
            attempt_observer: Some(Arc::new(observe_attempt)),
            ..Default::default()
        };
        let genesis = (*harness.get_cluster().genesis).clone();
        let client = Client::connect_with_options(genesis, options).await?;
        let sender = OrderSender { client: client.clone(), ..harness.sender.clone() };
        let create_quoters = |indexes: Range<u32>| -> Vec<_> {
            let traders = indexes.map(|index| sender.create_trader(accounts.get_honest(index)));
            traders.map(|trader| Quoter { trader, action_count: 0 }).collect()
        };
        let (log, mut tasks) = (SampleLog::default(), JoinSet::new());

        let (mut quoters, samples) = (create_quoters(0..ACCOUNT_COUNT - 100), log.clone());
        tasks.spawn(run_schedule(rate, move |index, scheduled_at| {
            let other_index = 1 + index as usize % (quoters.len() - 1);
            let signed = quoters[if index % 10 == 0 { 0 } else { other_index }].sign_next_action();
            let record = samples.start_sample(Path::Matcher, scheduled_at);
            client.enqueue_request(signed, |outcome| record(outcome.map(drop).map_err(Into::into)));
        }));

        let (mut quoters, samples) =
            (create_quoters(ACCOUNT_COUNT - 100..ACCOUNT_COUNT), log.clone());
        tasks.spawn(run_schedule(GATEWAY_ACTIONS_PER_SECOND, move |index, scheduled_at| {
            let signed = quoters[index as usize % 100].sign_next_action();
            let record = samples.start_sample(Path::Gateway, scheduled_at);
            tokio::spawn(async move { record(gateway.submit_request(&signed).await) });
        }));

        let (accounts, samples) = (accounts.clone(), log.clone());
        tasks.spawn(run_schedule(TRANSFERS_PER_SECOND, move |index, scheduled_at| {
            let account: AccountId = accounts.get_honest(index as u32 % ACCOUNT_COUNT);
            let transaction = accounts.sign_transfer(account, index / u64::from(ACCOUNT_COUNT));
            let (client, record) =
                (sender.client.clone(), samples.start_sample(Path::Validator, scheduled_at));
            tokio::spawn(async move {
                record(client.submit_transaction(transaction).await.map(drop).map_err(Into::into));
            });
        }));
        Ok(Self { log, refused_attempt_count, _tasks: tasks })
    }

    /// Returns how often a matcher has refused a request, which the SDK then retries, since the
    /// previous call.
    pub fn take_refused_attempt_count(&self) -> u64 {
        self.refused_attempt_count.swap(0, Relaxed)
    }

    /// Returns `None` until everything that was scheduled in `window` has an outcome.
    pub fn find_outcomes(&self, window: &Range<Instant>) -> Option<WindowOutcomes> {
        let samples = self.log.0.lock().expect("no holder panics");
        let (mut errors, mut latencies) = (Vec::new(), Vec::new());
        for sample in samples.values().filter(|sample| window.contains(&sample.scheduled_at)) {
            let outcome = sample.outcome.as_ref()?;
            errors.extend(outcome.as_ref().err().cloned());
            latencies.push((
                *outcome.as_ref().unwrap_or(&Duration::MAX),
                sample.path,
                sample.scheduled_at - window.start,
            ));
        }
        drop(samples);
        latencies.sort_by_key(|(latency, ..)| *latency);
        Some(WindowOutcomes { sent_count: latencies.len(), errors, latencies })
    }
}
