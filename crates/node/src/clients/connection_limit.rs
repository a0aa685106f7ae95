//! Counts client connections, in total and per source address.

use std::{
    collections::{HashMap, hash_map::Entry},
    net::IpAddr,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::process::raise_descriptor_limit;

/// All listeners share the process's descriptors, and a node that cannot open a file exits.
static DESCRIPTOR_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(raise_descriptor_limit().min(Semaphore::MAX_PERMITS)));

pub struct ConnectionLimit {
    max_total_count: usize,
    max_source_count: usize,
    reserves_descriptors: bool,
    counts: Arc<Mutex<ConnectionCounts>>,
}

#[derive(Default)]
struct ConnectionCounts {
    total: usize,
    by_source: HashMap<IpAddr, usize>,
}

/// Counts as one connection until it is dropped.
pub struct ConnectionPermit {
    source: IpAddr,
    counts: Arc<Mutex<ConnectionCounts>>,
    _descriptor_permit: Option<SemaphorePermit<'static>>,
}

impl ConnectionLimit {
    pub fn new(max_total_count: usize, max_source_count: usize) -> Self {
        Self {
            max_total_count,
            max_source_count,
            reserves_descriptors: true,
            counts: Arc::default(),
        }
    }

    /// For a process that is not a node, and whose `max_total_count` leaves it enough descriptors.
    pub fn without_descriptor_reserve(max_total_count: usize, max_source_count: usize) -> Self {
        Self { reserves_descriptors: false, ..Self::new(max_total_count, max_source_count) }
    }

    pub fn count_connections(&self) -> usize {
        self.counts.lock().total
    }

    pub fn acquire_permit(&self, source: IpAddr) -> Option<ConnectionPermit> {
        let mut counts = self.counts.lock();
        let source_count = counts.by_source.get(&source).copied().unwrap_or(0);
        if counts.total >= self.max_total_count || source_count >= self.max_source_count {
            return None;
        }
        let _descriptor_permit =
            self.reserves_descriptors.then(|| DESCRIPTOR_PERMITS.try_acquire()).transpose().ok()?;
        counts.total += 1;
        counts.by_source.insert(source, source_count + 1);
        Some(ConnectionPermit { source, counts: Arc::clone(&self.counts), _descriptor_permit })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        if let Entry::Occupied(mut source_count) = counts.by_source.entry(self.source) {
            *source_count.get_mut() -= 1;
            if *source_count.get() == 0 {
                source_count.remove();
            }
        }
    }
}
