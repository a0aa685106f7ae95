//! The clients' keyed commands. Their windows are seconds long, so keys expire within a run.

use bexley_types::{
    BlockHeight, DetailDigest, HashDomain, IdempotencyKey, IssuerOperation, KeyedCommand,
    KeyedOperation, Transaction, client_protocol::Query, hash_value,
};

use crate::simulation::Simulation;

impl Simulation {
    /// Converts half of the clients' transactions, under rules that have idempotency keys.
    pub(super) fn draw_keyed_form(&mut self, transaction: Transaction) -> Transaction {
        if !self.checkers.ledger.get_protocol_config().has_idempotency_keys
            || self.random.draw_bool(50)
        {
            return transaction;
        }
        let operation =
            match (transaction.get_owner_operation(), transaction.get_issuer_operation()) {
                (Some((account, operation)), _) => {
                    KeyedOperation::Owner { account, operation: operation.clone() }
                }
                (_, Some((asset, IssuerOperation::Deposit { amount, .. }, _))) => {
                    let operation =
                        IssuerOperation::DepositToAccount { account: self.draw_trader(), amount };
                    KeyedOperation::Issuer { asset, operation, reference: String::new() }
                }
                (_, Some((asset, operation, _))) => {
                    KeyedOperation::Issuer { asset, operation, reference: String::new() }
                }
                _ => return transaction,
            };
        let has_sequence = operation.requires_sequence() || self.random.draw_bool(30);
        let now = self.checkers.ledger.get_timestamp();
        // Keys collide, and `detail_digest` makes any other operation with the same key a conflict.
        let key = u128::from(self.random.draw_integer(0..64));
        let detail = hash_value(HashDomain::Intent, &operation);
        self.sign_with_new_times(KeyedCommand {
            idempotency_key: IdempotencyKey(key.to_be_bytes()),
            expires_at: now,
            retain_until: now,
            sequence: transaction.get_sender_sequence().filter(|_| has_sequence),
            detail_digest: DetailDigest(*detail.0.first_chunk().expect("a digest is longer")),
            operation,
        })
    }

    /// A retry of a keyed command sends its bytes, signs it again, or asks for its record.
    pub(super) fn draw_retry(&mut self, query: Query) -> Query {
        let Query::SubmitTransaction(transaction) = &query else { return query };
        let Some(command) = transaction.get_keyed_command() else { return query };
        match self.random.draw_index(4) {
            0 => query,
            1 => Query::GetIdempotencyRecord {
                sender: command.get_sender(),
                idempotency_key: command.idempotency_key,
                min_height: BlockHeight(0),
            },
            _ => Query::SubmitTransaction(Box::new(self.sign_with_new_times(command.clone()))),
        }
    }

    fn sign_with_new_times(&mut self, mut command: KeyedCommand) -> Transaction {
        let now = self.checkers.ledger.get_timestamp();
        command.expires_at = now.add_us(self.random.draw_duration(500..4_000));
        command.retain_until = command.expires_at.add_us(self.random.draw_duration(0..2_000));
        self.genesis.sign_family_command(self.checkers.ledger.get_families(), command)
    }
}
