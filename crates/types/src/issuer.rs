//! An issuer's commands under rules version 2, and the withdrawals that they resolve.

use crate::{
    AccountId, Amount, AssetId, ChainId, Deposit, Ed25519PublicKey, ErrorCode, ExecutedTransaction,
    OwnerOperation, SigningDomain, SigningMessage, Transaction, TransactionEffect, wire_types,
};

pub const MAX_REFERENCE_BYTES: usize = 128;
/// The limit, for each asset, on the runs of consecutive resolved withdrawals.
pub const MAX_RESOLVED_RUN_COUNT: usize = 1_024;

wire_types! {
    pub struct IssuerCommand {
        pub asset: AssetId,
        /// Must equal the asset's `next_deposit_sequence`, which deposits and commands share.
        pub deposit_sequence: u64,
        pub operation: IssuerOperation,
        /// The issuer's own ID of the payment. It may be empty.
        pub reference: String,
    }

    #[derive(Copy)]
    pub enum IssuerOperation {
        Deposit { owner_key: Ed25519PublicKey, amount: Amount },
        /// Resolves a withdrawal, and moves no funds.
        MarkPaid { payout_sequence: u64 },
        /// Resolves a withdrawal, and credits `available`. The ledger does not store a withdrawal's
        /// `account` and `amount`, so the issuer states them.
        Refund { payout_sequence: u64, account: AccountId, amount: Amount },
    }

    /// A withdrawal that took effect.
    pub struct Withdrawal {
        pub account: AccountId,
        pub asset: AssetId,
        pub amount: Amount,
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

impl Withdrawal {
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
        if self.reference.len() > MAX_REFERENCE_BYTES || self.reference.contains(char::is_control) {
            return Err(ErrorCode::InvalidReference);
        }
        Ok(())
    }
}

impl Transaction {
    /// Returns `None` unless an issuer signs the transaction.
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
        let command = self.transaction.to_issuer_command().filter(|_| self.outcome.is_ok())?;
        let (payout_sequence, refund) = match command.operation {
            IssuerOperation::MarkPaid { payout_sequence } => (payout_sequence, None),
            IssuerOperation::Refund { payout_sequence, account, amount } => {
                (payout_sequence, Some((account, amount)))
            }
            IssuerOperation::Deposit { .. } => return None,
        };
        Some(Resolution {
            asset: command.asset,
            payout_sequence,
            refund,
            reference: command.reference,
        })
    }

    /// Returns `None` unless this is a withdrawal that took effect.
    pub fn to_withdrawal(&self) -> Option<Withdrawal> {
        let (Transaction::Owner { command, .. }, Ok(effect)) = (&self.transaction, &self.outcome)
        else {
            return None;
        };
        let OwnerOperation::Withdraw { asset, amount, destination } = command.operation.clone()
        else {
            return None;
        };
        let payout_sequence = match *effect {
            TransactionEffect::Withdrawn { payout_sequence } => Some(payout_sequence),
            _ => None,
        };
        Some(Withdrawal { account: command.account, asset, amount, destination, payout_sequence })
    }
}
