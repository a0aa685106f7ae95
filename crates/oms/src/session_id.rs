//! Chooses the adapter's session.
//!
//! An ID is a prefix, which the key, the host name and the state directory's path determine, and a
//! random suffix. So two running adapters with one configuration have two sessions, and a directory
//! that replaces a lost one can still find its predecessor's.

use std::{collections::BTreeMap, fs, os::unix::ffi::OsStrExt, path::Path, time::Duration};

use bexley_client::{Client, ClientError};
use bexley_types::{AccountId, Ed25519PublicKey, SessionId, Timestamp};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep, timeout};

use crate::cancel_switch::compute_max_renewal_interval;

const SUFFIX_BIT_COUNT: u32 = 24;
/// 53 bits, which every JSON parser reads exactly.
const ID_BIT_COUNT: u32 = 53;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Without an answer the adapter starts a new session, and the old switch cancels the old orders.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct AdapterSession {
    pub session_id: SessionId,
    /// Whether an earlier process has used it.
    pub is_resumed: bool,
}

/// Returns the session of the stops and the order lists. It has another prefix.
pub fn derive_stop_session_id(session_id: SessionId) -> SessionId {
    SessionId((session_id.0 ^ 1 << (ID_BIT_COUNT - 1)).max(1))
}

pub fn derive_prefix(public_key: Ed25519PublicKey, state_directory: &Path) -> u64 {
    let host_name = fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let path = fs::canonicalize(state_directory).unwrap_or_else(|_| state_directory.into());
    let hasher = Sha256::new().chain_update(public_key.to_string()).chain_update(host_name);
    let digest = hasher.chain_update(path.as_os_str().as_bytes()).finalize();
    let bytes = digest.first_chunk().expect("a digest has 32 bytes");
    u64::from_le_bytes(*bytes) >> (u64::BITS - ID_BIT_COUNT + SUFFIX_BIT_COUNT)
}

/// Returns the session of a new state directory.
pub async fn select_session(
    client: &Client,
    (account, prefix): (AccountId, u64),
    cancel_timeout: Option<Duration>,
) -> AdapterSession {
    let mut abandoned_id = None;
    if client.has_sessions() {
        let find =
            find_abandoned_session(client, (account, prefix), cancel_timeout.unwrap_or_default());
        abandoned_id = (find.await)
            .inspect_err(|error| tracing::warn!(%error, "cannot look for an earlier session"))
            .unwrap_or_default();
    }
    let new_id =
        SessionId(prefix << SUFFIX_BIT_COUNT | rand::random_range(1..1 << SUFFIX_BIT_COUNT));
    AdapterSession {
        session_id: abandoned_id.unwrap_or(new_id),
        is_resumed: abandoned_id.is_some(),
    }
}

/// Returns a session with `prefix` that has orders or a switch, and that no adapter renews.
async fn find_abandoned_session(
    client: &Client,
    (account, prefix): (AccountId, u64),
    cancel_timeout: Duration,
) -> Result<Option<SessionId>, ClientError> {
    let renewal_interval = compute_max_renewal_interval(cancel_timeout);
    let started_at = Instant::now();
    let mut candidates = read_triggers(client, account, prefix).await?;
    while !candidates.is_empty() {
        // A client's countdown also makes a trigger early, so only a wait shows that it is not
        // renewed. That wait ends while the adapter can still renew the switch in time.
        let last_start_time = client.get_log_time().add_us(renewal_interval.as_micros() as u64);
        let is_overdue = |trigger_at: Option<Timestamp>| {
            trigger_at < Some(last_start_time) || started_at.elapsed() > renewal_interval
        };
        if let Some((session_id, _)) = candidates.iter().find(|(_, it)| is_overdue(**it)) {
            return Ok(Some(*session_id));
        }
        sleep(POLL_INTERVAL).await;
        let triggers = read_triggers(client, account, prefix).await?;
        candidates
            .retain(|id, first| triggers.get(id).is_some_and(|trigger_at| trigger_at <= first));
    }
    Ok(None)
}

async fn read_triggers(
    client: &Client,
    account: AccountId,
    prefix: u64,
) -> Result<BTreeMap<SessionId, Option<Timestamp>>, ClientError> {
    let condition = "the account's sessions".into();
    let view = (timeout(READ_TIMEOUT, client.get_sessions(account)).await)
        .map_err(|_| ClientError::WaitTimeout { timeout: READ_TIMEOUT, condition })??;
    let orders = view.orders.iter().map(|order| (order.session.session_id, None));
    let switches = view.switches.iter().map(|switch| (switch.session_id, Some(switch.trigger_at)));
    Ok(orders.chain(switches).filter(|(id, _)| id.0 >> SUFFIX_BIT_COUNT == prefix).collect())
}
