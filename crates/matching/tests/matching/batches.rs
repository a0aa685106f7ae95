//! When batches close, and what they hold.

use bexley_matching::MatchingEngine;
use bexley_types::*;

use crate::harness::*;

/// Rests asks in two markets, and closes a first batch, which starts the interval.
fn create_exchange() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.submit_actions(
        ALICE,
        [0, 1].map(|id| NewOrder { market: MarketId(id), ..create_ask(id.into(), 100, 99) }),
    );
    exchange.enter_order(BOB, create_bid(1, 100, 1));
    exchange
}

/// Fills one lot in each of `markets`, in a block 1 µs after its parent.
fn fill_markets(exchange: &mut Exchange, markets: &[u16]) -> Vec<ReceiptBatch> {
    let create_action =
        |id: &u16| Action::Place(NewOrder { market: MarketId(*id), ..create_bid(1, 100, 1) });
    let request = exchange.create_request(BOB, markets.iter().map(create_action).collect());
    exchange.execute_block(1, vec![create_payload(vec![request])]).closed_batches
}

#[test]
fn interval_limits_the_rate_of_batches() {
    let mut exchange = create_exchange();
    let first_batch = exchange.get_last_result().closed_batches[0].clone();
    let close_time = exchange.get_log_time().add_us(BLOCK_INTERVAL_US);
    assert_eq!(exchange.engine.get_next_due_time(), None);
    assert_eq!(fill_markets(&mut exchange, &[0, 1, 0]), []);
    assert_eq!(fill_markets(&mut exchange, &[1, 0]), []);
    assert_eq!(exchange.engine.get_next_due_time(), Some(close_time));
    assert_eq!(exchange.execute_block(BLOCK_INTERVAL_US - 3, Vec::new()).closed_batches, []);

    let batches = exchange.execute_block(1, Vec::new()).closed_batches;
    let describe_receipt =
        |receipt: &Receipt| (receipt.market.0, receipt.sequence, receipt.iter_fills().count());
    assert!(list_receipts(&batches).iter().map(describe_receipt).eq([(0, 1, 3), (1, 0, 2)]));
    let header = batches[0].get_header();
    assert_eq!((header.batch_sequence, header.parent_digest), (1, first_batch.get_digest()));
    assert_eq!(
        (header.log_time, header.log_block_digest),
        (close_time, exchange.header.compute_digest())
    );
}

#[test]
fn batch_closes_with_the_old_deadline_and_fees_before_settlement_advances() {
    let mut exchange = create_exchange();
    fill_markets(&mut exchange, &[0]);
    let fee_rates = FeeRates { maker_ppm: 1, taker_ppm: 2 };
    let proposal = exchange
        .chain
        .create_proposal(GovernanceOperation::SetFeeRates { market: MARKET, fee_rates });
    exchange.advance_settlement(5, &[proposal], 1);
    exchange.enter_order(BOB, create_bid(1, 100, 1));
    let deadlines = exchange.unsubmitted_batches.iter().map(|batch| batch.get_header().deadline.0);
    assert!(deadlines.eq([RECEIPT_TTL_US, RECEIPT_TTL_US + 5]));
    let has_new_rates = |receipt: &Receipt| matches!(receipt.body, ReceiptBody::Fills { fee_rates: rates, .. } if rates == fee_rates);
    assert!(
        list_receipts(&exchange.unsubmitted_batches).iter().map(has_new_rates).eq([false, true])
    );
}

#[test]
fn last_block_of_epoch_closes_the_batch_and_the_chain_continues() {
    let mut exchange = create_exchange();
    let content = OrderLogContent { settlement_height: BlockHeight(0), ends_epoch: true };
    exchange.header.content = BlockContent::OrderLog(content);
    let old_batch = fill_markets(&mut exchange, &[0]).remove(0);
    exchange.header.epoch = Epoch(1);
    let new_header = *fill_markets(&mut exchange, &[0])[0].get_header();
    assert_eq!((old_batch.get_header().epoch, new_header.epoch), (Epoch(0), Epoch(1)));
    assert_eq!(new_header.parent_digest, old_batch.get_digest());
}

#[test]
fn new_engine_continues_the_ledger_sequences() {
    let mut exchange = create_exchange();
    let unlock = Action::Unlock { asset: BASE, amount: Amount(1) };
    exchange.submit_action(ALICE, unlock).unwrap();
    exchange.settle_batches(2);
    exchange.commit_proposal(GovernanceOperation::CloseEpoch {
        epoch: Epoch(0),
        expected_status: EpochStatus::Active,
        drain_period_us: 0,
    });
    let schedule = exchange.chain.create_schedule(0..4);
    exchange.commit_transaction(schedule).unwrap();
    exchange.header.epoch = Epoch(1);
    exchange.engine = MatchingEngine::new(exchange.chain.ledger.clone(), &exchange.header);
    exchange.renew_lease();
    assert_eq!(
        exchange.submit_action(ALICE, unlock),
        Ok(ActionEffect::UnlockIssued { receipt_sequence: 1 })
    );
    exchange.enter_order(ALICE, create_ask(0, 100, 1));
    assert_eq!(exchange.enter_order(BOB, create_bid(1, 100, 1)).first_fill_sequence, 1);
    assert_eq!(exchange.settle_batches(2), [ReceiptOutcome::Settled; 2]);
}

#[test]
fn sweep_spans_full_batches_that_resolve_separately() {
    check_sweep(RulesVersion::V1, 30_000, MAX_BATCH_BODY_BYTES);
    check_sweep(RulesVersion::V2, 5_000, 48 << 10);
}

fn check_sweep(version: RulesVersion, fill_count: u64, full_batch_bytes: usize) {
    let mut exchange = Exchange::with_config(|config| {
        (config.rules_version, config.parameters.max_open_orders_per_account) = (version, u32::MAX);
    });
    // The largest IDs have the longest encoding.
    exchange.submit_actions(ALICE, (0..fill_count).map(|index| create_ask(!index, 100, 1)));
    let effect = exchange.enter_order(BOB, create_bid(u64::MAX, 100, fill_count));
    assert_eq!(u64::from(effect.fill_count), fill_count);
    exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
    let batches = exchange.unsubmitted_batches.clone();
    assert_eq!(batches.len(), 3);
    assert!(batches[0].count_bytes().abs_diff(full_batch_bytes) < full_batch_bytes / 100);
    let receipts = list_receipts(&batches);
    assert!(
        receipts
            .iter()
            .flat_map(Receipt::iter_fills)
            .map(|(sequence, _)| sequence)
            .eq(1..=fill_count)
    );

    assert!(exchange.settle_batches(1).iter().all(|outcome| *outcome == ReceiptOutcome::Settled));
    exchange.advance_settlement(RECEIPT_TTL_US + 1, &[], 0);
    assert!(exchange.settle_batches(2).iter().all(|outcome| *outcome == ReceiptOutcome::Expired));
    let settled_count =
        list_receipts(&batches[..1]).iter().flat_map(Receipt::iter_fills).count() as u64;
    assert_eq!(
        exchange.chain.get_balance(BOB, QUOTE).locked.0,
        1_000_000_000 - 100 * settled_count
    );
    assert_eq!(exchange.get_claims(BOB, QUOTE), (0, 0));
}

#[test]
fn a_batch_that_a_stall_kept_open_has_the_time_of_its_fills() {
    let mut exchange = Exchange::new();
    exchange.enter_order(ALICE, create_ask(1, 100, 3));
    exchange.enter_order(BOB, create_bid(1, 100, 1));
    let match_times = [1, 8 * SECOND_US].map(|elapsed_us| {
        let request = exchange.create_request(BOB, vec![create_bid(1, 100, 1).to_action()]);
        exchange.execute_block(elapsed_us, vec![create_payload(vec![request])]);
        exchange.get_log_time()
    });
    let batches = exchange.get_last_result().closed_batches.iter();
    assert_eq!(batches.map(|it| it.get_header().log_time).collect::<Vec<_>>(), match_times);
    assert_eq!(exchange.settle_batches(3), [ReceiptOutcome::Settled; 3]);
}

#[test]
fn later_generation_starts_with_one_empty_batch_from_rules_version_3() {
    for (rules_version, expected_count) in [(RulesVersion::V2, 0), (RulesVersion::V3, 1)] {
        let mut exchange = Exchange::with_config(|config| config.rules_version = rules_version);
        assert_eq!(exchange.execute_block(1, Vec::new()).closed_batches, []);
        exchange.start_second_generation();
        for _ in 0..3 {
            exchange.restart_engine();
            exchange.execute_block(BLOCK_INTERVAL_US, Vec::new());
            assert_eq!(exchange.unsubmitted_batches.len(), expected_count);
        }
        assert_eq!(exchange.settle_batches(1), []);
        assert!(exchange.engine.get_unresolved_batches().is_empty());

        exchange.enter_order(ALICE, create_ask(1, 100, 1));
        exchange.enter_order(BOB, create_bid(1, 100, 1));
        assert_eq!(exchange.settle_batches(1), [ReceiptOutcome::Settled]);
    }
}
