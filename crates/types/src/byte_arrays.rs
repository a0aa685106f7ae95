//! Fixed-length digests, public keys and signatures. Text form is hexadecimal.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! byte_arrays {
    ($($(#[$documentation:meta])* $name:ident[$length:literal];)*) => {$(
        $(#[$documentation])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
        )]
        pub struct $name(pub [u8; $length]);

        impl $name {
            pub const ZERO: Self = Self([0; $length]);
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}..", hex::encode(&self.0[..6]))
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        crate::amount::serialize_as_string!($name);
    )*};
}

byte_arrays! {
    /// A BLAKE3 hash.
    Digest[32];
    /// The digest of the genesis header.
    ChainId[32];
    /// Identifies an account owner, an issuer, a governor or a node.
    Ed25519PublicKey[32];
    Ed25519Signature[64];
    /// A compressed BLS12-381 G2 point.
    BlsPublicKey[96];
    /// A compressed BLS12-381 G1 point: a certificate's aggregate or a proof of possession.
    BlsSignature[48];
    /// An uncompressed BLS12-381 G1 point: one signature, or a partial sum of signatures.
    BlsShare[96];
    /// Identifies one payment or other command of a sender.
    IdempotencyKey[16];
    /// See `KeyedCommand::compute_intent_digest`.
    IntentDigest[16];
    /// See `KeyedCommand::detail_digest`.
    DetailDigest[16];
}

/// A node's transport identity.
pub type NodeKey = Ed25519PublicKey;

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}
