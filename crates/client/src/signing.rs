//! Signs requests and ledger transactions. Nothing here needs a connection.

use std::time::{SystemTime, UNIX_EPOCH};

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    Approval, ChainId, Deposit, GovernanceProposal, IssuerCommand, KeyedCommand, OwnerCommand,
    Request, SignedRequest, Timestamp, Transaction,
};

pub fn get_wall_time() -> Timestamp {
    Timestamp(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
}

/// `request.public_key` must be the key of `signer`.
pub fn sign_request(
    signer: &dyn Ed25519Signer,
    chain_id: &ChainId,
    request: Request,
) -> SignedRequest {
    let signature = signer.sign_message(&request.create_signing_message(chain_id));
    SignedRequest { request, signature }
}

pub fn sign_deposit(
    issuer: &dyn Ed25519Signer,
    chain_id: &ChainId,
    deposit: Deposit,
) -> Transaction {
    let signature = issuer.sign_message(&deposit.create_signing_message(chain_id));
    Transaction::Deposit { deposit, issuer_key: issuer.get_public_key(), signature }
}

pub fn sign_issuer_command(
    issuer: &dyn Ed25519Signer,
    chain_id: &ChainId,
    command: IssuerCommand,
) -> Transaction {
    let signature = issuer.sign_message(&command.create_signing_message(chain_id));
    Transaction::Issuer { command, issuer_key: issuer.get_public_key(), signature }
}

pub fn sign_owner_command(
    owner: &dyn Ed25519Signer,
    chain_id: &ChainId,
    command: OwnerCommand,
) -> Transaction {
    let signature = owner.sign_message(&command.create_signing_message(chain_id));
    Transaction::Owner { command, owner_key: owner.get_public_key(), signature }
}

/// `signer` holds the sender's owner key or issuer key.
pub fn sign_keyed_command(
    signer: &dyn Ed25519Signer,
    chain_id: &ChainId,
    command: KeyedCommand,
) -> Transaction {
    let signature = signer.sign_message(&command.create_signing_message(chain_id));
    Transaction::Keyed { command, signer_key: signer.get_public_key(), signature }
}

pub fn sign_approval(
    governor: &dyn Ed25519Signer,
    chain_id: &ChainId,
    proposal: &GovernanceProposal,
) -> Approval {
    let signature = governor.sign_message(&proposal.create_signing_message(chain_id));
    Approval { public_key: governor.get_public_key(), signature }
}
