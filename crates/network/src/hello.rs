//! The first frame in each direction.
//!
//! The listener answers even a mismatched hello, so that both sides can name the mismatch.
//! Each side names the wire versions that it speaks, and the link uses the newest common one.

use std::{ops::RangeInclusive, time::Duration};

use bexley_types::{ChainId, DecodeError, decode_value, encode_value};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::NetworkError;

/// The formats of peer and client frames that this build speaks. A release that changes one keeps
/// the previous version in this range, so that nodes can be upgraded one at a time.
///
/// Version 3 adds client calls and request errors, and leaves the peer frames as they are.
/// Version 4 adds `ActionEffect::CancelledOlder`.
pub(crate) const WIRE_VERSIONS: RangeInclusive<u16> = 2..=4;
pub(crate) const MAX_HELLO_BYTES: usize = 256;
/// Includes the TCP connection, TLS and the hello frames. A node answers late while it starts.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    ConnectionLimit,
    DuplicateLink,
}

impl From<Refusal> for NetworkError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::ConnectionLimit => Self::ConnectionLimit,
            Refusal::DuplicateLink => Self::DuplicateLink,
        }
    }
}

/// Orders the hellos of one peer process. It is zero on client connections.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HelloId {
    pub instance_id: u64,
    pub sequence: u64,
}

impl HelloId {
    pub fn is_before(self, other: Self) -> bool {
        self.instance_id == other.instance_id && self.sequence < other.sequence
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    /// The first field in every version.
    max_version: u16,
    /// Version 1 lacks it.
    min_version: u16,
    chain_id: ChainId,
    pub id: HelloId,
    pub refusal: Option<Refusal>,
}

impl Hello {
    pub fn new(chain_id: ChainId, id: HelloId) -> Self {
        let (min_version, max_version) = WIRE_VERSIONS.into_inner();
        Self { max_version, min_version, chain_id, id, refusal: None }
    }

    pub fn encode_frame(&self) -> Vec<u8> {
        let mut output = Vec::new();
        crate::frame::append_frame(&mut output, &encode_value(self));
        output
    }

    /// Returns the remote side's `HelloId` and the newest common wire version, if `frame` is
    /// compatible with `self` and no refusal.
    pub fn check_remote_hello(&self, frame: &[u8]) -> Result<(HelloId, u16), NetworkError> {
        let local = self.min_version..=self.max_version;
        let max_version: u16 = decode_value(frame.get(..2).unwrap_or(frame))?;
        let min_version = match max_version {
            1 => 1,
            _ => decode_value(frame.get(2..4).unwrap_or_default())?,
        };
        if min_version.max(self.min_version) > max_version.min(self.max_version) {
            return Err(NetworkError::VersionMismatch { local, remote: min_version..=max_version });
        }
        // A newer version may append fields.
        let remote = Self::deserialize(&mut &*frame).map_err(DecodeError::new::<Self>)?;
        if remote.chain_id != self.chain_id {
            let (local, remote) = (self.chain_id, remote.chain_id);
            return Err(NetworkError::ChainMismatch { local, remote });
        }
        let wire_version = max_version.min(self.max_version);
        remote.refusal.map_or(Ok((remote.id, wire_version)), |refusal| Err(refusal.into()))
    }
}
