//! Shows that each check of a history fails on a history that breaks its rule.

use bexley_client::SubmitError;
use bexley_types::*;

use super::{History, LatencyComparison, OrderLog, orders::FillCounts};
use crate::forgery::{build_batch, change_header};

const TAKER: AccountId = AccountId(7);
const DEADLINE: LedgerTime = LedgerTime(100);

fn create_certificate(signer_byte: u8) -> AggregateCertificate {
    AggregateCertificate { signers: SignerBitmap(vec![signer_byte]), signature: BlsSignature::ZERO }
}

fn create_order(id: u64) -> NewOrder {
    NewOrder {
        client_order_id: ClientOrderId(id),
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::Gtc,
        self_trade_mode: SelfTradeMode::default(),
        price_ticks: 1,
        quantity_lots: 1,
    }
}

/// The batch has one receipt, with one fill of the order `order_id`.
fn create_batch(
    [batch_sequence, sequence, first_fill_sequence, order_id]: [u64; 4],
) -> ReceiptBatch {
    let fill = Fill {
        maker_account: AccountId(0),
        maker_client_order_id: ClientOrderId(0),
        taker_account: TAKER,
        taker_client_order_id: ClientOrderId(order_id),
        taker_side: Side::Buy,
        price_ticks: 1,
        quantity_lots: 1,
    };
    let body = ReceiptBody::Fills {
        first_fill_sequence,
        fee_rates: FeeRates::default(),
        fills: vec![fill],
    };
    let header = BatchHeader {
        chain_id: ChainId::ZERO,
        epoch: Epoch(0),
        book_generation: BookGeneration(0),
        batch_sequence,
        parent_digest: Digest::ZERO,
        deadline: DEADLINE,
        receipt_count: 0,
        receipts_root: Digest::ZERO,
        log_block_digest: Digest::ZERO,
        log_time: Timestamp(0),
    };
    build_batch(header, [Receipt { market: MarketId(0), sequence, body }.encode()])
}

/// Records a block that is received at `clock`, with `outcome` for the batch's receipt.
fn record_batch(history: &mut History, batch: ReceiptBatch, outcome: ReceiptOutcome, clock: u64) {
    let (epoch, certificate) = (batch.get_header().epoch, create_certificate(7));
    let failure =
        ReceiptFailureRange { batch_index: 0, first_receipt_index: 0, receipt_count: 1, outcome };
    let content = SettlementContent {
        epoch_end: None,
        batch_runs: vec![BatchRun {
            epoch,
            matcher_set_digest: Digest::ZERO,
            batch_count: 1,
            certificate,
        }],
        receipt_failures: vec![failure],
        ledger_clock: LedgerTime(clock),
        state_digest: Digest::ZERO,
        matcher_epoch: epoch,
        matcher_sets_digest: Digest::ZERO,
        book_generation: BookGeneration(0),
    };
    let height = history.get_height().next();
    let header = BlockHeader {
        epoch: Epoch(0),
        view: View(2 * height.0),
        height,
        parent_view: View(2 * height.0 - 2),
        parent_digest: Digest::ZERO,
        proposer: MemberIndex(0),
        timestamp: Timestamp(0),
        consensus_data: Vec::new(),
        checkpoints: CheckpointState {
            published: None,
            started_height: height,
            started_at: Timestamp(0),
        },
        payload_digests: vec![batch.get_digest()],
        transactions_digest: Digest::ZERO,
        content: BlockContent::Settlement(content),
    };
    let block = Block::new(header, Vec::new());
    let (vote, signature) =
        (Vote::Finalize(block.get_reference()), QuorumSignature::Aggregate(create_certificate(7)));
    let proof = FinalityProof {
        descendants: Vec::new(),
        certificate: VoteCertificate { epoch: Epoch(0), vote, signature },
    };
    history
        .record_block(&SettlementBlock { block, proof, payloads: vec![batch] }, Timestamp(clock));
}

/// Fill `n + 1` is of the order `order_ids[n]`.
fn create_history(order_ids: &[u64]) -> History {
    let mut history = History::default();
    for (index, order_id) in (0..).zip(order_ids) {
        let batch = create_batch([index, index, index + 1, *order_id]);
        record_batch(&mut history, batch, ReceiptOutcome::Settled, 50);
    }
    assert_eq!(history.violation, None);
    history
}

#[track_caller]
fn assert_violation(mut history: History, batch: ReceiptBatch, expected: &str) {
    record_batch(&mut history, batch, ReceiptOutcome::Settled, 50);
    assert!(
        history.violation.as_ref().is_some_and(|text| text.contains(expected)),
        "{:?}",
        history.violation
    );
}

#[test]
fn detects_a_repeated_or_skipped_sequence() {
    for (sequences, expected) in [
        ([0, 1, 2, 0], "batch_sequence 0 is not 1"),
        ([2, 1, 2, 0], "batch_sequence 2 is not 1"),
        ([1, 0, 2, 0], "receipt 0 of market 0 is not 1"),
        ([1, 1, 3, 0], "fill 3 of market 0 is not 2"),
    ] {
        assert_violation(create_history(&[1]), create_batch(sequences), expected);
    }
}

#[test]
fn detects_a_settled_forgery() {
    let (mut history, batch) = (History::default(), create_batch([0, 0, 1, 0]));
    history
        .add_forgery(&CertifiedBatch { batch: batch.clone(), certificate: create_certificate(7) });
    assert_violation(history, batch, "the forged batch 0 settled");
}

#[test]
fn detects_an_old_epoch_after_a_new_one() {
    let mut history = History::default();
    let batch = change_header(&create_batch([0, 0, 1, 0]), |header| header.epoch = Epoch(1));
    record_batch(&mut history, batch, ReceiptOutcome::Settled, 50);
    assert_violation(history, create_batch([1, 1, 2, 0]), "epoch 0 follows epoch 1");
}

#[test]
fn detects_a_batch_that_the_seal_does_not_list() {
    let listed = create_batch([1, 1, 2, 0]);
    let create_sealed_history = || {
        let mut history = create_history(&[1]);
        let seal = EpochSeal {
            epoch: Epoch(0),
            schedule_digest: Digest::ZERO,
            next_batch_sequence: 2,
            last_header_digest: listed.get_digest(),
            unresolved_digests: vec![history.batches[0].compute_digest(), listed.get_digest()],
            final_log_height: BlockHeight(0),
            final_log_digest: Digest::ZERO,
        };
        history.seals.insert(Epoch(0), (BlockHeight(1), seal));
        history
    };
    assert_violation(create_sealed_history(), create_batch([1, 1, 2, 9]), "does not list batch 1");
    let mut history = create_sealed_history();
    assert_eq!(history.count_sealed_receipts(Epoch(0)), None);
    record_batch(&mut history, listed.clone(), ReceiptOutcome::Settled, 50);
    // The seal lists two batches, but one was settled by the seal's block.
    assert_eq!(history.count_sealed_receipts(Epoch(0)), Some(1));
    assert_violation(history, create_batch([2, 2, 3, 0]), "does not list batch 2");
}

#[test]
fn detects_an_outcome_on_the_wrong_side_of_the_deadline() {
    use ReceiptOutcome::{Expired, Settled};
    for (outcome, clock, is_valid) in
        [(Settled, 100, true), (Expired, 100, false), (Settled, 101, false), (Expired, 101, true)]
    {
        let mut history = History::default();
        record_batch(&mut history, create_batch([0, 0, 1, 0]), outcome, clock);
        assert_eq!(history.violation.is_none(), is_valid, "{outcome:?} at {clock}");
    }
}

/// Each order has the `fill_sequence` in its ack, or `None` for a timeout.
fn check_orders(
    history: &History,
    orders: &[(u64, Option<u64>)],
    generation: u32,
) -> Result<FillCounts, String> {
    let mut log = OrderLog::default();
    for &(order_id, fill_sequence) in orders {
        let create_ack = |first_fill_sequence| {
            let effect = OrderEffect { first_fill_sequence, fill_count: 1, ..Default::default() };
            RequestAck {
                log_height: BlockHeight(1),
                results: vec![Ok(ActionEffect::Order(effect))],
            }
        };
        let outcome = fill_sequence.map(create_ack).ok_or(SubmitError::Timeout);
        log.record_outcome(TAKER, &create_order(order_id), &outcome);
    }
    log.check_fills(history, BlockHeight(0), BookGeneration(generation))
        .map_err(|error| error.to_string())
}

#[test]
fn detects_acks_that_differ_from_the_final_fills() {
    let counts = FillCounts { settled_count: 1, expired_count: 0, void_count: 1 };
    let orders = [(1, Some(1)), (2, None), (3, Some(3))];
    assert_eq!(check_orders(&create_history(&[1, 2]), &orders, 1), Ok(counts));
    for (order_ids, orders, expected) in [
        (&[1, 2][..], &orders[..], "is not final"),
        (&[1, 1], &[(1, Some(1))], "no single execution"),
        (&[1, 1], &[(1, None)], "no single execution"),
        (&[2], &[(1, Some(1))], "its taker is"),
        (&[1], &[(1, Some(1)), (2, Some(1))], "two acks name"),
    ] {
        let error = check_orders(&create_history(order_ids), orders, 0).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn detects_a_rejected_fill_of_a_real_order() {
    let mut history = History::default();
    let outcome = ReceiptOutcome::Rejected(RejectionReason::InsufficientLockedFunds);
    record_batch(&mut history, create_batch([0, 0, 1, 1]), outcome, 50);
    assert!(check_orders(&history, &[(1, Some(1))], 0).unwrap_err().contains("was rejected"));
}

#[test]
fn detects_a_slower_window_and_a_lost_view() {
    // The blocks arrive at 50, so the orders take 50, 40, 35 and 30 microseconds.
    let history = create_history(&[0, 10, 15, 20]);
    let measure =
        |start| history.measure_window(Timestamp(0), &(Timestamp(start)..Timestamp(start + 1)));
    let is_within_limit = |baseline, faulty| {
        LatencyComparison { baseline: vec![measure(baseline)], faulty: vec![measure(faulty)] }
            .is_within_limit()
    };
    assert!(is_within_limit(20, 15) && !is_within_limit(10, 0));
    assert!(!is_within_limit(20, 1) && !is_within_limit(1, 20), "a window without a fill fails");
    assert_eq!(measure(50).skipped_view_count, 4);
}
