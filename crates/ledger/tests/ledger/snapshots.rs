//! Chunks, restoration and balance proofs.

use bexley_ledger::{
    BlockInput, GenesisLedgerBuilder, LedgerRestorer, SnapshotError, decode_account_from_chunk,
    find_account_chunk,
    fixtures::{TestChain, TestConfig, TestGenesis},
    get_account_chunk_index, is_sectioned_snapshot,
};
use bexley_types::{
    AccountId, Amount, Asset, AssetId, BlockHeight, Digest, Ed25519PublicKey, Epoch,
    GovernanceOperation, LedgerTime, MAX_SNAPSHOT_CHUNK_BYTES, Market, MarketId, RulesActivation,
    RulesVersion,
    client_protocol::{AccountSelector, BalanceView, IdRange},
    encode_value,
};

use crate::support::*;

type ModifyBuilder = fn(&mut GenesisLedgerBuilder);

fn create_large_chain(account_count: u32) -> TestChain {
    TestChain::new(create_crypto(), TestConfig { account_count, ..create_config() })
}

fn create_large_version_3_chain() -> TestChain {
    let config =
        TestConfig { rules_version: RulesVersion(3), account_count: 600, ..create_config() };
    TestChain::new(create_crypto(), config)
}

#[test]
fn chunk_proves_only_its_own_accounts() {
    let mut chain = create_large_chain(600);
    settle_receipts(&mut chain, &[create_trade(0)]);
    let mut chunks = encode_state(&chain.ledger);
    chunks.extend([encode_value(&chain.header), chain.genesis.chunks[0].clone(), Vec::new()]);
    for account in [0, 1, 255, 256, 599, 600, u32::MAX].map(AccountId) {
        for (chunk, index) in chunks.iter().zip(0..) {
            let expected = chain.ledger.get_account_view(AccountSelector::Id(account));
            let expected = expected.filter(|_| index == get_account_chunk_index(account));
            assert_eq!(decode_account_from_chunk(chunk, account, LedgerTime(0)), expected);
        }
    }
    let refunded = decode_account_from_chunk(&chunks[1], AccountId(5), LedgerTime::MAX).unwrap();
    assert_eq!((refunded.balances[0].available, refunded.lock_generation), (Amount(2 * FUNDS), 1));
}

#[test]
fn restored_index_finds_every_owner() {
    let chain = create_large_chain(20_000);
    let ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    for account in (0..20_001).map(AccountId) {
        let selector =
            AccountSelector::OwnerKey(chain.genesis.create_owner(account).get_public_key());
        let actual = ledger.get_account_view(selector).map(|view| view.account);
        assert_eq!(actual, (account.0 < 20_000).then_some(account));
    }
}

#[test]
fn the_estimate_counts_every_account_and_amount() {
    let mut chain = create_large_chain(600);
    let mut remainders = Vec::new();
    for _ in 0..2 {
        let chunks = encode_state(&chain.ledger);
        let account_bytes: usize = chunks[1..=3].iter().map(Vec::len).sum();
        remainders.push(account_bytes as u64 - chain.ledger.estimate_snapshot_bytes());
        settle_receipts(&mut chain, &[create_trade(0)]);
    }
    // Only the three chunks' headers are not counted.
    assert_eq!(remainders, [3 * 17; 2]);
}

#[test]
fn snapshot_in_progress_is_isolated_from_later_blocks() {
    let mut chain = create_large_chain(600);
    let expected = encode_state(&chain.ledger);
    let chunks = chain.ledger.clone_finalized().into_chunks();
    settle_receipts(&mut chain, &[create_trade(0)]);
    assert!(chunks.eq(expected.iter().cloned()) && encode_state(&chain.ledger) != expected);
}

#[test]
fn refuses_a_missing_repeated_or_reordered_section() {
    let mut chain = create_large_chain(600);
    run_command(&mut chain, BUYER, create_withdrawal(QUOTE, 1)).unwrap();
    schedule_matchers(&mut chain, 0..4);
    let chunks = encode_state(&chain.ledger);
    for index in 0..chunks.len() {
        let chunk_count = index as u32;
        let error = chain.genesis.restore_ledger(&chunks[..index]).err();
        assert_eq!(error, Some(SnapshotError::Incomplete { chunk_count }));
        let [mut missing, mut repeated, mut reordered] = [(); 3].map(|()| chunks.clone());
        missing.remove(index);
        repeated.insert(index, chunks[index].clone());
        reordered.swap(index, (index + 1) % chunks.len());
        for chunks in [missing, repeated, reordered] {
            assert!(chain.genesis.restore_ledger(chunks).is_err(), "chunk {index}");
        }
    }
    let error = create_chain().genesis.restore_ledger(&chunks).err();
    assert!(matches!(error, Some(SnapshotError::InvalidState { .. })));
}

#[test]
fn refuses_an_unknown_version_of_a_section() {
    let chain = create_chain();
    let mut chunks = encode_state(&chain.ledger);
    // The version follows the magic and the tag.
    chunks[2][10] = 9;
    let message = chain.genesis.restore_ledger(chunks).err().unwrap().to_string();
    assert!(message.contains("lacks version 9 of section 1"), "{message}");
}

#[test]
fn the_activation_changes_the_format_but_no_account_chunk() {
    let mut chain = create_large_version_3_chain();
    let activation = RulesActivation { version: RulesVersion(4), height: BlockHeight(0) };
    assert_eq!(run_proposal(&mut chain, GovernanceOperation::ActivateRules(activation)), APPLIED);
    let (before, mut speculator) = (encode_state(&chain.ledger), chain.ledger.clone());
    let block = chain.commit_block(1, &[], &[]).unwrap();
    let after = encode_state(&chain.ledger);
    assert_eq!([&before, &after].map(|chunks| is_sectioned_snapshot(&chunks[0])), [false, true]);
    assert!(before[1..=3] == after[1..=3]);
    speculator.execute_proposal(&block.block, &[], &mut chain.verifier).unwrap();
    assert!(encode_state(&speculator) == before, "a speculative activation changed the format");
    let mut follower = chain.genesis.restore_ledger(&before).unwrap();
    follower.apply_finalized_block(&block).unwrap();
    assert!(encode_state(&follower) == after);
    assert!(encode_state(&chain.genesis.restore_ledger(&after).unwrap()) == after);
}

#[test]
fn refuses_missing_repeated_reordered_and_foreign_chunks_of_version_3() {
    let chain = create_large_version_3_chain();
    let chunks = encode_state(&chain.ledger);
    let restore = |indexes: &[usize]| {
        chain.genesis.restore_ledger(indexes.iter().map(|index| &chunks[*index])).err()
    };
    assert_eq!(restore(&[0, 1, 2, 3, 4]), None);
    for chunk_count in 0..5 {
        assert_eq!(
            restore(&[0, 1, 2, 3][..chunk_count as usize]),
            Some(SnapshotError::Incomplete { chunk_count })
        );
    }
    for indexes in
        [&[1][..], &[4], &[0, 0], &[0, 2], &[0, 1, 1], &[0, 1, 2, 4], &[0, 1, 2, 3, 4, 4]]
    {
        assert_eq!(
            restore(indexes),
            Some(SnapshotError::UnexpectedChunk { index: indexes.len() as u32 - 1 })
        );
    }
    assert!(matches!(
        create_chain().genesis.restore_ledger(&chunks),
        Err(SnapshotError::InvalidState { .. })
    ));
}

#[test]
fn corrupt_chunk_is_an_error_or_another_state_and_never_a_panic() {
    let mut chain = create_chain();
    create_trade_batches(&mut chain, 2);
    rotate_matchers(&mut chain, 2);
    let chunks = encode_state(&chain.ledger);
    for (chunk_index, chunk) in chunks.iter().enumerate() {
        for byte_index in 0..chunk.len() {
            let mut corrupt = chunks.clone();
            corrupt[chunk_index][byte_index] ^= 0x81;
            if let Ok(ledger) = chain.genesis.restore_ledger(&corrupt) {
                assert!(
                    encode_state(&ledger) == corrupt,
                    "byte {byte_index} of chunk {chunk_index} is ignored"
                );
            }
        }
    }
}

#[test]
fn refuses_an_invalid_genesis() {
    fn add_account(builder: &mut GenesisLedgerBuilder, key_byte: u8, assets: &[u16], atoms: u64) {
        let create_balance = |asset: &u16| BalanceView {
            asset: AssetId(*asset),
            available: Amount(atoms),
            locked: Amount(atoms),
        };
        let balances: Vec<_> = assets.iter().map(create_balance).collect();
        builder.add_account(Ed25519PublicKey([key_byte; 32]), LedgerTime(0), &balances);
    }
    let cases: [(ModifyBuilder, &str); 8] = [
        (|builder| add_account(builder, 0, &[], 0), "owner_key of account 0 has small order"),
        (
            |builder| {
                let issuer_key = Ed25519PublicKey::ZERO;
                builder.add_asset(Asset { symbol: "X".into(), decimals: 0, issuer_key });
            },
            "issuer_key of X has small order",
        ),
        (|_| {}, "fee_account 0 does not exist"),
        (
            |builder| [1, 2, 1].into_iter().for_each(|byte| add_account(builder, byte, &[], 0)),
            "account 2 has the owner_key",
        ),
        (|builder| add_account(builder, 1, &[3], 1), "unlisted or repeated asset"),
        (|builder| add_account(builder, 1, &[1, 0, 1], 1), "unlisted or repeated asset"),
        (|builder| add_account(builder, 1, &[2], 1 << 63), "asset 2 do not sum to its supply"),
        (
            |builder| {
                _ = builder.add_market(Market { base_atoms_per_lot: 0, ..create_config().market })
            },
            "base_atoms_per_lot is 0",
        ),
    ];
    for (modify, expected_text) in cases {
        let mut builder = create_config().create_builder(&create_crypto());
        modify(&mut builder);
        let genesis = TestGenesis::from_builder(create_crypto(), create_config(), builder);
        let message = genesis.restore_ledger(&genesis.chunks).err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
    }
}

#[test]
fn chunks_fit_their_limit_with_every_asset_and_the_longest_seal() {
    let config = TestConfig { account_count: 256, market_count: 767, ..create_config() };
    let mut chain = TestChain::new(create_crypto(), config);
    schedule_matchers(&mut chain, 0..4);
    let mut seal = chain.genesis.matchers.create_seal(&chain.matchers[&Epoch(1)].set, &[], 0);
    (seal.next_batch_sequence, seal.unresolved_digests) = (130_000, vec![Digest::ZERO; 130_000]);
    assert_eq!(
        chain.commit_transaction(chain.genesis.matchers.sign_seal(&chain.genesis.chain_id, seal)),
        APPLIED
    );
    let chunks = encode_state(&chain.ledger);
    let trading_key_bytes = 256 * (4 + 16 * (41 + 5 + 10 * bexley_types::MAX_LIMITS_PER_KEY));
    let mut restorer = LedgerRestorer::new(chain.genesis.header.clone(), create_crypto());
    for chunk in &chunks {
        assert!(
            chunk.len() + trading_key_bytes <= MAX_SNAPSHOT_CHUNK_BYTES && !restorer.is_complete()
        );
        restorer.add_chunk(chunk).unwrap();
    }
    assert!(encode_state(&restorer.finish().unwrap()) == chunks);
}

#[test]
fn splits_the_groups_of_large_accounts_and_finds_each_account() {
    let config = TestConfig { account_count: 1, market_count: 10_000, ..create_config() };
    let genesis = TestGenesis::new(create_crypto(), config);
    let mut builder = genesis.config.create_builder(&genesis.crypto);
    for account in (0..600).map(AccountId) {
        // 200 kB, 100 kB, or 20 bytes.
        let asset_count = match account.0 {
            255 => 10_001,
            0..4 | 300..306 | 599 => 5_000,
            _ => 1,
        };
        let create_balance =
            |index| BalanceView { asset: AssetId(index), available: Amount(1), locked: Amount(2) };
        let balances: Vec<_> = (0..asset_count).map(create_balance).collect();
        let seed = bexley_crypto::derive_test_seed(1, account);
        let owner_key = genesis.crypto.create_ed25519_signer(&seed).get_public_key();
        builder.add_account(owner_key, LedgerTime::MAX, &balances);
    }
    let genesis_chunks: Vec<_> = builder.build().collect();
    let ledger = genesis.restore_ledger(&genesis_chunks).unwrap();
    let chunks = encode_state(&ledger);
    let full_bytes = RulesVersion::NEWEST.get_config().full_account_chunk_bytes;
    let mut indexes = std::collections::BTreeSet::new();
    for account in (0..601).map(AccountId) {
        let read_chunk = |index: u32| Some(chunks[index as usize].clone());
        let found = find_account_chunk(account, chunks.len() as u32, read_chunk);
        assert_eq!(found.clone().map(|it| it.1), ledger.encode_account_chunk(account));
        let Some((index, chunk)) = found else { continue };
        assert!(chunk == genesis_chunks[index as usize] && chunk.len() <= full_bytes + 17);
        let view = decode_account_from_chunk(&chunk, account, LedgerTime(0));
        assert_eq!(view, ledger.get_account_view(AccountSelector::Id(account)));
        indexes.insert(index);
    }
    assert_eq!(Vec::from_iter(indexes), Vec::from_iter(1..=7));
    assert!(encode_state(&genesis.restore_ledger(&chunks).unwrap()) == chunks);
}

#[test]
fn a_page_of_the_ledger_or_of_an_account_equals_that_part_of_the_whole_finalized_view() {
    let mut chain =
        TestChain::new(create_crypto(), TestConfig { market_count: 70, ..create_config() });
    for market in [3, 64].map(MarketId) {
        chain
            .commit_transaction(chain.create_proposal(GovernanceOperation::DelistMarket { market }))
            .unwrap();
    }
    let (selector, head) = (AccountSelector::Id(BUYER), chain.ledger.create_head());
    let whole_account = chain.get_account(BUYER);
    let transactions = &[chain.create_command(BUYER, create_withdrawal(AssetId(3), 1))];
    let input = BlockInput {
        timestamp: chain.header.timestamp,
        transactions,
        batch_runs: &[],
        batches: &[],
    };
    assert!(chain.ledger.execute_block(input, &mut chain.verifier).unwrap().outcomes[0].is_ok());
    for (first, count) in [(0, 0), (3, 1), (4, 60), (60, 100), (1, u16::MAX), (u16::MAX, 2)] {
        let ids = IdRange { first, count };
        assert_eq!(head.get_page_view(ids, ids), head.get_view().into_page(ids, ids).view);
        let mut expected = whole_account.clone();
        expected.balances.retain(|balance| ids.contains_id(balance.asset.0));
        assert_eq!(chain.ledger.get_account_page(selector, ids), Some(expected));
    }
    assert_eq!(
        head.get_page_view(IdRange::NONE, IdRange::from_id(3)).delisted_markets,
        [MarketId(3)]
    );
}

#[test]
fn a_ledger_that_is_restored_on_threads_has_every_account_and_reports_each_error() {
    let genesis = TestGenesis::new(create_crypto(), create_config());
    let create_key = |id: u32| {
        Ed25519PublicKey(bexley_ledger::fixtures::derive_fixture_seed("owner", id.into()).0)
    };
    let create_balance = |asset, id: u32| BalanceView {
        asset: AssetId(asset),
        available: Amount(id.into()),
        locked: Amount(1),
    };
    let restore = |last_key, last_asset| {
        let mut builder = genesis.config.create_builder(&genesis.crypto);
        for id in 0..70_000 {
            let (key, asset) =
                if id == 69_999 { (last_key, last_asset) } else { (create_key(id), 0) };
            builder.add_account(key, LedgerTime::MAX, &[create_balance(asset, id)]);
        }
        genesis.restore_ledger(builder.build())
    };
    let ledger = restore(create_key(69_999), 0).unwrap();
    for id in 0..70_000 {
        let view = ledger.get_account_view(AccountSelector::OwnerKey(create_key(id))).unwrap();
        assert_eq!((view.account, view.balances), (AccountId(id), vec![create_balance(0, id)]));
    }
    for (key, asset, expected_text) in [
        (create_key(69_999), 3, "account 69999 has an unlisted"),
        (Ed25519PublicKey::ZERO, 0, "account 69999 has small order"),
        (create_key(7), 0, "account 69999 has the owner_key"),
    ] {
        let message = restore(key, asset).err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
    }
}
