//! Compares signed messages and stored formats with committed bytes. A difference breaks existing
//! signatures or data, so an existing line never changes. After adding one, run:
//!
//! `BEXLEY_REGENERATE_FIXTURES=1 cargo test -p bexley-types wire_fixtures`

use std::{collections::BTreeSet, env, fs};

use bexley_types::*;

use crate::samples::*;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/wire_formats.txt");

fn list_owner_operations() -> [(&'static str, OwnerOperation); 6] {
    use OwnerOperation::*;
    let (asset, amount, lock_deadline) = (AssetId(3), Amount(4), LedgerTime(5));
    let trading_key = TradingKey::new(PUBLIC_KEY, Some(Timestamp(6)));
    [
        ("withdraw", Withdraw { asset, amount, destination: "bank".into() }),
        ("transfer", Transfer { recipient: AccountId(7), asset, amount }),
        ("lock", Lock { asset, amount, lock_deadline }),
        ("set_lock_deadline", SetLockDeadline { lock_deadline }),
        ("add_trading_key", AddTradingKey(trading_key)),
        ("revoke_trading_key", RevokeTradingKey { public_key: PUBLIC_KEY }),
    ]
}

fn list_governance_operations() -> [(&'static str, GovernanceOperation); 6] {
    use GovernanceOperation::*;
    let (market, status) = (MarketId(2), MarketStatus::CancelOnly);
    let (fee_rates, expected_status) =
        (FeeRates { maker_ppm: 3, taker_ppm: 4 }, EpochStatus::Sealed);
    let listing = Market {
        base_asset: AssetId(5),
        quote_asset: AssetId(6),
        base_atoms_per_lot: 7,
        quote_atoms_per_tick_lot: 8,
        max_price_ticks: 9,
        max_quantity_lots: 10,
        fee_rates,
        status,
    };
    [
        (
            "list_asset",
            ListAsset(Asset { symbol: "USD".into(), decimals: 6, issuer_key: PUBLIC_KEY }),
        ),
        ("list_market", ListMarket(listing)),
        ("set_fee_rates", SetFeeRates { market, fee_rates }),
        ("set_market_status", SetMarketStatus { market, status }),
        ("schedule_matchers", ScheduleMatchers(create_genesis().matchers)),
        ("close_epoch", CloseEpoch { epoch: Epoch(11), expected_status, drain_period_us: 12 }),
    ]
}

fn list_signed_messages() -> Vec<(&'static str, SigningMessage)> {
    let (set_digest, block) = (Digest([0xd1; 32]), create_block().block.get_reference());
    let seal = EpochSeal {
        epoch: Epoch(1),
        schedule_digest: Digest([2; 32]),
        next_batch_sequence: 3,
        last_header_digest: Digest([4; 32]),
        unresolved_digests: vec![Digest([5; 32])],
        final_log_height: BlockHeight(6),
        final_log_digest: Digest([7; 32]),
    };
    let (tier, epoch, bls_key) = (Tier::OrderLog, Epoch(1), BlsPublicKey([0xb1; 96]));
    let mut messages = vec![
        ("request", create_request().request.create_signing_message(&CHAIN_ID)),
        ("deposit", create_deposit().create_signing_message(&CHAIN_ID)),
        (
            "batch_certificate",
            create_batch_message(&CHAIN_ID, &set_digest, &create_batch().get_digest()),
        ),
        ("epoch_seal", seal.create_signing_message(&CHAIN_ID, &set_digest)),
        ("notarize", Vote::Notarize(block).create_signing_message(&CHAIN_ID, tier, epoch)),
        ("nullify", Vote::Nullify(View(2)).create_signing_message(&CHAIN_ID, tier, epoch)),
        ("finalize", Vote::Finalize(block).create_signing_message(&CHAIN_ID, tier, epoch)),
        ("possession", create_possession_message(&CHAIN_ID, tier, epoch, &PUBLIC_KEY, &bls_key)),
    ];
    messages.extend(list_owner_operations().map(|(name, operation)| {
        let command = OwnerCommand::new(AccountId(1), 2, operation);
        (name, command.create_signing_message(&CHAIN_ID))
    }));
    messages.extend(list_governance_operations().map(|(name, operation)| {
        (name, GovernanceProposal::new(1, operation).create_signing_message(&CHAIN_ID))
    }));
    messages
}

#[test]
fn encodings_match_the_committed_bytes() {
    let messages = list_signed_messages().into_iter();
    let formats = [
        ("receipt", create_receipt(vec![create_fill()]).encode()),
        ("receipt_batch", encode_value(&create_batch())),
        ("request_batch", encode_value(&RequestBatch::new(1, vec![create_request()]))),
        ("settlement_block", encode_value(&create_block())),
    ];
    let entries =
        messages.map(|(name, message)| (name, message.as_bytes().to_vec())).chain(formats);
    let lines: Vec<_> =
        entries.map(|(name, bytes)| format!("{name} {}", hex::encode(bytes))).collect();
    if env::var_os("BEXLEY_REGENERATE_FIXTURES").is_some() {
        fs::write(FIXTURE_PATH, lines.join("\n") + "\n").unwrap();
    }
    let committed = fs::read_to_string(FIXTURE_PATH).unwrap();
    assert_eq!(committed.lines().count(), lines.len());
    committed.lines().zip(&lines).for_each(|(expected, actual)| assert_eq!(actual, expected));
}

#[test]
fn signed_messages_start_with_version_domain_and_chain_id() {
    let mut domains = BTreeSet::new();
    for (name, message) in list_signed_messages() {
        let bytes = message.as_bytes();
        assert_eq!(
            (&bytes[..9], &bytes[10..42]),
            (&b"\0bexley\x01\0"[..], &CHAIN_ID.0[..]),
            "{name}"
        );
        domains.insert(bytes[9]);
    }
    assert_eq!(domains, [0, 1, 2, 3, 4, 5, 6, 9].into());
}
