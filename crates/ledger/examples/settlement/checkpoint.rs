//! Applies a block every 100 ms while another thread hashes snapshots, as a validator does.
//! Copies that run at once capture at the same wall-clock time.

use std::{
    thread,
    time::{Duration, Instant, SystemTime},
};

use bexley_ledger::ACCOUNTS_PER_CHUNK;
use rustix::time::{ClockId, clock_gettime};

use super::{Workload, format_memory, hash_chunk};

const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
const CHUNKS_PER_SLICE: u32 = 20;

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

fn sleep_until_multiple(interval: Duration) {
    let now = SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970");
    thread::sleep(interval - Duration::from_nanos((now.as_nanos() % interval.as_nanos()) as u64));
}

fn count_thread_faults() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap_or_default();
    stat.split(' ').nth(9).and_then(|field| field.parse().ok()).unwrap_or(0)
}

/// Returns the CPU time that it used.
fn hash_snapshot(
    chunks: impl Iterator<Item = Vec<u8>>,
    chunk_count: u32,
    scan_duration: Duration,
) -> Duration {
    rustix::process::nice(15).expect("a thread can lower its priority");
    let start = Instant::now();
    for (chunk, index) in chunks.zip(1_u32..) {
        hash_chunk(chunk);
        if index.is_multiple_of(CHUNKS_PER_SLICE) {
            thread::sleep((scan_duration * index / chunk_count).saturating_sub(start.elapsed()));
        }
    }
    get_thread_cpu_time()
}

fn report_blocks(workload: &mut Workload, label: &str, block_count: usize) {
    let (fault_count, mut wall_ms, mut cpu_ms) = (count_thread_faults(), Vec::new(), Vec::new());
    for _ in 0..block_count {
        let batches = workload.create_batches();
        sleep_until_multiple(BLOCK_INTERVAL);
        let (start, start_cpu) = (Instant::now(), get_thread_cpu_time());
        workload.apply_batches(&batches);
        wall_ms.push(start.elapsed().as_secs_f64() * 1e3);
        cpu_ms.push((get_thread_cpu_time() - start_cpu).as_secs_f64() * 1e3);
    }
    let [wall, cpu] = [wall_ms, cpu_ms].map(|mut values| {
        values.sort_by(f64::total_cmp);
        format!("p50={:.1} max={:.1}", values[block_count / 2], values[block_count - 1])
    });
    let fault_count = count_thread_faults() - fault_count;
    println!("{label}: wall_ms {wall} cpu_ms {cpu} faults={fault_count} {}", format_memory());
}

/// A `scan_duration` of zero hashes at full speed.
pub fn report_checkpoints(workload: &mut Workload, scan_duration: Duration) {
    for _ in 0..2 {
        sleep_until_multiple(CHECKPOINT_INTERVAL);
        report_blocks(workload, "before the capture", 50);
        let start_cpu = get_thread_cpu_time();
        let chunks = workload.chain.ledger.clone().into_chunks();
        println!("capture: cpu_ms={:.2}", (get_thread_cpu_time() - start_cpu).as_secs_f64() * 1e3);
        let chunk_count = workload.options.accounts / ACCOUNTS_PER_CHUNK;
        let scanner = thread::spawn(move || hash_snapshot(chunks, chunk_count, scan_duration));
        report_blocks(workload, "0 to 3 s after it", 30);
        report_blocks(workload, "3 to 18 s after it", 150);
        println!("scan: cpu_ms={}", scanner.join().expect("the scan succeeds").as_millis());
    }
}
