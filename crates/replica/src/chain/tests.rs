use std::sync::Arc;

use bexley_ledger::fixtures::TestChain;
use bexley_types::{
    BatchRun, Block, BlockContent, BlockHeader, BlockHeight, Checkpoint, Digest, MemberIndex,
    MonotonicTime, ReceiptBatch, SECOND_US, SettlementContent, Tier, Timestamp, View,
    client_protocol::{CallError, Response},
};

use super::{
    Application, Chain, ChainCompletion, CommitSource, Verdict,
    backlog::{BlockPool, BranchError},
    checkpoints::{
        Checkpoints, ScanSchedule, SliceResult, SnapshotStride, advance_checkpoints,
        advance_suspended_checkpoints, apply_checkpoint_suspension,
    },
    proposer::{ProposalInputs, VerificationRequest},
    sync::ChunkSpool,
};
use crate::{
    Caller, ChainConfig, Output,
    completion::Completion,
    executor::{CapturedState, Command},
    settlement::{SettlementApplication, SettlementChain},
    tests::{Fixture, START},
};

const ROOT: Digest = Digest([7; 32]);

/// Returns the child of `parent` by a leader that holds the started checkpoint's root.
fn create_child(
    fixture: &Fixture,
    parent: &BlockHeader,
    elapsed_seconds: u64,
    edit_content: impl FnOnce(&mut SettlementContent),
) -> BlockHeader {
    let mut content = parent.as_settlement().expect("the parent is a settlement block").clone();
    edit_content(&mut content);
    let mut child = BlockHeader {
        height: parent.height.next(),
        view: parent.view.next(),
        parent_digest: parent.compute_digest(),
        timestamp: parent.timestamp.add_us(elapsed_seconds * SECOND_US),
        content: BlockContent::Settlement(content),
        ..parent.clone()
    };
    let advanced = advance_checkpoints(
        &fixture.genesis.header.parameters,
        parent,
        child.timestamp,
        Some(ROOT),
    );
    child.checkpoints = apply_checkpoint_suspension(parent, &child, advanced);
    child
}

#[test]
fn starts_a_checkpoint_after_the_interval_and_publishes_it_after_the_delay() {
    let fixture = Fixture::new();
    let mut header = BlockHeader::from_genesis(&fixture.genesis.header);
    for (elapsed_seconds, started_height, published_height) in
        [(59, 0, 0), (1, 2, 0), (19, 2, 0), (1, 2, 2)]
    {
        header = create_child(&fixture, &header, elapsed_seconds, |_| {});
        assert_eq!(header.checkpoints.started_height.0, started_height);
        assert_eq!(header.checkpoints.published.map(|c| c.height.0), Some(published_height));
    }
}

#[test]
fn consecutive_checkpoints_cycle_through_the_phases() {
    for (interval_seconds, delay_seconds) in [(60, 20), (30, 60)] {
        let parameters = bexley_types::ChainParameters {
            checkpoint_interval_us: interval_seconds * SECOND_US,
            checkpoint_delay_us: delay_seconds * SECOND_US,
            ..Default::default()
        };
        let phases = [7, 67, 128, 188, 249].map(|seconds| {
            (0..4).find(|&snapshot_phase| {
                let config = ChainConfig {
                    snapshot_stride: 4,
                    snapshot_phase,
                    ..ChainConfig::for_settlement()
                };
                let stride = SnapshotStride::new(&config, Some((MemberIndex(0), 1_000)));
                stride.stores_checkpoint(&parameters, Timestamp(seconds * SECOND_US))
            })
        });
        assert_eq!(phases, [0, 1, 2, 3, 0].map(Some));
    }
}

#[test]
fn a_large_committee_divides_the_checkpoints_evenly() {
    let parameters = bexley_types::ChainParameters::default();
    for (member_count, is_archive, expected_count) in
        [(49, false, 49), (50, false, 25), (1_000, false, 250), (1_000, true, 1_000)]
    {
        let config = ChainConfig { is_archive, ..ChainConfig::for_settlement() };
        for started_at in (0..4).map(|index| Timestamp(index * parameters.checkpoint_interval_us)) {
            let storing_members = (0..member_count).filter(|index| {
                SnapshotStride::new(&config, Some((MemberIndex(*index), member_count.into())))
                    .stores_checkpoint(&parameters, started_at)
            });
            assert_eq!(storing_members.count(), expected_count);
        }
    }
}

#[test]
fn suspends_checkpoints_from_a_new_generation_to_its_first_batch() {
    let fixture = Fixture::new();
    let genesis = BlockHeader::from_genesis(&fixture.genesis.header);
    let closure = create_child(&fixture, &genesis, 100, |content| content.book_generation.0 += 1);
    let idle = create_child(&fixture, &closure, 1_000, |_| {});
    assert_eq!(idle.checkpoints.started_height, BlockHeight(0));
    let certificate = bexley_types::AggregateCertificate {
        signers: bexley_types::SignerBitmap::new(4),
        signature: bexley_types::BlsSignature::ZERO,
    };
    let run = BatchRun { epoch: idle.epoch, matcher_set_digest: ROOT, batch_count: 1, certificate };
    let trading = create_child(&fixture, &idle, 1, |content| content.batch_runs.push(run));
    let started = create_child(&fixture, &trading, 60, |_| {});
    let published = create_child(&fixture, &started, 20, |_| {}).checkpoints.published;
    assert_eq!(published, Some(Checkpoint { height: started.height, root: ROOT }));
}

#[test]
fn checkpoints_before_a_book_start_follow_multiples_of_the_interval() {
    let fixture = Fixture::new();
    let genesis = BlockHeader::from_genesis(&fixture.genesis.header);
    let mut parent = create_child(&fixture, &genesis, 1, |content| content.book_generation.0 += 1);
    parent.timestamp = Timestamp(parent.timestamp.0.next_multiple_of(60 * SECOND_US));
    for (elapsed_seconds, started_height, published_height) in
        [(59, 0, 0), (1, 3, 0), (19, 3, 0), (1, 3, 3), (39, 3, 3), (1, 7, 3)]
    {
        let create_optional_child = |epoch_step| {
            let mut child = create_child(&fixture, &parent, elapsed_seconds, |it| {
                it.matcher_epoch.0 += epoch_step
            });
            let parameters = &fixture.genesis.header.parameters;
            let advanced =
                advance_suspended_checkpoints(parameters, &parent, child.timestamp, Some(ROOT));
            child.checkpoints = apply_checkpoint_suspension(&parent, &child, advanced);
            child
        };
        assert_eq!(create_optional_child(1).checkpoints, parent.checkpoints);
        parent = create_optional_child(0);
        assert_eq!(parent.checkpoints.started_at, Timestamp::MAX);
        assert_eq!(parent.checkpoints.started_height.0, started_height);
        assert_eq!(parent.checkpoints.published.map(|it| it.height.0), Some(published_height));
    }
}

#[test]
fn a_flood_of_proposals_evicts_no_block_of_the_vote_log() {
    let (fixture, mut pool) = (Fixture::new(), BlockPool::<ReceiptBatch>::new());
    let committed = Block::from_header(BlockHeader::from_genesis(&fixture.genesis.header));
    let child = create_child(&fixture, committed.get_header(), 1, |_| {});
    let create_block = |view| Block::from_header(BlockHeader { view: View(view), ..child.clone() });
    pool.insert_logged_block(create_block(1), &[]);
    for view in 2..1_000 {
        pool.insert_block(create_block(view), &[]);
    }
    let is_pooled = |view: &u64| pool.get_block(&create_block(*view).get_digest()).is_some();
    assert!((1..=1_000).filter(is_pooled).count() < 100);
    assert!(pool.collect_branch(&committed, create_block(1).get_digest()).is_ok());
    let evicted = pool.collect_branch(&committed, create_block(2).get_digest());
    assert!(matches!(evicted, Err(BranchError::Incomplete(_))));
}

#[test]
fn the_ancestors_of_a_final_block_are_not_evicted() {
    let (fixture, mut pool) = (Fixture::new(), BlockPool::<ReceiptBatch>::new());
    let committed = Block::from_header(BlockHeader::from_genesis(&fixture.genesis.header));
    let mut tip = committed.clone();
    for height in 1..=200 {
        tip = Block::from_header(create_child(&fixture, tip.get_header(), 0, |_| {}));
        pool.insert_block(tip.clone(), &[]);
        if height % 10 == 0 {
            pool.mark_final(tip.get_digest());
        }
    }
    assert!(pool.collect_branch(&committed, tip.get_digest()).is_ok());
}

const SLICE_BYTES: u64 = 512 << 10;

/// Returns the start time and the length of each job of a scan with a 20 s delay. A job takes 1 ms.
fn list_scan_jobs(elapsed_us: u64, estimated_bytes: u64, total_bytes: u64) -> Vec<(u64, u64)> {
    let (mut fixture, mut jobs, mut scanned_bytes) = (Fixture::new(), Vec::new(), 0);
    let mut schedule =
        ScanSchedule::new(START, (elapsed_us, 20 * SECOND_US), estimated_bytes, SLICE_BYTES);
    while scanned_bytes < total_bytes {
        if let Some(end_bytes) = schedule.poll_slice(&mut fixture.create_context(), scanned_bytes) {
            jobs.push((fixture.now.get_us_since(START), end_bytes - scanned_bytes));
            scanned_bytes = end_bytes;
        }
        fixture.now = fixture.now.add_us(1_000);
    }
    jobs
}

#[test]
fn a_large_scan_is_spread_over_the_delay_in_short_jobs() {
    for total_bytes in [20 << 20, 200 << 20] {
        let jobs = list_scan_jobs(0, total_bytes, total_bytes);
        assert!(jobs.iter().all(|(_, job_bytes)| *job_bytes < 2 * SLICE_BYTES));
        assert!((13 * SECOND_US..16 * SECOND_US).contains(&jobs[jobs.len() - 1].0));
    }
}

#[test]
fn a_scan_is_three_times_slower_while_the_disk_is_congested() {
    let mut fixture = Fixture::new();
    let mut schedule = ScanSchedule::new(START, (0, 20 * SECOND_US), 800 << 20, SLICE_BYTES);
    schedule.set_yields_to_votes(true);
    let mut scanned_bytes = 0;
    // The undisturbed rate is 56 MiB/s, and no burst follows the congestion.
    for (sync_us, expected_mib) in [(1_000, 165..172), (9_000, 54..62), (1_000, 160..172)] {
        let (start_bytes, end) = (scanned_bytes, fixture.now.add_us(3 * SECOND_US));
        while fixture.now < end {
            let context = &mut fixture.create_context();
            let (now, latency) = (context.now, &mut context.environment.disk_latency);
            latency.record_request(now, 0);
            latency.record_sync(now.add_us(sync_us), 0);
            scanned_bytes = schedule.poll_slice(context, scanned_bytes).unwrap_or(scanned_bytes);
            fixture.now = now.add_us(1_000);
        }
        let scanned_mib = (scanned_bytes - start_bytes) >> 20;
        assert!(expected_mib.contains(&scanned_mib), "{scanned_mib} MiB at {sync_us} us");
    }
}

#[test]
fn a_small_late_or_underestimated_scan_ends_in_time() {
    assert_eq!(list_scan_jobs(0, 1_000, 1_000), [(0, SLICE_BYTES)]);
    for (elapsed_us, estimated_bytes, total_bytes, max_end_us) in [
        (0, 4 << 20, 4 << 20, 4 * SECOND_US),
        (16 * SECOND_US, 200 << 20, 200 << 20, 25_000),
        (0, 1_000, 900 << 20, 17 * SECOND_US),
    ] {
        let jobs = list_scan_jobs(elapsed_us, estimated_bytes, total_bytes);
        assert!(jobs[jobs.len() - 1].0 < max_end_us, "total_bytes {total_bytes}");
    }
}

#[test]
fn a_publication_releases_the_state_of_a_late_scan_unless_the_node_stores_it() {
    for snapshot_phase in 0..2 {
        let mut fixture = Fixture::new();
        let genesis = BlockHeader::from_genesis(&fixture.genesis.header);
        let started = create_child(&fixture, &genesis, 60, |_| {});
        let [early, publishing] = [1, 20].map(|it| create_child(&fixture, &started, it, |_| {}));
        let config =
            ChainConfig { snapshot_stride: 2, snapshot_phase, ..ChainConfig::for_settlement() };
        let is_stored =
            !config.skips_checkpoint(&fixture.genesis.header.parameters, started.timestamp);
        let accounts = Arc::new(vec![0; SLICE_BYTES as usize]);
        let chunks = Box::new(std::iter::repeat_n(accounts.clone(), 100).map(|it| it.to_vec()));
        let state = CapturedState { chunks, estimated_bytes: 100 * SLICE_BYTES };
        let mut checkpoints =
            Checkpoints::load(&fixture.create_context(), Tier::Settlement, &config);
        checkpoints.queue_scan::<SettlementApplication>(
            &mut fixture.create_context(),
            started,
            state,
        );
        let Some(Completion::Settlement(ChainCompletion::SliceScanned(result))) =
            fixture.run_jobs().pop()
        else {
            panic!("the first slice is due at once");
        };
        assert!(!checkpoints.handle_scanned_slice(&mut fixture.create_context(), result));
        for (committed, expected_held) in [(early, true), (publishing, is_stored)] {
            assert!(checkpoints.check_published_root(&committed));
            assert_eq!(Arc::strong_count(&accounts) > 1, expected_held);
        }
    }
}

/// Stores a checkpoint only after the next one is published. Returns the chain's last header, and the
/// stored checkpoint's height. `is_diverged` if its published root differs from the stored one.
fn store_late_checkpoint(is_diverged: bool) -> (Fixture, Checkpoints, BlockHeader, BlockHeight) {
    let mut fixture = Fixture::new();
    let genesis = BlockHeader::from_genesis(&fixture.genesis.header);
    let mut header = create_child(&fixture, &genesis, 60, |_| {});
    let height = header.height;
    let config = ChainConfig::for_settlement();
    let mut checkpoints = Checkpoints::load(&fixture.create_context(), Tier::Settlement, &config);
    checkpoints.queue_scan::<SettlementApplication>(
        &mut fixture.create_context(),
        header.clone(),
        CapturedState { chunks: Box::new(std::iter::empty()), estimated_bytes: 0 },
    );
    let Some(Completion::Settlement(ChainCompletion::SliceScanned(
        result @ SliceResult::Finished { root, .. },
    ))) = fixture.run_jobs().pop()
    else {
        panic!("one slice covers an empty state");
    };
    for elapsed_seconds in [20, 40, 20] {
        header = create_child(&fixture, &header, elapsed_seconds, |_| {});
        let published = header.checkpoints.published.as_mut().unwrap();
        if published.height == height && !is_diverged {
            published.root = root;
        }
        assert!(checkpoints.check_published_root(&header));
    }
    assert!(header.checkpoints.published.unwrap().height > height);
    assert!(checkpoints.handle_scanned_slice(&mut fixture.create_context(), result));
    assert_eq!(checkpoints.get_root(height), Some(root));
    (fixture, checkpoints, header, height)
}

#[test]
fn a_snapshot_that_is_stored_after_the_next_publication_allows_pruning() {
    for is_diverged in [false, true] {
        let (mut fixture, mut checkpoints, header, height) = store_late_checkpoint(is_diverged);
        let snapshot_height = checkpoints.delete_superseded_snapshots::<SettlementApplication>(
            &mut fixture.create_context(),
            &header,
        );
        assert_eq!(snapshot_height, (!is_diverged).then_some(height));
    }
}

#[test]
fn a_snapshot_that_is_stored_after_the_next_publication_is_compared_with_its_own() {
    for is_diverged in [false, true] {
        let (_, mut checkpoints, header, _) = store_late_checkpoint(is_diverged);
        assert_eq!(checkpoints.check_published_root(&header), !is_diverged);
    }
}

#[test]
fn the_spool_releases_only_consecutive_chunks_to_one_job_at_a_time() {
    let checkpoint = Checkpoint { height: BlockHeight(5), root: ROOT };
    let [mut spool, mut abandoned] =
        [ROOT, Digest::ZERO].map(|root| ChunkSpool::new(Checkpoint { root, ..checkpoint }));
    spool.insert_chunk(1, vec![0; 10]);
    assert!(spool.take_job(3, 10).is_none() && !spool.is_in_window(1_025));
    spool.insert_chunk(0, vec![0; 10]);
    let (job, is_last) = spool.take_job(3, 10).expect("chunks 0 and 1 are consecutive");
    assert!(!is_last && spool.is_in_window(1_025));
    spool.insert_chunk(2, vec![0]);
    (0..2).for_each(|index| abandoned.insert_chunk(index, vec![0; 10]));
    spool.return_job(abandoned.take_job(3, 10).expect("it has two chunks").0);
    assert!(spool.take_job(3, 10).is_none());
    spool.return_job(job);
    assert!(spool.take_job(3, 10).is_some_and(|(_, is_last)| is_last));
}

/// Returns the verdict of a validator at genesis on `proposal`. It holds `pooled` as well.
fn verify_at_genesis(pooled: &[Block], proposal: Block) -> Verdict {
    let mut fixture = Fixture::new();
    let header = BlockHeader::from_genesis(&fixture.genesis.header);
    let (ledger, received_at) = (fixture.genesis.create_ledger(), header.timestamp);
    let context = &mut fixture.create_context();
    let application = &mut SettlementApplication::new(context, &header, ledger, false).unwrap();
    let config = context.environment.config.settlement.clone();
    let mut chain: SettlementChain = Chain::new(context, config, application, header, Vec::new());
    pooled
        .iter()
        .for_each(|block| chain.backlog.add_block(&chain.state, application, block.clone()));
    let request =
        VerificationRequest { block: proposal, received_at, arrived_at: MonotonicTime(0) };
    loop {
        let Chain { state, checkpoints, backlog, .. } = &mut chain;
        let verdict = ProposalInputs { state, checkpoints, backlog, application }
            .verify_proposal(&mut fixture.create_context(), &request);
        let Some(Completion::Settlement(completion)) = fixture.run_jobs().pop() else {
            return verdict;
        };
        chain.handle_completion(&mut fixture.create_context(), application, completion);
    }
}

/// No certificate names the parent of an epoch's first block.
#[test]
fn refuses_a_first_block_whose_parent_nobody_notarized() {
    let mut chain = TestChain::from_genesis(Fixture::new().genesis);
    let [first, second] = [(); 2].map(|()| chain.commit_block(1, &[], &[]).unwrap().block);
    assert!(matches!(verify_at_genesis(&[], first.clone()), Verdict::Valid));

    let parent =
        Block::new(BlockHeader { view: View(0), ..first.get_header().clone() }, Vec::new());
    let header = BlockHeader {
        view: View(1),
        parent_view: View(0),
        parent_digest: parent.get_digest(),
        ..second.get_header().clone()
    };
    let verdict = verify_at_genesis(&[parent], Block::new(header, Vec::new()));
    assert!(matches!(verdict, Verdict::Invalid(_)));
}

/// The executor's thread can end a read between `install_state`'s handling of the old events and its
/// installation. The test repeats those steps, because no input can fall between them.
#[test]
fn a_read_may_end_just_before_a_diverged_chain_installs_a_lower_snapshot() {
    let mut fixture = Fixture::new();
    let block = TestChain::from_genesis(Fixture::new().genesis).commit_block(1, &[], &[]).unwrap();
    let header = BlockHeader::from_genesis(&fixture.genesis.header);
    let [ledger, snapshot] = [(); 2].map(|()| fixture.genesis.create_ledger());
    let context = &mut fixture.create_context();
    let application = &mut SettlementApplication::new(context, &header, ledger, false).unwrap();
    let config = context.environment.config.settlement.clone();
    let mut chain: SettlementChain =
        Chain::new(context, config, application, header.clone(), Vec::new());
    chain.finish_startup(context, application);
    chain.commit_block(context, application, block.into(), CommitSource::Replay);
    assert_eq!(chain.executed_height, BlockHeight(1));
    chain.mark_diverged("the test requires it");
    let caller = Caller { connection_id: 0, call_id: 0 };
    application.get_executor().submit_read(context, caller, |_| Response::BatchAccepted);
    fixture.run_jobs();

    chain.state.committed = Block::from_header(header.clone());
    application.get_executor().run_commands_now([Command::Install(Box::new((header, snapshot)))]);
    chain.handle_executor_events(&mut fixture.create_context(), application);
    assert_eq!(chain.executed_height, BlockHeight(0));
    let is_refusal = |output: &Output| {
        matches!(output, Output::Respond { response: Response::Error(CallError::Syncing), .. })
    };
    assert!(fixture.outputs.iter().any(is_refusal), "the diverged state answered the read");
}

#[test]
fn a_download_deletes_the_later_unlisted_snapshots_only_after_a_divergence() {
    for has_diverged in [false, true] {
        let mut fixture = Fixture::new();
        let [earlier, height, later] = [1, 2, 3].map(BlockHeight);
        fixture.store.snapshots.lock().unwrap().extend([(earlier, false), (later, false)]);
        let header = BlockHeader::from_genesis(&fixture.genesis.header);
        let ledger = fixture.genesis.create_ledger();
        let context = &mut fixture.create_context();
        let application = &mut SettlementApplication::new(context, &header, ledger, false).unwrap();
        let config = context.environment.config.settlement.clone();
        let mut chain: SettlementChain =
            Chain::new(context, config, application, header, Vec::new());
        if has_diverged {
            chain.mark_diverged("the test requires it");
        }
        let checkpoint = Checkpoint { height, root: ROOT };
        chain.checkpoints.record_download::<SettlementApplication>(context, checkpoint);
        fixture.run_jobs();
        let expected =
            [(earlier, false)].into_iter().chain((!has_diverged).then_some((later, false)));
        assert_eq!(*fixture.store.snapshots.lock().unwrap(), expected.collect());
    }
}
