//! Reads, transactions and the block stream.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bexley_client::{ClientError, ClientOptions, EventStream, Trader};
use bexley_types::{
    AccountId, Amount, AssetId, BlockHeight, ClientOrderId, LedgerTime, OwnerOperation,
    SettlementBlock, Transaction, TransactionError,
    client_protocol::{AccountSelector, CallError},
};

use crate::mock::*;

pub fn create_transfer(cluster: &MockCluster, atoms: u64) -> Transaction {
    let (recipient, asset, amount) = (AccountId(2), AssetId(0), Amount(atoms));
    let operation = OwnerOperation::Transfer { recipient, asset, amount };
    cluster.read(|state| state.chain.create_command(AccountId(1), operation))
}

pub fn create_short_timeout_options() -> ClientOptions {
    ClientOptions { operation_timeout: Duration::from_secs(3), ..ClientOptions::default() }
}

async fn expect_blocks(
    cluster: &MockCluster,
    stream: &mut EventStream<Arc<SettlementBlock>>,
    heights: RangeInclusive<usize>,
) {
    for height in heights {
        let block = limit_time(stream.recv()).await;
        assert_eq!(block, cluster.read(|state| state.blocks[height - 1].clone()));
    }
}

#[tokio::test]
async fn never_reads_an_account_older_than_its_own_transaction() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    client.submit_transaction(create_transfer(&cluster, 5)).await.unwrap();
    for current_node in [VALIDATORS.start, MATCHERS.start] {
        cluster.set_fault(ALL_NODES, Fault::Stale);
        cluster.set_fault([current_node], Fault::None);
        let account = client.get_account(AccountSelector::Id(AccountId(1))).await.unwrap();
        assert_eq!(account.unwrap().next_nonce, 1);
    }
}

#[tokio::test]
async fn fails_an_order_lookup_when_every_matcher_is_behind_the_ack() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions { requires_ack_quorum: true, ..create_short_timeout_options() };
    let client = cluster.connect_with(options).await;
    client.submit_request(create_request(0, 0)).await.unwrap();
    cluster.set_fault(MATCHERS, Fault::Stale);
    let result = client.get_order(AccountId(0), ClientOrderId(0)).await;
    let Err(ClientError::Unavailable { last_error, .. }) = result else { panic!("{result:?}") };
    assert_eq!(*last_error, CallError::Behind { height: BlockHeight(0) }.into());
}

#[tokio::test]
async fn recovers_the_outcome_of_a_transaction_whose_response_was_lost() {
    for atoms in [5, u64::MAX] {
        let cluster = MockCluster::start().await;
        let client = cluster.connect().await;
        cluster.set_fault(VALIDATORS, Fault::CrashesAfterTransaction);
        match limit_time(client.submit_transaction(create_transfer(&cluster, atoms))).await {
            Ok(transaction) => assert_eq!((atoms, transaction.height), (5, BlockHeight(1))),
            Err(ClientError::TransactionFailed { height, error }) => {
                assert!(matches!(error, TransactionError::InsufficientFunds { .. }), "{error}");
                assert_eq!((atoms, height), (u64::MAX, Some(BlockHeight(1))));
            }
            Err(error) => panic!("{error}"),
        }
        assert!(cluster.read(|state| state.faults.contains(&Fault::Down)));
    }
}

#[tokio::test]
async fn reports_a_nonce_that_another_transaction_used() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let (first, second) = (create_transfer(&cluster, 5), create_transfer(&cluster, 6));
    cluster.set_fault(VALIDATORS, Fault::IgnoresCalls);
    let (result, ()) = tokio::join!(client.submit_transaction(second.clone()), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.update(|state| state.commit_transaction(first)).unwrap();
        cluster.set_fault(VALIDATORS, Fault::None);
    });
    for result in [result, client.submit_transaction(second).await] {
        let Err(ClientError::TransactionFailed { error, .. }) = result else {
            panic!("{result:?}")
        };
        assert_eq!(error, TransactionError::SequenceUsed { expected: 1 });
    }
}

#[tokio::test]
async fn reports_an_unanswered_transaction_as_unknown() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect_with(create_short_timeout_options()).await;
    cluster.set_fault(VALIDATORS, Fault::IgnoresCalls);
    let transaction = create_transfer(&cluster, 5);
    let expected = ClientError::TransactionOutcomeUnknown {
        digest: transaction.compute_digest(),
        from_height: BlockHeight(1),
        refusal: None,
    };
    assert_eq!(client.submit_transaction(transaction).await, Err(expected));
}

#[tokio::test]
async fn lock_waits_for_a_quorum_of_matchers() {
    let cluster = MockCluster::start().await;
    let signer = cluster.read(|state| state.chain.genesis.create_owner(AccountId(1)));
    let client = cluster.connect_with(create_short_timeout_options()).await;
    let trader = Trader::new(client, AccountId(1), signer);
    cluster.set_fault([0, 1], Fault::Stale);
    let result = trader.lock_funds(AssetId(0), Amount(5), LedgerTime(0)).await;
    assert!(matches!(result, Err(ClientError::WaitTimeout { .. })), "{result:?}");
    cluster.set_fault([1], Fault::None);
    let transaction = trader.lock_funds(AssetId(0), Amount(5), LedgerTime(0)).await.unwrap();
    assert_eq!(transaction.height, BlockHeight(1), "the repetition locks nothing more");
}

#[tokio::test]
async fn block_stream_resumes_after_each_kind_of_failed_source() {
    let cluster = MockCluster::start().await;
    let mut stream = cluster.connect().await.stream_blocks(BlockHeight(0));
    let faults =
        [Fault::Down, Fault::Paused, Fault::IgnoresCalls, Fault::ForgesBlocks, Fault::None];
    for (index, fault) in faults.into_iter().enumerate() {
        let sequence = index as u64;
        cluster.update(|state| {
            state.commit_receipt(create_receipt(sequence, sequence + 1..sequence + 2));
            state.commit_empty_blocks(2);
        });
        expect_blocks(&cluster, &mut stream, 3 * index + 1..=3 * index + 3).await;
        cluster.set_fault(cluster.read(|state| state.block_source), fault);
    }
}

#[tokio::test]
async fn block_stream_leaves_a_source_that_keeps_sending_late_blocks() {
    const BLOCK_COUNT: usize = 120;
    let cluster = MockCluster::start().await;
    let mut stream = cluster.connect().await.stream_blocks(BlockHeight(1));
    cluster.update(|state| state.commit_empty_blocks(1));
    expect_blocks(&cluster, &mut stream, 1..=1).await;
    let slow_source = cluster.read(|state| state.block_source);
    cluster.set_fault(slow_source, Fault::ThrottlesBlocks);
    cluster.update(|state| {
        for _ in 0..BLOCK_COUNT {
            state.blocks.push(state.chain.commit_block(10_000, &[], &[]).unwrap().into());
        }
    });
    // The source sends its blocks at a fifteenth of the chain's pace, and so never times out.
    for height in 2..=BLOCK_COUNT / 2 {
        if cluster.read(|state| state.block_source) == slow_source {
            tokio::time::sleep(std::time::Duration::from_millis(150)).await;
            cluster.update(|state| state.block_permit_count = 1);
        }
        expect_blocks(&cluster, &mut stream, height..=height).await;
    }
    assert_ne!(cluster.read(|state| state.block_source), slow_source);
}

#[tokio::test]
async fn block_stream_reads_pruned_heights_from_an_archive() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(40));
    cluster.set_fault(ALL_NODES, Fault::PrunedBelow(30));
    cluster.set_fault([VALIDATORS.start + 2], Fault::None);
    let mut stream = cluster.connect().await.stream_blocks(BlockHeight(3));
    expect_blocks(&cluster, &mut stream, 3..=40).await;
}

#[tokio::test]
async fn short_block_streams_do_not_each_wait_for_the_same_silent_archives() {
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(40));
    let client = cluster.connect().await;
    cluster.set_fault(MATCHERS, Fault::PrunedBelow(30));
    cluster.set_fault(VALIDATORS.take(3), Fault::Paused);
    // No stream lasts long enough to pass all three archives.
    let lifetime = ClientOptions::default().attempt_timeout * 2;
    let read_block = async || client.stream_blocks(BlockHeight(3)).recv().await;
    limit_time(async { while tokio::time::timeout(lifetime, read_block()).await.is_err() {} })
        .await;
    let block = limit_time(read_block()).await;
    assert_eq!(block.block.get_header().height, BlockHeight(3));
}

#[tokio::test]
async fn a_block_range_does_not_replace_the_remembered_archive() {
    use futures_util::StreamExt;
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(140));
    let client = cluster.connect().await;
    cluster.set_fault(ALL_NODES, Fault::PrunedBelow(139));
    let archive = VALIDATORS.start + 3;
    cluster.set_fault([archive], Fault::None);
    limit_time(client.stream_blocks(BlockHeight(3)).recv()).await;
    cluster.set_fault(VALIDATORS.take(3), Fault::None);
    // Two readers start, and only the second leaves the remembered archive.
    limit_time(client.stream_block_range(BlockHeight(3)..BlockHeight(133)).count()).await;
    limit_time(client.stream_blocks(BlockHeight(3)).recv()).await;
    assert_eq!(cluster.read(|state| state.block_source), Some(archive));
}

#[tokio::test]
async fn block_range_has_each_height_once_despite_pruned_and_forging_nodes() {
    use futures_util::StreamExt;
    let cluster = MockCluster::start().await;
    cluster.update(|state| state.commit_empty_blocks(660));
    cluster.set_fault(ALL_NODES, Fault::PrunedBelow(600));
    cluster.set_fault([VALIDATORS.start], Fault::None);
    cluster.set_fault([VALIDATORS.start + 1], Fault::ForgesBlocks);
    let client = cluster.connect().await;
    for (start, end) in [(0, 650), (7, 8), (9, 9)] {
        let blocks = client.stream_block_range(BlockHeight(start)..BlockHeight(end));
        let heights: Vec<_> = blocks.map(|block| block.block.get_header().height.0).collect().await;
        assert_eq!(heights, Vec::from_iter(start.max(1)..end));
    }
}

#[tokio::test]
async fn block_stream_learns_the_set_of_a_new_epoch() {
    let cluster = MockCluster::start().await;
    let mut stream = cluster.connect().await.stream_blocks(BlockHeight(3));
    cluster.rotate_matchers();
    cluster.update(|state| state.commit_receipt(create_receipt(0, 1..2)));
    expect_blocks(&cluster, &mut stream, 3..=3).await;
}

#[tokio::test]
async fn a_matcher_supplies_a_balance_proof_if_no_validator_does() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    cluster.update(|state| {
        state.balance_proof = Some(crate::protocol_vectors::create_balance_proof(&mut state.chain));
    });
    cluster.set_fault(VALIDATORS, Fault::Down);
    // The mock does not serve the header of the proof's block.
    cluster.set_fault(MATCHERS, Fault::Stale);
    let proof = client.get_balance_proof(AccountId(1)).await.unwrap();
    assert_eq!(Some(proof), cluster.read(|state| state.balance_proof.clone()));
}
