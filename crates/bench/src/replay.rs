//! Runs one benchmark: sends each request at its time, whatever became of the earlier ones.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_client::{Client, get_wall_time};
use bexley_cluster::Cluster;
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{Request, SECOND_US, SettlementBlock, SignedRequest, Timestamp};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Runtime;

use super::{
    BenchOptions,
    connections::ClientPool,
    history::{History, get_request_key},
    measurements::{Measurements, RunSettings},
    node_metrics::scrape_nodes,
    node_report::NodeReport,
    plan::{PlannedRequest, RequestPlanner, TraceSummary, summarize_trace},
    recorder::{Recorder, RequestOutcome},
    signing::{AccountKeys, estimate_signing_time_us, sign_requests},
    transfers::TransferLoad,
};

/// The least time for signing ahead, before the trace starts.
const MIN_LEAD_TIME_US: u64 = SECOND_US;
/// The sender sleeps at least this long, so that requests share wake-ups and writes. The delay
/// counts as latency.
const MIN_SLEEP: Duration = Duration::from_micros(500);
const RECORDING_INTERVAL: Duration = Duration::from_millis(20);
const RATE_PER_CLIENT: u64 = 50_000;
/// Transfers are signed and checked on the runtime's threads, which orders share.
const TRANSFER_RATE_PER_WORKER: u32 = 4_000;

enum Arrival {
    Outcome(RequestOutcome),
    Block(Arc<SettlementBlock>),
}

/// The state that the threads of a run share.
struct Run {
    start: Instant,
    /// One list for each client, so that their tasks share no lock. Each arrival has its time. The
    /// recorder empties them every `RECORDING_INTERVAL`.
    arrivals: Vec<Mutex<Vec<(u64, Arrival)>>>,
    history: Option<History>,
}

impl Run {
    fn get_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn compute_delay(&self, time_us: u64) -> Duration {
        (self.start + Duration::from_micros(time_us)).saturating_duration_since(Instant::now())
    }

    fn push_arrival(&self, client_index: usize, arrival: Arrival) {
        let mut arrivals = self.arrivals[client_index].lock().expect("no holder panics");
        arrivals.push((self.get_elapsed_us(), arrival));
    }

    /// Returns them in the order of their times. Every later arrival has a later time.
    fn take_arrivals(&self) -> Vec<(u64, Arrival)> {
        let lists = self.arrivals.iter().map(|list| list.lock().expect("no holder panics"));
        let mut guards: Vec<_> = lists.collect();
        let lists: Vec<_> = guards.iter_mut().map(|list| std::mem::take(&mut **list)).collect();
        drop(guards);
        let mut arrivals: Vec<_> = lists.into_iter().flatten().collect();
        arrivals.sort_by_key(|(time_us, _)| *time_us);
        arrivals
    }
}

pub fn replay_trace(
    cluster: &Cluster,
    trace: &Path,
    options: &BenchOptions,
) -> Result<Measurements> {
    let shard = options.shard.unwrap_or_default();
    let summary = summarize_trace(trace, shard, cluster.manifest.account_count)?;
    let keys = Arc::new(AccountKeys::derive(cluster, &summary.account_row_counts));
    let (history, history_writer) =
        options.history.as_deref().map(History::create).transpose()?.unzip();
    let (runtime, clients) = connect_clients(cluster, &summary, options, history.as_ref())?;
    let prepare_transfers = |rate| runtime.block_on(TransferLoad::prepare(cluster, options, rate));
    let transfers = options.transactions_per_second.map(prepare_transfers).transpose()?;
    let client = clients.get_first_client();
    let first_height = runtime.block_on(client.get_ledger())?.height.next();
    let (settings, start) = schedule_run(options, &summary)?;
    let arrivals = (0..clients.count_clients()).map(|_| Mutex::default()).collect();
    let run = Arc::new(Run { start, arrivals, history });
    runtime.spawn(follow_blocks(client.clone(), first_height, run.clone()));
    let transfers = transfers
        .map(|load| runtime.spawn(load.send_transfers(start, settings, summary.duration_us)));
    let planner = RequestPlanner::open(trace, shard, settings.batch_window_us)?;
    let chunks = sign_requests(planner, keys.clone(), settings, client);
    let sender = Sender { run: &run, clients: &clients, keys: &keys };
    let recorder = Recorder::new(Measurements { settings, shard, ..Measurements::default() });
    let measurements = thread::scope(|scope| {
        let sending = scope.spawn(|| sender.send_requests(chunks));
        let observing = scope.spawn(|| {
            observe_resources(
                cluster,
                &run,
                settings.warmup_us..summary.duration_us,
                shard.index == 0,
            )
        });
        let measurements = record_arrivals(&run, recorder, summary.row_count, sending)?;
        let (cpu_cores, nodes) = observing.join().expect("the observer does not panic");
        let transfers = transfers.map(|task| runtime.block_on(task)).transpose()?;
        let connection_count = clients.count_used_connections();
        anyhow::Ok(Measurements { cpu_cores, nodes, connection_count, transfers, ..measurements })
    })?;
    runtime.shutdown_background();
    if let Some((history, writer)) = run.history.as_ref().zip(history_writer) {
        history.finish(writer)?;
    }
    Ok(measurements)
}

fn connect_clients(
    cluster: &Cluster,
    summary: &TraceSummary,
    options: &BenchOptions,
    history: Option<&History>,
) -> Result<(Runtime, ClientPool)> {
    let rate = summary.peak_rate;
    let client_count =
        options.clients.map_or(rate.div_ceil(RATE_PER_CLIENT).clamp(1, 16) as usize, usize::from);
    let transfer_rate = options.transactions_per_second.unwrap_or_default();
    let worker_count = (2 * client_count + (transfer_rate / TRANSFER_RATE_PER_WORKER) as usize)
        .min(rayon::current_num_threads());
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .enable_all()
        .build()?;
    let observer = history.map(History::create_attempt_observer);
    let clients = runtime.block_on(ClientPool::connect(
        cluster,
        client_count,
        &summary.account_row_counts,
        observer,
    ))?;
    Ok((runtime, clients))
}

fn schedule_run(options: &BenchOptions, summary: &TraceSummary) -> Result<(RunSettings, Instant)> {
    let (warmup_us, duration_us) =
        (u64::from(options.warmup_seconds) * SECOND_US, summary.duration_us);
    ensure!(
        warmup_us <= duration_us,
        "--warmup-seconds {} exceeds the trace's last time_us, {duration_us}",
        options.warmup_seconds
    );
    let (now, instant) = (get_wall_time(), Instant::now());
    let lead_time_us = MIN_LEAD_TIME_US + estimate_signing_time_us(summary.row_count);
    let start_time = options
        .start_at
        .map_or(now.add_us(lead_time_us), |seconds| Timestamp(u64::from(seconds) * SECOND_US));
    ensure!(
        start_time > now,
        "--start-at passed {} ms before bench was ready; choose a later time",
        now.get_us_since(start_time) / 1_000
    );
    let timeout_us = u64::from(options.timeout_seconds) * SECOND_US;
    let settings =
        RunSettings { start_time, warmup_us, timeout_us, batch_window_us: options.batch_window_us };
    Ok((settings, instant + Duration::from_micros(start_time.get_us_since(now))))
}

async fn follow_blocks(client: Client, first_height: bexley_types::BlockHeight, run: Arc<Run>) {
    let mut blocks = client.stream_blocks(first_height);
    loop {
        run.push_arrival(0, Arrival::Block(blocks.recv().await));
    }
}

struct Sender<'a> {
    run: &'a Arc<Run>,
    clients: &'a ClientPool,
    keys: &'a AccountKeys,
}

impl Sender<'_> {
    fn send_requests(
        &self,
        chunks: impl Iterator<Item = Result<Vec<(PlannedRequest, SignedRequest)>>>,
    ) -> Result<()> {
        let mut book_generation = self.clients.get_first_client().get_book_generation();
        for chunk in chunks {
            for (planned, mut signed) in chunk? {
                let delay = self.run.compute_delay(planned.send_time_us);
                if !delay.is_zero() {
                    thread::sleep(delay.max(MIN_SLEEP));
                    book_generation = self.clients.get_first_client().get_book_generation();
                }
                if signed.request.book_generation != book_generation {
                    // A forced closure restarted the books after the request was signed.
                    signed = self.keys.sign_request(Request { book_generation, ..signed.request });
                }
                self.send_request(planned, signed);
            }
        }
        Ok(())
    }

    fn send_request(
        &self,
        PlannedRequest { send_time_us, rows }: PlannedRequest,
        signed: SignedRequest,
    ) {
        let (run, key, book_generation) =
            (self.run.clone(), get_request_key(&signed), signed.request.book_generation);
        run.history.iter().for_each(|history| history.write_request(&signed));
        let send_lag_us = run.get_elapsed_us().saturating_sub(send_time_us);
        let (client_index, client) = self.clients.select_client(key.account);
        client.enqueue_request(signed, move |result| {
            run.history.iter().for_each(|history| history.write_outcome(key, &result));
            run.push_arrival(
                client_index,
                Arrival::Outcome(RequestOutcome { rows, book_generation, send_lag_us, result }),
            );
        });
    }
}

/// Returns once all `row_count` actions have an outcome and every fill is final or a miss.
fn record_arrivals(
    run: &Run,
    mut recorder: Recorder,
    row_count: u64,
    sending: thread::ScopedJoinHandle<'_, Result<()>>,
) -> Result<Measurements> {
    let progress = create_progress_bar("Replaying the trace", row_count);
    let (mut sending, mut expiry_second) = (Some(sending), 0);
    let mut completed_count = 0;
    while completed_count < row_count || recorder.has_waiting_orders() {
        thread::sleep(RECORDING_INTERVAL);
        if let Some(thread) = sending.take_if(|thread| thread.is_finished()) {
            thread.join().expect("the sender does not panic")?;
        }
        let now_us = run.get_elapsed_us();
        for (time_us, arrival) in run.take_arrivals() {
            match arrival {
                Arrival::Outcome(outcome) => {
                    completed_count += outcome.rows.len() as u64;
                    recorder.record_outcome(time_us, &outcome);
                }
                Arrival::Block(block) => {
                    run.history.iter().for_each(|history| history.write_block(&block));
                    recorder.record_block(time_us, &block);
                }
            }
        }
        if std::mem::replace(&mut expiry_second, now_us / SECOND_US) != expiry_second {
            recorder.expire_orders(now_us);
        }
        progress.set_position(completed_count);
    }
    Ok(recorder.into_measurements())
}

/// Returns this process's mean CPU use during `window_us`, and the nodes' metrics over it.
fn observe_resources(
    cluster: &Cluster,
    run: &Run,
    window_us: std::ops::Range<u64>,
    should_scrape: bool,
) -> (f64, Option<NodeReport>) {
    let [(start, start_cpu, before), (end, end_cpu, after)] =
        [window_us.start, window_us.end].map(|time_us| {
            thread::sleep(run.compute_delay(time_us));
            let cpu_time =
                Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
            (
                Instant::now(),
                cpu_time,
                should_scrape.then(|| scrape_nodes(cluster, &cluster.manifest.nodes)),
            )
        });
    let nodes = before
        .zip(after)
        .map(|(before, after)| NodeReport::new(&cluster.manifest.nodes, before, after));
    ((end_cpu - start_cpu).div_duration_f64((end - start).max(MIN_SLEEP)), nodes)
}
