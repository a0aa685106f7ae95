//! An issuer's commands from rules version 2 on, and the withdrawals that they resolve.

use crate::{
    AccountId, Amount, AssetId, ChainId, Deposit, Ed25519PublicKey, ErrorCode, ExecutedTransaction,
    KeyedCommand, KeyedOperation, OwnerOperation, RulesVersion, SigningDomain, SigningMessage,
    Transaction, TransactionEffect, framing::framed_enum, wire_types,
};

pub const MAX_REFERENCE_BYTES: usize = 128;
/// The limit, for each asset, on the runs of consecutive resolved withdrawals from before rules version 4.
pub const MAX_RESOLVED_RUN_COUNT: usize = 1_024;
/// An account's limit on unresolved withdrawals of one asset, which its allowance multiplier scales.
pub const MAX_OPEN_WITHDRAWAL_COUNT: u64 = 4_096;
/// An ephemeral public key and an authentication tag.
pub const MIN_CIPHERTEXT_BYTES: usize = 48;
pub const MAX_CIPHERTEXT_BYTES: usize = 256;
const ENCRYPTED_PREFIX: &str = "encrypted:";

wire_types! {
    pub struct IssuerCommand {
        pub asset: AssetId,
        /// Must equal the asset's `next_deposit_sequence`, which deposits and commands share.
        pub deposit_sequence: u64,
        pub operation: IssuerOperation,
        /// The issuer's own ID of the payment. It may be empty.
        pub reference: String,
    }
}

framed_enum! {
    first_framed = DepositToAccount;
    #[derive(Copy)]
    pub enum IssuerOperation {
        Deposit { owner_key: Ed25519PublicKey, amount: Amount },
        /// Resolves a withdrawal, and moves no funds.
        MarkPaid { payout_sequence: u64 },
        /// Resolves a withdrawal, and credits `available`. `account` and `amount` must be the
        /// withdrawal's, which the ledger can check only for one since rules version 4.
        Refund { payout_sequence: u64, account: AccountId, amount: Amount },
        /// Credits `available` of an existing account, whatever its owner key.
        DepositToAccount { account: AccountId, amount: Amount },
        /// Publishes the key to which clients encrypt destinations, in its X25519 form.
        SetEncryptionKey { encryption_key: Option<Ed25519PublicKey> },
    }
}

wire_types! {
    /// The ledger does not read `ciphertext`.
    pub struct EncryptedDestination {
        pub encryption_key: Ed25519PublicKey,
        #[serde(with = "hex")]
        pub ciphertext: Vec<u8>,
    }

    /// A withdrawal that took effect.
    pub struct Withdrawal {
        pub account: AccountId,
        pub asset: AssetId,
        pub amount: Amount,
        /// See `parse_encrypted_destination`.
        pub destination: String,
        /// Counts the asset's withdrawals from 1. It is `None` under rules version 1.
        pub payout_sequence: Option<u64>,
    }

    /// An issuer's `MarkPaid` or `Refund` that took effect.
    pub struct Resolution {
        pub asset: AssetId,
        pub payout_sequence: u64,
        /// What a `Refund` credited.
        pub refund: Option<(AccountId, Amount)>,
        pub reference: String,
    }

    #[derive(Copy)]
    pub enum WithdrawalStatus {
        Pending,
        Paid,
        Refunded,
        /// The issuer's refund credited another account or amount.
        MismatchedRefund,
        /// It executed under rules version 1, so the ledger cannot record its payment.
        Untracked,
    }
}

impl EncryptedDestination {
    pub(crate) fn check_length(&self) -> Result<(), ErrorCode> {
        let is_valid =
            (MIN_CIPHERTEXT_BYTES..=MAX_CIPHERTEXT_BYTES).contains(&self.ciphertext.len());
        is_valid.then_some(()).ok_or(ErrorCode::InvalidCiphertext)
    }

    /// The text is longer than any plain destination, which therefore cannot imitate it.
    fn format_text(&self) -> String {
        format!("{ENCRYPTED_PREFIX}{}{}", self.encryption_key, hex::encode(&self.ciphertext))
    }
}

impl Withdrawal {
    /// Returns `None` for a plain `destination`. An encrypted one is `encrypted:`, followed by the
    /// encryption key and the ciphertext in hexadecimal.
    pub fn parse_encrypted_destination(&self) -> Option<EncryptedDestination> {
        let bytes = hex::decode(self.destination.strip_prefix(ENCRYPTED_PREFIX)?).ok()?;
        let (key, ciphertext) = bytes.split_first_chunk()?;
        let (encryption_key, ciphertext) = (Ed25519PublicKey(*key), ciphertext.to_vec());
        Some(EncryptedDestination { encryption_key, ciphertext })
            .filter(|it| it.check_length().is_ok())
    }

    pub fn get_status(&self, resolution: Option<&Resolution>) -> WithdrawalStatus {
        match resolution.map(|resolution| resolution.refund) {
            None if self.payout_sequence.is_none() => WithdrawalStatus::Untracked,
            None => WithdrawalStatus::Pending,
            Some(None) => WithdrawalStatus::Paid,
            Some(Some(refund)) if refund == (self.account, self.amount) => {
                WithdrawalStatus::Refunded
            }
            Some(Some(_)) => WithdrawalStatus::MismatchedRefund,
        }
    }
}

/// The fields that authorize and order a deposit or an `IssuerCommand`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IssuerAuthorization {
    pub asset: AssetId,
    pub deposit_sequence: u64,
    pub issuer_key: Ed25519PublicKey,
}

impl IssuerCommand {
    pub fn create_signing_message(&self, chain_id: &ChainId) -> SigningMessage {
        SigningMessage::new(SigningDomain::IssuerCommand, chain_id, self)
    }

    pub fn check_arguments(&self) -> Result<(), ErrorCode> {
        check_reference(&self.reference)
    }
}

pub fn check_reference(reference: &str) -> Result<(), ErrorCode> {
    if reference.len() > MAX_REFERENCE_BYTES || reference.contains(char::is_control) {
        return Err(ErrorCode::InvalidReference);
    }
    Ok(())
}

impl IssuerOperation {
    pub(crate) fn get_required_rules_version(&self) -> RulesVersion {
        match self {
            Self::Deposit { .. } | Self::MarkPaid { .. } | Self::Refund { .. } => RulesVersion::V2,
            Self::DepositToAccount { .. } | Self::SetEncryptionKey { .. } => RulesVersion::V4,
        }
    }
}

impl Transaction {
    /// Returns the asset, the operation and the reference. It covers every form that an issuer signs.
    pub fn get_issuer_operation(&self) -> Option<(AssetId, IssuerOperation, &str)> {
        match self {
            Self::Deposit { deposit: Deposit { asset, owner_key, amount, .. }, .. } => Some((
                *asset,
                IssuerOperation::Deposit { owner_key: *owner_key, amount: *amount },
                "",
            )),
            Self::Issuer { command: IssuerCommand { asset, operation, reference, .. }, .. }
            | Self::Keyed {
                command:
                    KeyedCommand {
                        operation: KeyedOperation::Issuer { asset, operation, reference },
                        ..
                    },
                ..
            } => Some((*asset, *operation, reference)),
            _ => None,
        }
    }

    /// Returns `None` except for a `Deposit` or an `Issuer`.
    pub fn get_issuer_authorization(&self) -> Option<IssuerAuthorization> {
        match *self {
            Self::Deposit {
                deposit: Deposit { asset, deposit_sequence, .. }, issuer_key, ..
            }
            | Self::Issuer {
                command: IssuerCommand { asset, deposit_sequence, .. },
                issuer_key,
                ..
            } => Some(IssuerAuthorization { asset, deposit_sequence, issuer_key }),
            _ => None,
        }
    }

    /// Returns the command of an `Issuer`, or the one that is equivalent to a `Deposit`.
    pub fn to_issuer_command(&self) -> Option<IssuerCommand> {
        match self {
            Self::Deposit { deposit, .. } => Some((*deposit).into()),
            Self::Issuer { command, .. } => Some(command.clone()),
            _ => None,
        }
    }
}

impl From<Deposit> for IssuerCommand {
    fn from(Deposit { asset, deposit_sequence, owner_key, amount }: Deposit) -> Self {
        let operation = IssuerOperation::Deposit { owner_key, amount };
        Self { asset, deposit_sequence, operation, reference: String::new() }
    }
}

impl ExecutedTransaction {
    pub fn to_resolution(&self) -> Option<Resolution> {
        let (asset, operation, reference) =
            self.transaction.get_issuer_operation().filter(|_| self.outcome.is_ok())?;
        let (payout_sequence, refund) = match operation {
            IssuerOperation::MarkPaid { payout_sequence } => (payout_sequence, None),
            IssuerOperation::Refund { payout_sequence, account, amount } => {
                (payout_sequence, Some((account, amount)))
            }
            IssuerOperation::Deposit { .. }
            | IssuerOperation::DepositToAccount { .. }
            | IssuerOperation::SetEncryptionKey { .. } => return None,
        };
        Some(Resolution { asset, payout_sequence, refund, reference: reference.to_owned() })
    }

    /// Returns `None` unless this is a withdrawal that took effect.
    pub fn to_withdrawal(&self) -> Option<Withdrawal> {
        let (account, operation) = self.transaction.get_owner_operation()?;
        let payout_sequence = match *self.outcome.as_ref().ok()? {
            TransactionEffect::Withdrawn { payout_sequence } => Some(payout_sequence),
            _ => None,
        };
        let (asset, amount, destination) = match operation {
            OwnerOperation::Withdraw { asset, amount, destination } => {
                (*asset, *amount, destination.clone())
            }
            OwnerOperation::WithdrawEncrypted { asset, amount, encrypted_destination } => {
                (*asset, *amount, encrypted_destination.format_text())
            }
            _ => return None,
        };
        Some(Withdrawal { account, asset, amount, destination, payout_sequence })
    }
}
