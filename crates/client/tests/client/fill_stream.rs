use std::ops::Range;

use bexley_client::{Client, ClientError, EventStream, FillCursor, FillEvent, FillStatus};
use bexley_ledger::fixtures::{assemble_batch, create_fill};
use bexley_types::{
    BatchHeader, BlockHeight, BookGeneration, Epoch, EpochStatus, FillId, GovernanceOperation,
    LedgerTime, MarketId, ReceiptBody, ReceiptOutcome, RejectionReason,
    client_protocol::OrderBookView,
};

use crate::mock::*;

type FillStream = EventStream<FillEvent>;

fn create_fill_id(generation: u32, fill_sequence: u64) -> FillId {
    FillId { book_generation: BookGeneration(generation), market: MarketId(0), fill_sequence }
}

fn create_book(next_fill_sequence: u64) -> OrderBookView {
    OrderBookView {
        market: MarketId(0),
        bids: Vec::new(),
        asks: Vec::new(),
        next_fill_sequence,
        reference_price_ticks: None,
    }
}

fn open_stream(client: &Client, fill_sequence: u64, height_hint: Option<u64>) -> FillStream {
    let next_fill = create_fill_id(0, fill_sequence);
    client.stream_fills(FillCursor { next_fill, height_hint: height_hint.map(BlockHeight) })
}

async fn expect_event(stream: &mut FillStream, fill_id: FillId, status: FillStatus) -> FillEvent {
    let event = limit_time(stream.recv()).await;
    assert_eq!((event.fill_id, event.status), (fill_id, status));
    event
}

async fn expect_events(stream: &mut FillStream, sequences: Range<u64>, status: FillStatus) {
    for sequence in sequences {
        expect_event(stream, create_fill_id(0, sequence), status).await;
    }
}

/// Expects `Certified` and then `Settled` for each fill, with any interleaving between fills.
async fn expect_settled(stream: &mut FillStream, generation: u32, fills: Range<u64>) -> FillEvent {
    let (mut next_certified, mut next_settled) = (fills.start, fills.start);
    loop {
        let event = limit_time(stream.recv()).await;
        let next = match event.status {
            FillStatus::Certified => &mut next_certified,
            FillStatus::Settled if next_settled < next_certified => &mut next_settled,
            _ => panic!("{event:?}"),
        };
        assert_eq!(event.fill_id, create_fill_id(generation, *next));
        assert_eq!(event.fill.quantity_lots, *next);
        *next += 1;
        if next_settled == fills.end {
            return event;
        }
    }
}

/// Settles the fills `2r + 1` and `2r + 2` for each receipt sequence `r`, `spacing` blocks apart.
fn commit_fill_pairs(cluster: &MockCluster, receipt_sequences: Range<u64>, spacing: usize) {
    cluster.update(|state| {
        for sequence in receipt_sequences {
            state.commit_receipt(create_receipt(sequence, 2 * sequence + 1..2 * sequence + 3));
            state.commit_empty_blocks(spacing - 1);
        }
    });
}

async fn commit_blocks(cluster: &MockCluster) {
    loop {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        cluster.update(|state| state.commit_empty_blocks(1));
    }
}

pub fn close_epoch_by_force(cluster: &MockCluster) {
    cluster.update(|state| {
        let (epoch, expected_status) = (Epoch(0), EpochStatus::Active);
        let operation =
            GovernanceOperation::CloseEpoch { epoch, expected_status, drain_period_us: 0 };
        state.commit_transaction(state.chain.create_proposal(operation)).unwrap();
        let resolved_count = state.chain.ledger.get_replay_position().next_batch_sequence;
        state.chain.batches.truncate(resolved_count as usize);
    });
    cluster.schedule_standby_matchers();
    cluster.update(|state| state.commit_empty_blocks(1));
}

#[tokio::test]
async fn reports_certified_before_the_block_and_each_receipts_own_outcome() {
    let cluster = MockCluster::start().await;
    let mut stream = open_stream(&cluster.connect().await, 1, None);
    let mut unfunded = create_receipt(1, 3..4);
    let ReceiptBody::Fills { fills, .. } = &mut unfunded.body else { unreachable!() };
    fills[0] = create_fill(1, 2, 10_000_000, 1_000_000);
    let (first, late) = cluster.update(|state| {
        let first = state.chain.create_batch(&[create_receipt(0, 1..3), unfunded]);
        let header = BatchHeader { deadline: LedgerTime(0), ..state.chain.create_batch_header() };
        let late = assemble_batch(header, [create_receipt(2, 4..5).encode()]);
        state.chain.batches.push(late.clone());
        (first, late)
    });
    expect_events(&mut stream, 1..5, FillStatus::Certified).await;
    cluster.update(|state| state.commit_batches(&[first, late]));
    expect_events(&mut stream, 1..3, FillStatus::Settled).await;
    let rejected = FillStatus::Rejected(RejectionReason::InsufficientLockedFunds);
    expect_events(&mut stream, 3..4, rejected).await;
    expect_events(&mut stream, 4..5, FillStatus::Expired).await;
}

#[tokio::test]
async fn resumes_from_a_cursor_with_exactly_the_later_fills() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.update(|state| state.commit_receipt(create_receipt(0, 1..11)));
    let last_event = expect_settled(&mut open_stream(&client, 1, None), 0, 1..11).await;
    cluster.update(|state| state.commit_receipt(create_receipt(1, 11..16)));
    let mut stream = client.stream_fills(last_event.get_resume_cursor().unwrap());
    expect_settled(&mut stream, 0, 11..16).await;
}

#[tokio::test]
async fn finds_a_cursor_inside_a_receipt_with_any_height_hint() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..5, 40);
    let client = cluster.connect().await;
    for height_hint in [None, Some(0), Some(41), Some(150)] {
        expect_settled(&mut open_stream(&client, 4, height_hint), 0, 4..11).await;
    }
}

#[tokio::test]
async fn detects_omitted_receipts_by_the_sequence_gap() {
    for omitted_height in [1, 2] {
        let cluster = MockCluster::start().await;
        commit_fill_pairs(&cluster, 0..3, 1);
        cluster.set_fault(ALL_NODES, Fault::OmitsReceiptsAt(omitted_height));
        cluster.set_fault([VALIDATORS.start], Fault::None);
        expect_settled(&mut open_stream(&cluster.connect().await, 1, Some(1)), 0, 1..7).await;
    }
}

#[tokio::test]
async fn does_not_void_a_settled_fill_that_a_node_omitted() {
    let cluster = MockCluster::start().await;
    cluster.set_fault(ALL_NODES, Fault::OmitsReceiptsAt(1));
    cluster.set_fault([VALIDATORS.start], Fault::None);
    let mut stream = open_stream(&cluster.connect().await, 1, Some(1));
    let batch = cluster.update(|state| state.chain.create_batch(&[create_receipt(0, 1..2)]));
    expect_events(&mut stream, 1..2, FillStatus::Certified).await;
    cluster.update(|state| state.commit_batches(&[batch]));
    close_epoch_by_force(&cluster);
    expect_events(&mut stream, 1..2, FillStatus::Settled).await;
}

#[tokio::test]
async fn voids_unresolved_fills_and_continues_in_the_next_generation() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let mut stream = open_stream(&client, 1, None);
    commit_fill_pairs(&cluster, 0..1, 1);
    expect_settled(&mut stream, 0, 1..3).await;
    cluster.update(|state| state.chain.create_batch(&[create_receipt(1, 3..5)]));
    expect_events(&mut stream, 3..5, FillStatus::Certified).await;
    close_epoch_by_force(&cluster);
    expect_events(&mut stream, 3..5, FillStatus::Void).await;
    cluster.update(|state| state.commit_receipt(create_receipt(1, 1..4)));
    assert_eq!(expect_settled(&mut stream, 1, 1..4).await.epoch, Epoch(1));
    let result = client.get_fill_proof(create_fill_id(0, 3), None).await;
    assert!(matches!(result, Err(ClientError::NotFound(_))), "{result:?}");
    assert!(client.get_fill_proof(create_fill_id(0, 2), None).await.is_ok());
}

#[tokio::test]
async fn resolves_every_reported_fill_of_a_backlog_above_the_streams_limit() {
    const LIMIT_END: u64 = (1 << 20) + 1;
    let cluster = MockCluster::start().await;
    let mut stream = open_stream(&cluster.connect().await, 1, None);
    let mut receipt_sequences = 0..;
    let mut certify_fills = |fills: Range<u64>| {
        let receipts: Vec<_> = (fills.clone().step_by(512).zip(&mut receipt_sequences))
            .map(|(first, sequence)| create_receipt(sequence, first..fills.end.min(first + 512)))
            .collect();
        cluster.update(|state| state.chain.create_batch(&receipts))
    };
    let first_batch = certify_fills(1..3);
    expect_events(&mut stream, 1..3, FillStatus::Certified).await;
    for first in (3..LIMIT_END).step_by(8192) {
        let fills = first..LIMIT_END.min(first + 8192);
        certify_fills(fills.clone());
        expect_events(&mut stream, fills, FillStatus::Certified).await;
    }
    certify_fills(LIMIT_END..LIMIT_END + 2);
    cluster.update(|state| state.commit_batches(&[first_batch]));
    expect_events(&mut stream, 1..3, FillStatus::Settled).await;
    expect_events(&mut stream, LIMIT_END..LIMIT_END + 2, FillStatus::Certified).await;
    close_epoch_by_force(&cluster);
    expect_events(&mut stream, 3..LIMIT_END + 2, FillStatus::Void).await;
}

#[tokio::test]
async fn gets_a_proof_with_any_height_hint_and_waits_for_a_new_fill() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..2, 70);
    let client = cluster.connect().await;
    let verify_proof = async |fill_sequence, height_hint: Option<u64>| {
        let fill_id = create_fill_id(0, fill_sequence);
        let proof = client.get_fill_proof(fill_id, height_hint.map(BlockHeight)).await.unwrap();
        let verified = client.get_verifier().verify_fill_proof(&proof).unwrap();
        assert_eq!((verified.fill_id, verified.outcome), (fill_id, ReceiptOutcome::Settled));
        verified.height.0
    };
    for height_hint in [None, Some(1), Some(100)] {
        assert_eq!(verify_proof(1, height_hint).await, 1);
        assert_eq!(verify_proof(4, height_hint).await, 71);
    }
    let commit = async { commit_fill_pairs(&cluster, 2..3, 1) };
    assert_eq!(tokio::join!(verify_proof(5, None), commit).0, 141);
}

#[tokio::test]
async fn proves_a_closed_generations_last_fill_although_extracts_omit_it() {
    for (fill_sequence, omitted_height) in [(1, 1), (3, 2)] {
        let cluster = MockCluster::start().await;
        commit_fill_pairs(&cluster, 0..omitted_height, 1);
        close_epoch_by_force(&cluster);
        cluster.set_fault(ALL_NODES, Fault::OmitsReceiptsAt(omitted_height));
        let client = cluster.connect().await;
        let proof = client.get_fill_proof(create_fill_id(0, fill_sequence), None).await.unwrap();
        let verified = client.get_verifier().verify_fill_proof(&proof).unwrap();
        assert_eq!(
            (verified.height.0, verified.outcome),
            (omitted_height, ReceiptOutcome::Settled)
        );
    }
}

#[tokio::test]
async fn does_not_void_a_fill_that_settled_before_the_stream_opened() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..1, 3);
    cluster.set_fault(ALL_NODES, Fault::ReplaysSettledBatches);
    let mut stream = open_stream(&cluster.connect().await, 1, Some(3));
    expect_events(&mut stream, 1..3, FillStatus::Certified).await;
    cluster.set_fault(ALL_NODES, Fault::None);
    close_epoch_by_force(&cluster);
    expect_events(&mut stream, 1..3, FillStatus::Settled).await;
}

#[tokio::test]
async fn recovers_the_omitted_receipt_of_a_silent_market() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| {
        state.commit_receipt(create_receipt(0, 1..2));
        state.book = Some(create_book(2));
        state.commit_empty_blocks(1);
    });
    cluster.set_fault(MATCHERS, Fault::OmitsReceiptsAt(1));
    let ledger_refresh_interval = std::time::Duration::from_millis(50);
    let options = bexley_client::ClientOptions { ledger_refresh_interval, ..Default::default() };
    let mut stream = open_stream(&cluster.connect_with(options).await, 1, Some(1));
    tokio::select! {
        _ = expect_settled(&mut stream, 0, 1..2) => {}
        () = commit_blocks(&cluster) => {}
    }
}

#[tokio::test]
async fn finds_a_recent_fill_while_older_blocks_are_unavailable() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..2, 10);
    let client = cluster.connect().await;
    cluster.update(|state| state.unavailable_end = BlockHeight(11));
    expect_settled(&mut open_stream(&client, 3, None), 0, 3..5).await;
}

#[tokio::test]
async fn delivers_a_closed_generations_last_fills_although_extracts_omit_them() {
    for (omitted_height, height_hint) in [(1, None), (1, Some(1)), (2, None)] {
        let cluster = MockCluster::start().await;
        commit_fill_pairs(&cluster, 0..omitted_height, 1);
        close_epoch_by_force(&cluster);
        cluster.set_fault(ALL_NODES, Fault::OmitsReceiptsAt(omitted_height));
        let mut stream = open_stream(&cluster.connect().await, 1, height_hint);
        expect_settled(&mut stream, 0, 1..2 * omitted_height + 1).await;
        cluster.update(|state| state.commit_receipt(create_receipt(omitted_height, 1..2)));
        expect_settled(&mut stream, 1, 1..2).await;
    }
}

#[tokio::test]
async fn reads_no_whole_block_below_the_matchers_last_confirmation() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..1, 10);
    cluster.update(|state| state.book = Some(create_book(3)));
    let ledger_refresh_interval = std::time::Duration::from_millis(50);
    let options = bexley_client::ClientOptions { ledger_refresh_interval, ..Default::default() };
    let mut stream = open_stream(&cluster.connect_with(options).await, 1, Some(1));
    expect_settled(&mut stream, 0, 1..3).await;
    let read_count = cluster.read(|state| state.book_read_count) + 3 * MATCHERS.len();
    cluster.wait_until(|state| state.book_read_count > read_count).await;
    cluster.update(|state| state.unavailable_end = BlockHeight(2));
    cluster.set_fault(ALL_NODES, Fault::OmitsReceiptsAt(11));
    commit_fill_pairs(&cluster, 1..2, 1);
    close_epoch_by_force(&cluster);
    cluster.update(|state| state.book = Some(create_book(1)));
    expect_settled(&mut stream, 0, 3..5).await;
}

#[tokio::test]
async fn proves_a_markets_newest_fill_although_the_first_node_omits_it() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..1, 2);
    cluster.update(|state| state.book = Some(create_book(3)));
    cluster.set_fault(MATCHERS, Fault::OmitsReceiptsAt(1));
    let client = cluster.connect().await;
    tokio::select! {
        proof = client.get_fill_proof(create_fill_id(0, 2), None) => drop(proof.unwrap()),
        () = commit_blocks(&cluster) => {}
    }
}

#[tokio::test]
async fn reports_an_unavailable_block_and_continues_once_it_is_served() {
    let cluster = MockCluster::start().await;
    commit_fill_pairs(&cluster, 0..1, 10);
    cluster.update(|state| state.unavailable_end = BlockHeight(9));
    let operation_timeout = std::time::Duration::from_secs(6);
    let options = bexley_client::ClientOptions { operation_timeout, ..Default::default() };
    let client = cluster.connect_with(options).await;
    let mut stream = open_stream(&client, 1, None);
    let (proof, event) = tokio::join!(
        client.get_fill_proof(create_fill_id(0, 1), None),
        limit_time(stream.recv_available())
    );
    for error in [proof.unwrap_err(), event.unwrap_err()] {
        let text = error.to_string();
        assert!(text.contains("block 8") && text.contains("the store is down"), "{text}");
    }
    cluster.update(|state| state.unavailable_end = BlockHeight(0));
    expect_settled(&mut stream, 0, 1..3).await;
}
