//! The signed order of one client's requests; see `docs/protocol.md`.

use crate::{MAX_REQUEST_LIFETIME_US, Timestamp, identifiers::integer_types, wire_types};

/// The most sessions that can have an armed switch. From rules version 5, each key has this limit.
pub const MAX_ARMED_SESSIONS_PER_ACCOUNT: u32 = 16;
pub const MAX_SUSPENDED_KEYS_PER_ACCOUNT: u32 = 32;

integer_types! {
    /// Chosen by the client, and never 0. With the account and the signing key, it identifies a session.
    SessionId(u64);
}

wire_types! {
    #[derive(Copy)]
    pub struct SessionHeader {
        pub session_id: SessionId,
        /// The signing time in microseconds, raised above the session's previous sequence.
        pub sequence: u64,
        /// Once this request is recorded, no order of the session with a lower sequence executes.
        pub floor: u64,
        /// Whether an order that can rest fails unless the session's switch is armed.
        pub requires_switch: bool,
    }

    /// The session and the request that placed an order. An amend changes neither.
    #[derive(Copy, Default)]
    pub struct OrderSession {
        pub session_id: SessionId,
        pub sequence: u64,
    }
}

impl SessionHeader {
    /// The `floor` of a process that continues a session whose earlier sequences it does not know.
    /// From rules version 5, the request then spares no order. It supersedes none under any rules.
    pub const RESUMING_FLOOR: u64 = 1;

    /// The bounds on `expires_at` let the engine forget a session 60 s after its highest sequence.
    #[inline]
    pub fn is_valid(&self, expires_at: Timestamp) -> bool {
        let signed_at = Timestamp(self.sequence);
        self.session_id.0 != 0
            && self.floor <= self.sequence
            && (signed_at..=signed_at.add_us(MAX_REQUEST_LIFETIME_US)).contains(&expires_at)
    }
}
