//! The bytes that a signature covers.

use borsh::BorshSerialize;

use crate::{ChainId, SIGNING_VERSION};

/// Separates the kinds of signed message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum SigningDomain {
    Request = 0,
    OwnerTransaction = 1,
    Deposit = 2,
    Governance = 3,
    ReceiptBatch = 4,
    EpochSeal = 5,
    Vote = 6,
    Proposal = 7,
    RecoveryResponse = 8,
    ProofOfPossession = 9,
    Readiness = 10,
    OwnerKeyChange = 11,
    IssuerCommand = 12,
    AddressRecord = 13,
    MemberRecord = 14,
    KeyedCommand = 20,
    /// This signature is never published.
    DestinationSecret = 21,
    PauseCommand = 25,
}

/// `0x00 || "bexley" || version: u16 || domain: u8 || chain_id || borsh(payload)`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SigningMessage(Vec<u8>);

impl SigningMessage {
    pub fn new(domain: SigningDomain, chain_id: &ChainId, payload: &impl BorshSerialize) -> Self {
        let mut bytes = Vec::with_capacity(160);
        (b"\0bexley", SIGNING_VERSION, domain as u8, chain_id, payload)
            .serialize(&mut bytes)
            .expect("writing to a Vec cannot fail");
        Self(bytes)
    }

    /// The first byte is always 0.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}
