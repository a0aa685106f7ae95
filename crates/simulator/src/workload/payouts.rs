//! Withdrawals, and the issuer's commands that concern them.

use bexley_types::{
    Amount, AssetId, Ed25519PublicKey, EncryptedDestination, IssuerCommand, IssuerOperation,
    OwnerOperation, Transaction,
};

use crate::simulation::Simulation;

impl Simulation {
    /// The second key is an asset's only after `SetEncryptionKey`.
    fn draw_encryption_key(&mut self) -> Ed25519PublicKey {
        let keys = [&self.genesis.issuer, &self.genesis.governors[0]].map(|it| it.get_public_key());
        self.random.choose_weighted(&[(3, keys[0]), (1, keys[1])])
    }

    /// No node decrypts a destination, so the ciphertext is arbitrary.
    pub fn generate_withdrawal(&mut self, asset: AssetId, amount: Amount) -> OwnerOperation {
        if !self.checkers.ledger.get_protocol_config().has_encryption_keys
            || self.random.draw_bool(50)
        {
            return OwnerOperation::Withdraw { asset, amount, destination: "bank".to_owned() };
        }
        let encrypted_destination = EncryptedDestination {
            encryption_key: self.draw_encryption_key(),
            ciphertext: vec![7; 48 + self.random.draw_index(209)],
        };
        OwnerOperation::WithdrawEncrypted { asset, amount, encrypted_destination }
    }

    /// Some commands name a resolved withdrawal, and some refunds state another amount or account.
    pub(super) fn generate_issuer_command(&mut self, asset: AssetId) -> Transaction {
        let payouts = self.checkers.balances.payouts.get_payouts(asset);
        let index = self.random.draw_index(payouts.len().max(1));
        let (payout_sequence, payout) = (index as u64 + 1, payouts.get(index).copied());
        let operation = match (self.random.draw_index(8), payout) {
            (0, _) if self.checkers.ledger.get_protocol_config().has_encryption_keys => {
                let encryption_key = self.random.draw_bool(80).then(|| self.draw_encryption_key());
                IssuerOperation::SetEncryptionKey { encryption_key }
            }
            (kind @ 2.., Some(payout)) => IssuerOperation::Refund {
                payout_sequence,
                account: if kind == 2 { self.draw_trader() } else { payout.account },
                amount: Amount(payout.amount.0 + u64::from(kind == 3)),
            },
            _ => IssuerOperation::MarkPaid { payout_sequence },
        };
        self.genesis.sign_issuer_command(IssuerCommand {
            asset,
            deposit_sequence: self.checkers.balances.next_deposit_sequences[usize::from(asset.0)],
            operation,
            reference: String::new(),
        })
    }
}
