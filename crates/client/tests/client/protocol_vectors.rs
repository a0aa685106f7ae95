//! Produces and checks `docs/protocol-vectors.json`. Regenerate it with:
//!
//! `BEXLEY_REGENERATE_FIXTURES=1 cargo test -p bexley-client protocol_vectors`

use std::{env, fs};

use bexley_client::{Verifier, sign_request};
use bexley_crypto::{NativeCrypto, SecretSeed, derive_test_seed};
use bexley_ledger::fixtures::*;
use bexley_types::{client_protocol::*, merkle::*, *};
use borsh::BorshSerialize;
use serde::Serialize;
use serde_json::{Value, from_value, json};

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/protocol-vectors.json");
const ACCOUNT: AccountId = AccountId(1);
const MARKET: MarketId = MarketId(0);

fn encode_hex(value: &impl BorshSerialize) -> String {
    hex::encode(encode_value(value))
}

fn describe_value(value: &(impl BorshSerialize + Serialize)) -> Value {
    json!({ "value": value, "borsh": encode_hex(value) })
}

fn describe_signature(
    seed: SecretSeed,
    payload: &impl Serialize,
    message: SigningMessage,
) -> Value {
    let signer = NativeCrypto::new_shared().create_ed25519_signer(&seed);
    json!({
        "seed": hex::encode(seed.0),
        "public_key": signer.get_public_key(),
        "payload": payload,
        "message": hex::encode(message.as_bytes()),
        "signature": signer.sign_message(&message),
    })
}

fn create_request(genesis: &TestGenesis) -> SignedRequest {
    let (owner, expires_at) =
        (genesis.create_owner(ACCOUNT), genesis.header.timestamp.add_us(10 * SECOND_US));
    let order = NewOrder {
        client_order_id: ClientOrderId(7),
        market: MARKET,
        side: Side::Sell,
        time_in_force: TimeInForce::GoodTillTime { expires_at },
        self_trade_mode: SelfTradeMode::CancelBoth,
        price_ticks: 100_000,
        quantity_lots: 25,
    };
    let request = Request {
        book_generation: BookGeneration(0),
        account: ACCOUNT,
        public_key: owner.get_public_key(),
        request_id: 9,
        expires_at,
        actions: vec![Action::CancelAll { market: Some(MARKET) }, Action::Place(order)],
    };
    sign_request(&*owner, &genesis.chain_id, request)
}

fn describe_options_request(chain_id: &ChainId, mut request: Request) -> Value {
    let order = *request.actions.iter().find_map(Action::get_new_order).unwrap();
    let options = OrderOptions {
        trigger: Some(Trigger { direction: TriggerDirection::Below, price_ticks: 95_000 }),
        oco_with: Some(ClientOrderId(5)),
        replaces: None,
        max_quote_atoms: Some(Amount(100)),
    };
    request.actions = vec![Action::PlaceWithOptions { order, options }];
    let message = request.create_signing_message(chain_id);
    describe_signature(derive_test_seed(0, ACCOUNT), &request, message)
}

fn describe_session_request(chain_id: &ChainId, mut request: Request) -> Value {
    let (public_key, trigger_at) = (request.public_key, Some(request.expires_at));
    request.actions.extend([
        Action::ScheduleSessionCancel { trigger_at },
        Action::FenceAccount,
        Action::SuspendKey { public_key, next_nonce: 4 },
    ]);
    let (session_id, sequence) = (SessionId(11), request.expires_at.0 - 10 * SECOND_US);
    let floor = sequence - 1;
    request.set_session(SessionHeader { session_id, sequence, floor, requires_switch: true });
    let results = vec![Ok(ActionEffect::KeySuspended), Err(ActionError::Superseded { floor })];
    let message = request.create_signing_message(chain_id);
    json!({
        "request": describe_signature(derive_test_seed(0, ACCOUNT), &request, message),
        "ack": describe_value(&RequestAck { log_height: BlockHeight(3), results }),
    })
}

fn describe_encrypted_destination(genesis: &TestGenesis) -> Value {
    use bexley_client::{DestinationSalt, SecretDestination, derive_idempotency_key};
    let (asset, destination, owner) = (AssetId(1), "Zürich 12", genesis.create_owner(ACCOUNT));
    let salts =
        [DestinationSalt::Nonce(3), DestinationSalt::Key(derive_idempotency_key("wire-4711", 0))];
    let cases = salts.map(|salt| {
        let secret =
            SecretDestination::new(&*owner, &genesis.chain_id, (ACCOUNT, asset), salt, destination);
        let encrypted_destination = secret.encrypt_to(genesis.issuer.get_public_key()).unwrap();
        let operation =
            OwnerOperation::WithdrawEncrypted { asset, amount: Amount(5), encrypted_destination };
        json!({
            "salt": encode_hex(&salt),
            "commitment": secret.compute_commitment(),
            "operation": describe_value(&operation),
        })
    });
    json!({
        "issuer_seed": hex::encode(derive_fixture_seed("issuer", 0).0),
        "owner_seed": hex::encode(derive_test_seed(0, ACCOUNT).0),
        "account": ACCOUNT,
        "asset": asset,
        "destination": destination,
        "cases": cases,
    })
}

/// The ledger accepts each of these, in this order.
fn create_transactions(chain: &TestChain) -> [Transaction; 3] {
    let (asset, amount) = (AssetId(0), Amount(5_000));
    let lock = OwnerOperation::Lock { asset, amount, lock_deadline: LedgerTime(900 * SECOND_US) };
    let fee_rates = FeeRates { maker_ppm: 200, taker_ppm: 500 };
    [
        chain.create_deposit(ACCOUNT, asset, amount),
        chain.create_command(ACCOUNT, lock),
        chain.create_proposal(GovernanceOperation::SetFeeRates { market: MARKET, fee_rates }),
    ]
}

fn describe_transaction(chain_id: &ChainId, transaction: &Transaction) -> Value {
    let signatures = match transaction {
        Transaction::Deposit { deposit, .. } => {
            let message = deposit.create_signing_message(chain_id);
            vec![describe_signature(derive_fixture_seed("issuer", 0), deposit, message)]
        }
        Transaction::Owner { command, .. } => {
            let message = command.create_signing_message(chain_id);
            vec![describe_signature(derive_test_seed(0, ACCOUNT), command, message)]
        }
        Transaction::Keyed { command, .. } => {
            let seed = match command.get_sender() {
                Sender::Account(account) => derive_test_seed(0, account),
                Sender::Issuer(_) | Sender::Guardian => derive_fixture_seed("issuer", 0),
            };
            vec![describe_signature(seed, command, command.create_signing_message(chain_id))]
        }
        Transaction::Governance { proposal, approvals } => (0..approvals.len() as u64)
            .map(|index| derive_fixture_seed("governor", index))
            .map(|seed| {
                describe_signature(seed, proposal, proposal.create_signing_message(chain_id))
            })
            .collect(),
        _ => Vec::new(),
    };
    let digest = transaction.compute_digest();
    json!({ "transaction": describe_value(transaction), "digest": digest, "signatures": signatures })
}

/// A chain of rules version 4 executes each new operation, and then a repetition and a conflict.
fn describe_keyed_commands() -> Value {
    let config =
        TestConfig { rules_version: RulesVersion::V4, account_count: 3, ..TestConfig::default() };
    let mut chain = TestChain::new(NativeCrypto::new_shared(), config);
    let (account, asset, amount) = (ACCOUNT, AssetId(0), Amount(5_000));
    let encryption_key = chain.genesis.issuer.get_public_key();
    let encrypted_destination = EncryptedDestination { encryption_key, ciphertext: vec![7; 48] };
    let for_owner = |operation| KeyedOperation::Owner { account, operation };
    let for_issuer =
        |operation| KeyedOperation::Issuer { asset, operation, reference: "wire 1".into() };
    let transfer = for_owner(OwnerOperation::Transfer { recipient: AccountId(2), asset, amount });
    let lock = for_owner(OwnerOperation::Lock {
        asset,
        amount,
        lock_deadline: LedgerTime(900 * SECOND_US),
    });
    let operations = [
        (1, transfer.clone()),
        (2, lock.clone()),
        (3, for_owner(OwnerOperation::WithdrawEncrypted { asset, amount, encrypted_destination })),
        (4, for_owner(OwnerOperation::SetCancelAfterClosure { timeout_us: Some(SECOND_US) })),
        (1, for_issuer(IssuerOperation::DepositToAccount { account, amount })),
        (2, for_issuer(IssuerOperation::SetEncryptionKey { encryption_key: Some(encryption_key) })),
        (3, for_issuer(IssuerOperation::Refund { payout_sequence: 1, account, amount: Amount(1) })),
        (1, transfer),
        (1, lock),
    ];
    let commands = operations.map(|(key, operation)| {
        let detail_digest = DetailDigest([key as u8; 16]);
        let command = KeyedCommand { detail_digest, ..chain.create_keyed_command(key, operation) };
        let transaction = chain.genesis.sign_keyed_command(command.clone());
        let mut vector = describe_transaction(&chain.genesis.chain_id, &transaction);
        vector["intent_digest"] = json!(command.compute_intent_digest());
        vector["outcome"] = describe_value(&chain.commit_transaction(transaction));
        vector
    });
    let lease =
        chain.create_proposal(GovernanceOperation::SetLedgerLease { lease_us: 20 * SECOND_US });
    json!({
        "chain_id": chain.genesis.chain_id,
        "commands": commands,
        "lease_proposal": describe_transaction(&chain.genesis.chain_id, &lease),
    })
}

fn describe_frames(request: SignedRequest) -> Value {
    let call = Call::Query(Query::SubmitRequest(request));
    let results =
        vec![Ok(ActionEffect::Cancelled { order_count: 2 }), Err(ActionError::LockDeadlineTooNear)];
    let ack = RequestAck { log_height: BlockHeight(3), results };
    let response = Response::Request(Ok(ack.clone()));
    json!({
        "submit_request": encode_hex(&encode_value(&ClientFrame { call_id: 1, call })),
        "request_ack": encode_hex(&encode_value(&ServerFrame { call_id: 1, response })),
        "request_ack_value": ack,
    })
}

fn describe_tree(leaf_count: u8) -> Value {
    let tree = MerkleTree::new((0..leaf_count).map(|leaf| hash_leaf(&[leaf])).collect());
    let leaves: Vec<_> = (0..leaf_count).map(|leaf| hex::encode([leaf])).collect();
    let paths: Vec<_> = (0..leaf_count.into()).map(|index| tree.create_path(index)).collect();
    json!({ "leaves": leaves, "root": tree.get_root(), "paths": paths })
}

/// Commits a block of two batches. In the first, the middle receipt is unpayable.
fn commit_fills(chain: &mut TestChain, transactions: &[Transaction]) -> SettlementBlock {
    let fee_rates = chain.genesis.config.market.fee_rates;
    let receipts = [25, 900_000, 300, 4].into_iter().zip(0..).map(|(quantity_lots, sequence)| {
        let fill = create_fill(2, ACCOUNT.0, 100_000, quantity_lots);
        create_fills_receipt(MARKET, sequence, fee_rates, vec![fill])
    });
    let receipts: Vec<_> = receipts.collect();
    let batches = [chain.create_batch(&receipts[..3]), chain.create_batch(&receipts[3..])];
    let block = chain.commit_block(SECOND_US, transactions, &batches).unwrap();
    assert!(block.block.get_transactions().iter().all(|executed| executed.outcome.is_ok()));
    block
}

/// Proves a receipt of the block's first batch.
fn create_fill_proof(chain: &TestChain, block: &SettlementBlock, receipt_index: u32) -> FillProof {
    let mut batches: Vec<_> = (block.payloads.iter())
        .map(|batch| BatchExtract { header: *batch.get_header(), receipts: Vec::new() })
        .collect();
    let body = block.payloads[0].get_body();
    batches[0].receipts.push(ProvenReceipt {
        receipt: body.iter().nth(receipt_index as usize).unwrap().to_vec(),
        path: body.build_tree().create_path(receipt_index),
    });
    let (book_generation, fill_sequence) = (BookGeneration(0), u64::from(receipt_index) + 1);
    let (header, proof) = (block.block.get_header().clone(), block.proof.clone());
    FillProof {
        protocol_version: PROOF_FORMAT_VERSION,
        fill_id: FillId { book_generation, market: MARKET, fill_sequence },
        block: BlockExtract { header, proof, batches },
        matcher_set: chain.genesis.header.matchers.clone(),
    }
}

fn describe_fill_proof(chain_id: &ChainId, verifier: &Verifier, proof: &FillProof) -> Value {
    let BlockExtract { header, proof: finality, batches } = &proof.block;
    let set_digest = proof.matcher_set.compute_digest();
    let batch_message = create_batch_message(chain_id, &set_digest, &header.payload_digests[1]);
    let vote = finality.certificate.vote;
    let vote_message = vote.create_signing_message(chain_id, Tier::Settlement, Epoch(0));
    json!({
        "proof": describe_value(proof),
        "vote_message": hex::encode(vote_message.as_bytes()),
        "batch_message": hex::encode(batch_message.as_bytes()),
        "receipt": Receipt::decode(&batches[0].receipts[0].receipt).unwrap(),
        "expected": verifier.verify_fill_proof(proof).unwrap(),
    })
}

/// Takes a checkpoint after the last block, and publishes it in a further one.
pub fn create_balance_proof(chain: &mut TestChain) -> BalanceProof {
    let header = chain.header.clone();
    let chunks: Vec<_> = [encode_value(&chain.header)]
        .into_iter()
        .chain(chain.ledger.clone().into_chunks())
        .collect();
    let tree = MerkleTree::new(chunks.iter().map(|chunk| hash_leaf(chunk)).collect());
    let checkpoint = Checkpoint { height: chain.header.height, root: tree.get_root() };
    chain.header.checkpoints.published = Some(checkpoint);
    let block = chain.commit_block(SECOND_US, &[], &[]).unwrap();
    let chunk_index = bexley_ledger::get_account_chunk_index(ACCOUNT) + 1;
    BalanceProof {
        protocol_version: PROOF_FORMAT_VERSION,
        account: ACCOUNT,
        header: block.block.get_header().clone(),
        proof: block.proof,
        chunk: chunks[chunk_index as usize].clone(),
        path: tree.create_path(chunk_index),
        checkpoint_header: Some(CheckpointHeader { header, path: tree.create_path(0) }),
    }
}

fn create_vectors() -> Value {
    let config = TestConfig {
        rules_version: bexley_types::RulesVersion::V1,
        account_count: 3,
        market_count: 1,
        ..TestConfig::default()
    };
    let mut chain = TestChain::new(NativeCrypto::new_shared(), config);
    let (genesis, chain_id) = (chain.genesis.header.clone(), chain.genesis.chain_id);
    let verifier = Verifier::new(&genesis).unwrap();
    let (signed, transactions) = (create_request(&chain.genesis), create_transactions(&chain));
    let block = commit_fills(&mut chain, &transactions);
    let mut fill_proofs = [2, 1].map(|index| create_fill_proof(&chain, &block, index));
    let child = chain.commit_block(SECOND_US, &[], &[]).unwrap();
    let descendants = vec![child.block.get_header().clone()];
    fill_proofs[1].block.proof = FinalityProof { descendants, ..child.proof };
    let balance_proof = create_balance_proof(&mut chain);
    let message = signed.request.create_signing_message(&chain_id);
    json!({
        "genesis": describe_value(&*genesis),
        "chain_id": chain_id,
        "registration_id": compute_genesis_registration_id(&genesis.chain_name),
        "request": describe_signature(derive_test_seed(0, ACCOUNT), &signed.request, message),
        "session_request": describe_session_request(&chain_id, signed.request.clone()),
        "options_request": describe_options_request(&chain_id, signed.request.clone()),
        "transactions": transactions.map(|entry| describe_transaction(&chain_id, &entry)),
        "keyed_commands": describe_keyed_commands(),
        "idempotency_keys": {
            "text": "wire-4711",
            "keys": ([0, 1].map(|count| bexley_client::derive_idempotency_key("wire-4711", count))),
        },
        "encrypted_destination": describe_encrypted_destination(&chain.genesis),
        "frames": describe_frames(signed),
        "merkle_trees": ([0, 1, 5].map(describe_tree)),
        "settlement_block": encode_hex(&block),
        "fill_proofs": fill_proofs.map(|proof| describe_fill_proof(&chain_id, &verifier, &proof)),
        "balance_proof": {
            "proof": describe_value(&balance_proof),
            "expected": verifier.verify_balance_proof(&balance_proof).unwrap(),
        },
    })
}

#[test]
fn committed_vectors_match_the_implementation_and_verify() {
    let expected = create_vectors();
    if env::var_os("BEXLEY_REGENERATE_FIXTURES").is_some() {
        fs::write(VECTORS_PATH, format!("{expected:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&fs::read(VECTORS_PATH).unwrap()).unwrap();
    assert!(committed == expected, "update docs/protocol.md and regenerate {VECTORS_PATH}");

    let genesis = from_value(committed["genesis"]["value"].clone()).unwrap();
    let verifier = Verifier::new(&genesis).unwrap();
    let outcomes = [0, 1].map(|index| {
        let proof = from_value(committed["fill_proofs"][index]["proof"]["value"].clone()).unwrap();
        verifier.verify_fill_proof(&proof).unwrap().outcome
    });
    let rejected = ReceiptOutcome::Rejected(RejectionReason::InsufficientLockedFunds);
    assert_eq!(outcomes, [ReceiptOutcome::Settled, rejected]);
}
