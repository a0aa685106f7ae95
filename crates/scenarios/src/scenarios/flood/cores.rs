//! Gives the floods cores of their own, as an attacker on another machine has.

use std::fs;

use anyhow::Result;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

pub const FLOOD_CORE_COUNT: usize = 2;
/// A smaller machine has no cores to spare, so the floods share all of them.
const MIN_CORE_COUNT: usize = 8;

/// Returns the floods' cores, and moves this process's threads to the others. Their later threads
/// and processes inherit that.
pub fn reserve_flood_cores() -> Result<CpuSet> {
    let mut other_cores = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| other_cores.is_set(*core)).collect();
    if cores.len() < MIN_CORE_COUNT {
        return Ok(other_cores);
    }
    let mut flood_cores = CpuSet::new();
    for &core in &cores[cores.len() - FLOOD_CORE_COUNT..] {
        flood_cores.set(core);
        other_cores.unset(core);
    }
    for task in fs::read_dir("/proc/self/task")? {
        let thread_id = Pid::from_raw(task?.file_name().to_string_lossy().parse()?);
        sched_setaffinity(thread_id, &other_cores)?;
    }
    Ok(flood_cores)
}
