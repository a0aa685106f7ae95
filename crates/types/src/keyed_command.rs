//! Commands that the ledger executes once for each idempotency key, from rules version 4 on.

use crate::{
    AccountId, AssetId, BlockHeight, ChainId, DetailDigest, Ed25519Signature, ErrorCode,
    ExecutedTransaction, HashDomain, IdempotencyKey, IntentDigest, IssuerOperation, LedgerTime,
    OwnerOperation, SECOND_US, SigningDomain, SigningMessage, Timestamp, Transaction,
    TransactionError, TransactionOutcome, framing::framed_enum, hash_value, wire_types,
};

const HOUR_US: u64 = 3_600 * SECOND_US;
/// How long after signing a client sets `expires_at`.
pub const DEFAULT_COMMAND_LIFETIME_US: u64 = 60 * SECOND_US;
/// How long after signing a client sets `retain_until` for a key that it has drawn itself.
pub const DEFAULT_KEY_RETENTION_US: u64 = 120 * SECOND_US;
/// The same for a key that its caller has chosen.
pub const CALLER_KEY_RETENTION_US: u64 = 24 * HOUR_US;
/// The limits after a block's timestamp. They leave room for the error of a client's clock.
pub const MAX_COMMAND_LIFETIME_US: u64 = 2 * HOUR_US;
pub const MAX_KEY_RETENTION_US: u64 = 25 * HOUR_US;
/// A key that is retained for longer is long-lived.
pub const MAX_SHORT_KEY_RETENTION_US: u64 = 300 * SECOND_US;
/// An account's limits, which its allowance multiplier scales.
pub const MAX_SHORT_LIVED_KEY_COUNT: u64 = 65_536;
pub const MAX_LONG_LIVED_KEY_COUNT: u64 = 4_096;
/// Scales those limits for an issuer.
pub const ISSUER_KEY_MULTIPLIER: u64 = 64;

wire_types! {
    pub struct KeyedCommand {
        pub idempotency_key: IdempotencyKey,
        /// The latest timestamp of a block that can execute this command.
        pub expires_at: Timestamp,
        /// The ledger retains the key at least until then. It is not before `expires_at`.
        pub retain_until: Timestamp,
        /// If present, it must equal the sender's `next_nonce` or `next_deposit_sequence`, and the
        /// command consumes that.
        pub sequence: Option<u64>,
        /// The client's digest of what `compute_intent_digest` omits, such as a lock's duration.
        pub detail_digest: DetailDigest,
        pub operation: KeyedOperation,
    }

    /// The scope of an idempotency key. It outlasts a change of the signing key.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub enum Sender {
        Account(AccountId),
        Issuer(AssetId),
        /// It has a nonce, and no idempotency keys.
        Guardian,
    }

    /// The first execution of an idempotency key.
    pub struct IdempotencyRecord {
        pub intent_digest: IntentDigest,
        pub height: BlockHeight,
        pub outcome: TransactionOutcome,
    }
}

framed_enum! {
    first_framed = Owner;
    pub enum KeyedOperation {
        Owner { account: AccountId, operation: OwnerOperation },
        /// `reference` is the issuer's own ID of the payment. It may be empty.
        Issuer { asset: AssetId, operation: IssuerOperation, reference: String },
    }
}

impl KeyedOperation {
    pub fn get_sender(&self) -> Sender {
        match *self {
            Self::Owner { account, .. } => Sender::Account(account),
            Self::Issuer { asset, .. } => Sender::Issuer(asset),
        }
    }

    /// Returns whether the operation changes a setting, so a delayed copy must not pass a later one.
    pub fn requires_sequence(&self) -> bool {
        use OwnerOperation::*;
        match self {
            Self::Owner { operation, .. } => match operation {
                Withdraw { .. } | WithdrawEncrypted { .. } | Transfer { .. } => false,
                Lock { .. }
                | SetLockDeadline { .. }
                | AddTradingKey(_)
                | RevokeTradingKey { .. }
                | SetOwnerKey { .. }
                | SetCancelAfterClosure { .. }
                | EnableAutomaticLock
                | CreateSubaccount { .. } => true,
            },
            Self::Issuer { operation, .. } => {
                matches!(operation, IssuerOperation::SetEncryptionKey { .. })
            }
        }
    }
}

impl KeyedCommand {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::KeyedCommand, chain_id, self)
    }

    pub fn get_sender(&self) -> Sender {
        self.operation.get_sender()
    }

    /// Tells a repetition from another command with the same key. It omits the parts of the
    /// operation that a repetition computes anew.
    pub fn compute_intent_digest(&self) -> IntentDigest {
        use OwnerOperation::*;
        let mut intent = self.operation.clone();
        if let KeyedOperation::Owner { operation, .. } = &mut intent {
            match operation {
                Lock { lock_deadline, .. } | SetLockDeadline { lock_deadline } => {
                    *lock_deadline = LedgerTime(0);
                }
                AddTradingKey(key) => key.expires_at = key.expires_at.and(Some(Timestamp(0))),
                SetOwnerKey { signature, .. } => *signature = Ed25519Signature::ZERO,
                WithdrawEncrypted { encrypted_destination, .. } => {
                    encrypted_destination.encryption_key = crate::Ed25519PublicKey::ZERO;
                    encrypted_destination.ciphertext.clear();
                }
                Withdraw { .. }
                | Transfer { .. }
                | RevokeTradingKey { .. }
                | SetCancelAfterClosure { .. }
                | EnableAutomaticLock
                | CreateSubaccount { .. } => {}
            }
        }
        let digest = hash_value(HashDomain::Intent, &(intent, self.detail_digest));
        IntentDigest(*digest.0.first_chunk().expect("a digest is longer"))
    }

    /// Applies the rules that need no state but the `timestamp` of the block.
    pub fn check_validity(&self, timestamp: Timestamp) -> Result<(), ErrorCode> {
        if self.sequence.is_none() && self.operation.requires_sequence() {
            return Err(ErrorCode::SequenceRequired);
        }
        if self.retain_until < self.expires_at
            || self.expires_at > timestamp.add_us(MAX_COMMAND_LIFETIME_US)
            || self.retain_until > timestamp.add_us(MAX_KEY_RETENTION_US)
        {
            return Err(ErrorCode::InvalidRetention);
        }
        (timestamp <= self.expires_at).then_some(()).ok_or(ErrorCode::TransactionExpired)
    }
}

impl IdempotencyRecord {
    /// Returns the outcome of a later `command` with this record's sender and key.
    pub fn create_repetition_error(&self, command: &KeyedCommand) -> TransactionError {
        let height = self.height;
        if command.compute_intent_digest() == self.intent_digest {
            TransactionError::AlreadyExecuted { height }
        } else {
            TransactionError::IdempotencyKeyConflict { height }
        }
    }
}

impl TransactionError {
    /// Returns the height of the first outcome, if the idempotency key had already executed.
    pub fn get_first_height(&self) -> Option<BlockHeight> {
        match *self {
            Self::AlreadyExecuted { height } | Self::IdempotencyKeyConflict { height } => {
                Some(height)
            }
            _ => None,
        }
    }
}

impl Transaction {
    pub fn get_keyed_command(&self) -> Option<&KeyedCommand> {
        let Self::Keyed { command, .. } = self else { return None };
        Some(command)
    }
}

impl ExecutedTransaction {
    /// Returns whether this is a keyed command whose outcome the ledger recorded as the key's first.
    /// Any other outcome of a keyed command says nothing about the key's later copies.
    pub fn is_recorded(&self) -> bool {
        use {ErrorCode::*, TransactionError::*};
        let Some(command) = self.transaction.get_keyed_command() else { return false };
        match self.outcome {
            Err(UnknownAccount { account }) => command.get_sender() != Sender::Account(account),
            Err(UnknownAsset { asset }) => command.get_sender() != Sender::Issuer(asset),
            Err(Unauthorized | SequenceUsed { .. } | SequenceAhead { .. })
            | Err(AlreadyExecuted { .. } | IdempotencyKeyConflict { .. })
            | Err(Rejected {
                code:
                    SequenceRequired
                    | InvalidRetention
                    | TransactionExpired
                    | IdempotencyKeyLimitReached,
            }) => false,
            _ => true,
        }
    }
}
