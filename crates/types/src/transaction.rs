//! Ledger transactions. Each executes at most once, by a counter or an idempotency key in the ledger.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AggregateCertificate, Amount, Approval, AssetId, BlockHeight, ChainId, Digest,
    Ed25519PublicKey, Ed25519Signature, EncryptedDestination, EpochSeal, ErrorCode,
    GovernanceProposal, HandoverProof, HashDomain, IssuerCommand, KeyedCommand, KeyedOperation,
    LedgerTime, MarketId, PauseCommand, ReadinessReport, RulesVersion, SECOND_US, Sender,
    SigningDomain, SigningMessage, Timestamp, TradingKey,
    batch_hash::hash_messages,
    check_subaccount_name,
    expiry::{deserialize_expiring, serialize_expiring},
    framing::framed_enum,
    hash_value, wire_types,
};

pub const MAX_WITHDRAWAL_DESTINATION_BYTES: usize = 128;
/// Well below the 57 years that a Unix time means on the ledger clock.
pub const MAX_LOCK_DURATION_YEARS: u64 = 20;
pub const MAX_LOCK_DURATION_US: u64 = MAX_LOCK_DURATION_YEARS * 365 * 86_400 * SECOND_US;

/// An automatic lock lasts this many times `receipt_ttl_us` after the last receipt batch, which is 24
/// hours by default.
pub const AUTOMATIC_LOCK_TTL_COUNT: u64 = 144;
/// The limit on the available amounts that one `EnableAutomaticLock` locks.
pub const MAX_AUTOMATIC_LOCK_ASSET_COUNT: usize = 1_024;

/// The limit on accounts that have a `SetCancelAfterClosure`, without `allows_all_closure_cancels`.
pub const MAX_CLOSURE_CANCEL_COUNT: usize = 65_536;

pub type TransactionOutcome = Result<TransactionEffect, TransactionError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerCommand {
    pub account: AccountId,
    /// Must equal the account's `next_nonce`.
    pub nonce: u64,
    /// The latest timestamp of a block that can execute it. `None` never expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
    pub operation: OwnerOperation,
}

framed_enum! {
    first_framed = Keyed;
    /// Each variant carries its signers' keys, so a signature check needs no account state.
    pub enum Transaction {
        Deposit { deposit: Deposit, issuer_key: Ed25519PublicKey, signature: Ed25519Signature },
        Owner { command: OwnerCommand, owner_key: Ed25519PublicKey, signature: Ed25519Signature },
        Governance { proposal: GovernanceProposal, approvals: Vec<Approval> },
        Seal { seal: EpochSeal, certificate: AggregateCertificate },
        Readiness { report: ReadinessReport, signature: Ed25519Signature },
        /// Opens the first block of a validator epoch. Only that block's proposer creates it.
        Handover(Box<HandoverProof>),
        Issuer { command: IssuerCommand, issuer_key: Ed25519PublicKey, signature: Ed25519Signature },
        /// `signer_key` is the sender's owner key or issuer key.
        Keyed { command: KeyedCommand, signer_key: Ed25519PublicKey, signature: Ed25519Signature },
        Pause { command: PauseCommand, guardian_key: Ed25519PublicKey, signature: Ed25519Signature },
    }
}

wire_types! {
    /// Credits `available` of the account of `owner_key`, and opens it if there is none.
    #[derive(Copy)]
    pub struct Deposit {
        pub asset: AssetId,
        /// Must equal the asset's `next_deposit_sequence`.
        pub deposit_sequence: u64,
        pub owner_key: Ed25519PublicKey,
        pub amount: Amount,
    }
}

framed_enum! {
    first_framed = WithdrawEncrypted;
    pub enum OwnerOperation {
        /// Burns available funds. The issuer pays `destination` outside the ledger.
        Withdraw { asset: AssetId, amount: Amount, destination: String },
        Transfer { recipient: AccountId, asset: AssetId, amount: Amount },
        /// Moves `amount` to `locked`, and raises the account's deadline to at least
        /// `lock_deadline` and `clock + receipt_ttl`.
        Lock { asset: AssetId, amount: Amount, lock_deadline: LedgerTime },
        /// The value is clamped up to `clock + receipt_ttl`. It ends an automatic lock.
        SetLockDeadline { lock_deadline: LedgerTime },
        AddTradingKey(TradingKey),
        RevokeTradingKey { public_key: Ed25519PublicKey },
        /// Replaces the owner key, and revokes every trading key. `signature` is that of the new key,
        /// on `create_owner_key_message`, so nobody can claim the deposits for another's key.
        SetOwnerKey { owner_key: Ed25519PublicKey, signature: Ed25519Signature },
        /// Like `Withdraw`. It fails unless the destination is encrypted to the asset's current key.
        WithdrawEncrypted { asset: AssetId, amount: Amount, encrypted_destination: EncryptedDestination },
        /// The books that start after a forced closure schedule a cancel of the account's orders,
        /// `timeout_us` ahead. `None` removes the setting.
        SetCancelAfterClosure { timeout_us: Option<u64> },
        /// Locks all available funds. From then on, incoming payments arrive locked, and each
        /// receipt batch renews the deadline.
        EnableAutomaticLock,
        /// Opens a sub-account with an automatic lock, or reports the one that already has `name`.
        CreateSubaccount { name: String },
    }
}

framed_enum! {
    first_framed = SubaccountCreated;
    #[derive(Copy)]
    pub enum TransactionEffect {
        Applied,
        Deposited { account: AccountId },
        AssetListed { asset: AssetId },
        MarketListed { market: MarketId },
        /// A withdrawal under rules version 1 has the effect `Applied`.
        Withdrawn { payout_sequence: u64 },
        SubaccountCreated { account: AccountId },
        /// The markets reopen once the ledger clock passes `ends_at`, unless an earlier pause is longer.
        Paused { ends_at: LedgerTime },
    }
}

framed_enum! {
    first_framed = AlreadyExecuted;
    /// An authorized transaction with the expected sequence consumes it even if it fails.
    #[derive(thiserror::Error)]
    pub enum TransactionError {
        #[error("a signature, certificate or proof of possession is invalid")]
        InvalidSignature,
        #[error("the signer is not authorized for this transaction")]
        Unauthorized,
        #[error("the nonce or deposit_sequence was already used; the next is {expected}")]
        SequenceUsed { expected: u64 },
        #[error("the nonce or deposit_sequence is ahead of the next, {expected}")]
        SequenceAhead { expected: u64 },
        #[error("account {account} does not exist")]
        UnknownAccount { account: AccountId },
        #[error("asset {asset} is not listed")]
        UnknownAsset { asset: AssetId },
        #[error("market {market} is not listed")]
        UnknownMarket { market: MarketId },
        #[error("{required} atoms are required, but {available} are available")]
        InsufficientFunds { required: Amount, available: Amount },
        #[error("the asset's supply would exceed 2^64 - 1 atoms")]
        SupplyOverflow,
        /// Only blocks of rules version 1 hold this variant and the next.
        #[error("invalid argument: {reason}")]
        InvalidArgument { reason: String },
        #[error("the matcher epochs are not in the expected state: {reason}")]
        EpochConflict { reason: String },
        #[error("{code}")]
        Rejected { code: ErrorCode },
        /// A validator's refusal. It is never an outcome in a block.
        #[error("the account is above its allowance; retry in {retry_after_us} microseconds")]
        AllowanceExceeded { retry_after_us: u64 },
        #[error("the idempotency key already executed this command; its outcome is in block {height}")]
        AlreadyExecuted { height: BlockHeight },
        #[error("the idempotency key already executed a different command, in block {height}")]
        IdempotencyKeyConflict { height: BlockHeight },
    }
}

wire_types! {
    pub struct ExecutedTransaction {
        pub transaction: Transaction,
        pub outcome: TransactionOutcome,
    }
}

impl Transaction {
    pub fn compute_digest(&self) -> Digest {
        hash_value(HashDomain::Transaction, self)
    }

    /// Returns `compute_digest` of each of `transactions`, hashed in parallel SIMD lanes.
    pub fn compute_digests(transactions: &[Self]) -> Vec<Digest> {
        /// The encodings of a group of transfers stay in the L1 cache.
        const GROUP_LENGTH: usize = 64;
        let (mut digests, mut bytes) = (Vec::with_capacity(transactions.len()), Vec::new());
        for group in transactions.chunks(GROUP_LENGTH) {
            bytes.clear();
            let append_encoding = |transaction: &Self| {
                let start = bytes.len();
                BorshSerialize::serialize(transaction, &mut bytes)
                    .expect("writing to a Vec cannot fail");
                start..bytes.len()
            };
            let ranges: Vec<_> = group.iter().map(append_encoding).collect();
            let encodings: Vec<_> = ranges.into_iter().map(|range| &bytes[range]).collect();
            digests.extend(hash_messages(HashDomain::Transaction, &encodings));
        }
        digests
    }

    /// Returns the sender of an owner's, issuer's or guardian's transaction, and the key that signed it.
    pub fn get_signer(&self) -> Option<(Sender, &Ed25519PublicKey)> {
        Some(match self {
            Self::Owner { command, owner_key, .. } => (Sender::Account(command.account), owner_key),
            Self::Deposit { deposit, issuer_key, .. } => {
                (Sender::Issuer(deposit.asset), issuer_key)
            }
            Self::Issuer { command, issuer_key, .. } => (Sender::Issuer(command.asset), issuer_key),
            Self::Keyed { command, signer_key, .. } => (command.get_sender(), signer_key),
            Self::Pause { guardian_key, .. } => (Sender::Guardian, guardian_key),
            Self::Governance { .. }
            | Self::Seal { .. }
            | Self::Readiness { .. }
            | Self::Handover(_) => {
                return None;
            }
        })
    }

    /// Returns the nonce or `deposit_sequence` of a transaction with a sender, if it has one.
    pub fn get_sender_sequence(&self) -> Option<u64> {
        match self {
            Self::Owner { command, .. } => Some(command.nonce),
            Self::Keyed { command, .. } => command.sequence,
            Self::Pause { command, .. } => Some(command.nonce),
            _ => self.get_issuer_authorization().map(|it| it.deposit_sequence),
        }
    }

    /// Covers every form that an owner signs.
    pub fn get_owner_operation(&self) -> Option<(AccountId, &OwnerOperation)> {
        match self {
            Self::Owner { command: OwnerCommand { account, operation, .. }, .. }
            | Self::Keyed {
                command:
                    KeyedCommand { operation: KeyedOperation::Owner { account, operation }, .. },
                ..
            } => Some((*account, operation)),
            _ => None,
        }
    }

    /// Identifies an owner's command whatever its `expires_at`.
    pub fn compute_intent_digest(&self) -> Option<Digest> {
        /// No variant of `Transaction` has this index.
        const INTENT_TAG: u8 = 0xff;
        let Self::Owner { command, .. } = self else { return None };
        let intent = (INTENT_TAG, command.account, command.nonce, &command.operation);
        Some(hash_value(HashDomain::Transaction, &intent))
    }

    /// Identifies a deposit or an issuer's command whatever its signer, which governance can replace.
    pub fn compute_issuer_digest(&self) -> Option<Digest> {
        /// No variant of `Transaction` has this index.
        const ISSUER_TAG: u8 = 0xfe;
        Some(hash_value(HashDomain::Transaction, &(ISSUER_TAG, self.to_issuer_command()?)))
    }

    /// Identifies a lock whatever its `expires_at` and `lock_deadline`, which a repetition computes anew.
    pub fn compute_lock_digest(&self) -> Option<Digest> {
        let mut lock = self.clone();
        let Self::Owner { command, .. } = &mut lock else { return None };
        let OwnerOperation::Lock { lock_deadline, .. } = &mut command.operation else {
            return None;
        };
        *lock_deadline = LedgerTime(0);
        lock.compute_intent_digest()
    }

    /// Identifies the addition of an expiring key whatever that key's `expires_at`, which a repetition
    /// computes anew.
    pub fn compute_key_digest(&self) -> Option<Digest> {
        let mut addition = self.clone();
        let Self::Owner { command, .. } = &mut addition else { return None };
        let OwnerOperation::AddTradingKey(key) = &mut command.operation else { return None };
        *key.expires_at.as_mut()? = Timestamp(0);
        addition.compute_intent_digest()
    }

    /// A command without an expiry has also executed if one has that differs only in its expiry, so
    /// a payment can be repeated by its nonce. Returns the digest by which to find either.
    pub fn compute_lookup_digest(&self) -> Digest {
        let has_expiry =
            matches!(self, Self::Owner { command, .. } if command.expires_at.is_some());
        self.compute_intent_digest()
            .filter(|_| !has_expiry)
            .unwrap_or_else(|| self.compute_digest())
    }

    /// Refuses the invisible characters that `check_arguments` accepts. Blocks execute that function,
    /// so only admission can apply this one.
    pub fn check_text(&self) -> Result<(), ErrorCode> {
        match (self.get_owner_operation(), self.get_issuer_operation()) {
            (Some((_, OwnerOperation::Withdraw { destination, .. })), _)
                if destination.contains(is_invisible) =>
            {
                Err(ErrorCode::UnprintableDestination)
            }
            (_, Some((.., reference))) if reference.contains(is_invisible) => {
                Err(ErrorCode::InvalidReference)
            }
            _ => Ok(()),
        }
    }

    /// A block under older rules than these is invalid if it holds the transaction.
    pub fn get_required_rules_version(&self) -> RulesVersion {
        match self {
            Self::Governance { proposal, .. } => proposal.get_required_rules_version(),
            Self::Owner { command, .. } => {
                let version = command.operation.get_required_rules_version();
                if command.expires_at.is_some() { version.max(RulesVersion::V2) } else { version }
            }
            Self::Issuer { command, .. } => command.operation.get_required_rules_version(),
            Self::Deposit { .. } | Self::Seal { .. } => RulesVersion::V1,
            Self::Readiness { .. } | Self::Handover(_) => RulesVersion::V2,
            Self::Keyed { .. } | Self::Pause { .. } => RulesVersion::V4,
        }
    }
}

impl From<ErrorCode> for TransactionError {
    fn from(code: ErrorCode) -> Self {
        Self::Rejected { code }
    }
}

impl Deposit {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::Deposit, chain_id, self)
    }
}

impl BorshSerialize for OwnerCommand {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.account, self.nonce), writer)?;
        serialize_expiring(self.expires_at, &self.operation, writer)
    }
}

impl BorshDeserialize for OwnerCommand {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (account, nonce) = BorshDeserialize::deserialize_reader(reader)?;
        let (expires_at, operation) = deserialize_expiring(reader)?;
        Ok(Self { account, nonce, expires_at, operation })
    }
}

impl OwnerCommand {
    /// Returns a command that never expires.
    pub fn new(account: AccountId, nonce: u64, operation: OwnerOperation) -> Self {
        Self { account, nonce, expires_at: None, operation }
    }

    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::OwnerTransaction, chain_id, self)
    }
}

/// Returns what a new owner key signs to accept `account` through the command with `nonce`.
pub fn create_owner_key_message(
    chain_id: &ChainId,
    account: AccountId,
    nonce: u64,
) -> SigningMessage {
    SigningMessage::new(SigningDomain::OwnerKeyChange, chain_id, &(account, nonce))
}

impl OwnerOperation {
    pub fn get_required_rules_version(&self) -> RulesVersion {
        match self {
            Self::WithdrawEncrypted { .. }
            | Self::SetCancelAfterClosure { .. }
            | Self::EnableAutomaticLock
            | Self::CreateSubaccount { .. } => RulesVersion::V4,
            Self::SetOwnerKey { .. } => RulesVersion::V2,
            Self::AddTradingKey(key) if !key.limits.is_empty() => RulesVersion::V2,
            Self::Withdraw { .. }
            | Self::Transfer { .. }
            | Self::Lock { .. }
            | Self::SetLockDeadline { .. }
            | Self::AddTradingKey(_)
            | Self::RevokeTradingKey { .. } => RulesVersion::V1,
        }
    }

    /// Applies the rules of version 2 that need no state but the ledger's `clock`.
    pub fn check_arguments(&self, clock: LedgerTime) -> Result<(), ErrorCode> {
        match self {
            Self::Withdraw { destination, .. }
                if destination.len() > MAX_WITHDRAWAL_DESTINATION_BYTES =>
            {
                Err(ErrorCode::DestinationTooLong)
            }
            Self::Withdraw { destination, .. } if destination.trim().is_empty() => {
                Err(ErrorCode::EmptyDestination)
            }
            Self::Withdraw { destination, .. } if destination.contains(is_unprintable) => {
                Err(ErrorCode::UnprintableDestination)
            }
            Self::Withdraw { amount: Amount(0), .. }
            | Self::WithdrawEncrypted { amount: Amount(0), .. }
            | Self::Transfer { amount: Amount(0), .. } => Err(ErrorCode::ZeroAmount),
            Self::WithdrawEncrypted { encrypted_destination, .. } => {
                encrypted_destination.check_length()
            }
            Self::SetCancelAfterClosure { timeout_us: Some(0) } => Err(ErrorCode::ZeroTimeout),
            Self::Lock { lock_deadline, .. } | Self::SetLockDeadline { lock_deadline }
                if *lock_deadline > clock.add_us(MAX_LOCK_DURATION_US) =>
            {
                Err(ErrorCode::LockDeadlineTooLate)
            }
            Self::AddTradingKey(key) => key.check_limits(),
            Self::CreateSubaccount { name } => check_subaccount_name(name),
            _ => Ok(()),
        }
    }
}

/// Beside the controls, it covers the characters that have no glyph or reorder the text, such as
/// a byte order mark. The ranges are listed because a rule must not follow the Unicode version.
fn is_unprintable(character: char) -> bool {
    character.is_control()
        || matches!(
            u32::from(character),
            0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f
                | 0x200b..=0x200f | 0x2028..=0x202e | 0x2060..=0x206f | 0x2800 | 0x3164
                | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfffb | 0xe0000..=0xe0fff
        )
}

/// Returns whether `character` is a control character, or is displayed as nothing.
pub fn is_invisible(character: char) -> bool {
    is_unprintable(character)
        || matches!(u32::from(character), 0x13430..=0x1343f | 0x1bca0..=0x1bca3 | 0x1d173..=0x1d17a)
}

pub fn hash_transactions(transactions: &[ExecutedTransaction]) -> Digest {
    hash_value(HashDomain::TransactionList, transactions)
}
