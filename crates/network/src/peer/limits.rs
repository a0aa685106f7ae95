//! The resource limits of a peer transport.

use std::time::Duration;

use bexley_types::{MAX_BLOCK_BATCH_BYTES, MAX_BLOCK_TRANSACTION_BYTES, RulesVersion};

use crate::hello::HANDSHAKE_TIMEOUT;

/// A send queue, and a record of the storage, hold twice as much.
const DEFAULT_MAX_FRAME_BYTES: usize = 32 << 20;
// An order log block's last payload can be a settlement block. The factor leaves space for its outcomes
// and proof, and for the earlier blocks of a response.
const _: () = assert!(
    2 * (RulesVersion::NEWEST.get_config().max_log_block_bytes
        + MAX_BLOCK_BATCH_BYTES
        + MAX_BLOCK_TRANSACTION_BYTES)
        <= DEFAULT_MAX_FRAME_BYTES
);

/// A peer is registered once `add_peer` has named it. Registered and unregistered peers have
/// separate budgets, so the second kind cannot displace the first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerLimits {
    /// The default fits an order log block at its limits.
    pub max_frame_bytes: usize,
    /// Per peer. On overflow the queue is dropped and the link is reset.
    pub max_send_queue_bytes: usize,
    /// Send queues and partial frames of all registered peers. On overflow the largest is reset.
    pub max_registered_buffer_bytes: usize,
    /// At the limit, a new peer displaces one from a source address that has at least two more.
    pub max_unregistered_peer_count: usize,
    /// For frames from an unregistered peer. It fits a receipt batch with its certificate.
    pub max_unregistered_frame_bytes: usize,
    /// Like `max_registered_buffer_bytes`, for all unregistered peers.
    pub max_unregistered_buffer_bytes: usize,
    /// Inbound only. On overflow the source address with the most handshakes loses its oldest.
    pub max_handshake_count: usize,
    pub handshake_timeout: Duration,
    /// The time in which a peer must complete a frame that it has started. A registered peer renews
    /// it with every 128 KiB, so that a large block passes a slow link.
    pub frame_timeout: Duration,
    /// A link fails once the remote host has not acknowledged a frame for this long.
    pub silence_timeout: Duration,
    /// The same for a link without frames, which the kernel probes after 60% of this time. With 5 s, the
    /// probes were a sixth of a validator's packets. See `journal/packets-per-validator.md`.
    pub idle_silence_timeout: Duration,
    /// The dialer closes a link that is not persistent after this long without a frame.
    pub idle_timeout: Duration,
}

impl Default for PeerLimits {
    fn default() -> Self {
        Self {
            max_frame_bytes: DEFAULT_MAX_FRAME_BYTES,
            max_send_queue_bytes: 2 * DEFAULT_MAX_FRAME_BYTES,
            max_registered_buffer_bytes: 512 << 20,
            max_unregistered_peer_count: 256,
            max_unregistered_frame_bytes: 1 << 20,
            max_unregistered_buffer_bytes: 128 << 20,
            max_handshake_count: 2_048,
            handshake_timeout: HANDSHAKE_TIMEOUT,
            frame_timeout: Duration::from_secs(30),
            silence_timeout: Duration::from_secs(5),
            idle_silence_timeout: Duration::from_secs(20),
            idle_timeout: Duration::from_secs(60),
        }
    }
}
