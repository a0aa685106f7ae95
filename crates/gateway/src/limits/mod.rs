//! What one address, and all addresses together, may take from a gateway.

mod bytes;
mod rate;
mod scheduler;
mod transactions;
mod unlisted_keys;

use std::{collections::HashMap, net::IpAddr, num::NonZeroU32, sync::Arc};

use bexley_api::{ApiError, ApiResult, ErrorCode};
use bexley_network::get_source;
use bexley_types::Request;
pub use bytes::{ByteReservation, MAX_UNCOUNTED_BYTES};
use parking_lot::Mutex;
pub use rate::RateLimit;
pub use scheduler::{
    Arrival, Priority, Scheduler, SchedulerClient, describe_overload, is_overload,
};
use tokio::{runtime::Handle, sync::Semaphore};
use transactions::TransactionLimit;
use unlisted_keys::UnlistedKeyLimit;
pub use unlisted_keys::{RelayPermit, is_key_unlisted, list_valid_keys};

use crate::Backend;

/// An address may run one read at a time for each this much of `max_weight_per_second`.
const WEIGHT_PER_CONCURRENT_READ: u32 = 125;
const MAX_CONCURRENT_READS: usize = 512;
const MAX_CONCURRENT_RELAY_READS: u32 = 128;
/// About 100 microseconds of encoding.
const READ_BYTES_PER_WEIGHT: usize = 32 << 10;
const MIN_LOOKUP_WEIGHT_PER_SECOND: NonZeroU32 = NonZeroU32::new(10_000).unwrap();

/// The limits of one IPv4 address or IPv6 /64.
pub struct AddressLimits {
    address: IpAddr,
    /// It is in `relay_addresses`, so its reads have no rate limit.
    pub is_relay: bool,
    pub reads: RateLimit,
    /// Apart from `reads`, so that no read causes the refusal of an order.
    pub submissions: RateLimit,
    /// Apart from both, so that neither causes a keep-alive ping to close a WebSocket.
    pub pings: RateLimit,
    /// Paces the lookups of the requests that a limit refuses.
    lookups: RateLimit,
    /// One for each relayed transaction that has no outcome yet.
    transaction_permits: Semaphore,
    read_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
    /// Apart from `byte_permits`, so that no read causes the refusal of an order.
    request_byte_permits: Arc<Semaphore>,
    shared: Arc<SharedLimits>,
}

struct SharedLimits {
    read_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
    request_byte_permits: Arc<Semaphore>,
    read_runtime: Handle,
    scheduler: Arc<Scheduler>,
    transactions: TransactionLimit,
    unlisted_keys: UnlistedKeyLimit,
}

pub struct Limits {
    addresses: Mutex<HashMap<IpAddr, Arc<AddressLimits>>>,
    max_weight_per_second: NonZeroU32,
    relay_sources: Vec<IpAddr>,
    shared: Arc<SharedLimits>,
}

impl Limits {
    pub fn new(
        max_weight_per_second: NonZeroU32,
        relay_addresses: &[IpAddr],
        read_runtime: Handle,
        scheduler: Arc<Scheduler>,
    ) -> Self {
        let relay_sources =
            relay_addresses.iter().map(|address| get_source((*address, 0).into())).collect();
        let shared = Arc::new(SharedLimits {
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            byte_permits: Arc::new(Semaphore::new(bytes::MAX_TOTAL_BYTES)),
            request_byte_permits: Arc::new(Semaphore::new(bytes::MAX_TOTAL_REQUEST_BYTES)),
            read_runtime,
            scheduler,
            transactions: TransactionLimit::new(max_weight_per_second.get() as usize),
            unlisted_keys: UnlistedKeyLimit::default(),
        });
        Self { addresses: Mutex::default(), max_weight_per_second, relay_sources, shared }
    }

    pub fn get_address_limits(&self, source: IpAddr) -> Arc<AddressLimits> {
        let max_weight = self.max_weight_per_second;
        let is_relay = self.relay_sources.contains(&source);
        let read_count = max_weight.get().div_ceil(WEIGHT_PER_CONCURRENT_READ);
        let read_count =
            if is_relay { read_count.max(MAX_CONCURRENT_RELAY_READS) } else { read_count };
        let create_limits = || AddressLimits {
            address: source,
            is_relay,
            reads: RateLimit::new(if is_relay { NonZeroU32::MAX } else { max_weight }),
            submissions: RateLimit::new(max_weight),
            pings: RateLimit::new(max_weight),
            lookups: RateLimit::new(max_weight.max(MIN_LOOKUP_WEIGHT_PER_SECOND)),
            transaction_permits: Semaphore::new(max_weight.get() as usize),
            read_permits: Arc::new(Semaphore::new(read_count as usize)),
            byte_permits: Arc::new(Semaphore::new(bytes::MAX_ADDRESS_BYTES)),
            request_byte_permits: Arc::new(Semaphore::new(bytes::MAX_ADDRESS_BYTES)),
            shared: self.shared.clone(),
        };
        self.addresses.lock().entry(source).or_insert_with(|| create_limits().into()).clone()
    }

    /// Removes each address that has no connection and has regained its full weight.
    pub fn remove_idle_addresses(&self) {
        self.addresses.lock().retain(|_, limits| {
            let rates = [&limits.reads, &limits.submissions, &limits.pings, &limits.lookups];
            Arc::strong_count(limits) > 1 || !rates.into_iter().all(RateLimit::is_idle)
        });
    }
}

impl AddressLimits {
    /// Runs `read` on the threads that yield to submissions and feeds. It finishes even if the
    /// caller stops waiting, so closing a connection evades no charge inside it.
    pub async fn run_read<T: Send + 'static>(
        &self,
        weight: u32,
        read: impl Future<Output = T> + Send + 'static,
    ) -> ApiResult<T> {
        self.reads.take_weight(0)?;
        let address_permit = self.read_permits.clone().acquire_owned().await;
        self.reads.take_weight(weight)?;
        let shared_permit = self.shared.read_permits.clone().acquire_owned().await;
        let task = self.shared.read_runtime.spawn(async move {
            let _permits = (address_permit, shared_permit);
            read.await
        });
        task.await.map_err(|error| ApiError::new(ErrorCode::Internal, error))
    }

    pub fn get_scheduler(&self) -> &Scheduler {
        &self.shared.scheduler
    }

    pub async fn acquire_relay_permit(
        &self,
        backend: &dyn Backend,
        request: &Request,
    ) -> ApiResult<RelayPermit> {
        self.shared.unlisted_keys.acquire_permit(backend, self.address, request).await
    }

    /// A refused request needs a lookup for its answer, so a flood is delayed instead of refused.
    pub async fn wait_for_lookup(&self, weight: u32) {
        let delay = self.lookups.get_delay();
        self.lookups.add_weight(weight);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    /// Adds the weight of an answer, whose size is known only after the work.
    pub fn charge_read_bytes(&self, byte_count: usize) {
        self.reads.add_weight((byte_count / READ_BYTES_PER_WEIGHT) as u32);
    }
}
