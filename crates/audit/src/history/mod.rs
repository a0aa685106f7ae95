//! Reads and replays the stored chains of a cluster, for `audit` and `export`.
//!
//! A [`ChainReader`] yields every block up to a height that is fixed when it opens, or ends with
//! an error. It checks heights only; `audit` checks the rest.

mod archive;
mod chain_end;
mod checkpoints;
mod holes;
mod replay;
mod sources;
mod verified_chain;
mod vote_logs;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
};

use anyhow::{Result, bail, ensure};
use bexley_node::NodeRole;
use bexley_terminal::progress::create_progress_bar;
use bexley_types::{
    BlockHeight, FinalizedBlock, LogPayload, Payload, ReceiptBatch, Tier,
    client_protocol::{Response, Subscription},
};
use indicatif::ProgressBar;
pub use replay::{OrderLogReplay, SettlementReadError, load_genesis_ledger};

pub(crate) use self::{
    archive::query_chain_status, chain_end::NewBlockDetector, verified_chain::VerifiedChain,
};
pub use self::{
    archive::{Archive, find_last_stored_block},
    chain_end::{Freshness, Witnesses, load_anchored_validators},
    checkpoints::{CheckpointSource, LedgerState, compute_checkpoint_root},
    holes::find_holes,
    sources::{ChainSources, list_settlement_archives},
};

const PREFETCH_BLOCK_COUNT: usize = 256;

/// Selects a chain by the type of its payloads.
pub trait ChainPayload: Payload {
    const TIER: Tier;
    const ARCHIVE_ROLE: NodeRole;

    fn create_subscription(from_height: BlockHeight) -> Subscription;
    fn extract_block(response: Response) -> Option<Arc<FinalizedBlock<Self>>>;
}

impl ChainPayload for ReceiptBatch {
    const TIER: Tier = Tier::Settlement;
    const ARCHIVE_ROLE: NodeRole = NodeRole::Validator;

    fn create_subscription(from_height: BlockHeight) -> Subscription {
        Subscription::Blocks { from_height }
    }

    fn extract_block(response: Response) -> Option<Arc<FinalizedBlock<Self>>> {
        if let Response::Block(block) = response { Some(block) } else { None }
    }
}

impl ChainPayload for LogPayload {
    const TIER: Tier = Tier::OrderLog;
    const ARCHIVE_ROLE: NodeRole = NodeRole::Matcher;

    fn create_subscription(from_height: BlockHeight) -> Subscription {
        Subscription::OrderLog { from_height }
    }

    fn extract_block(response: Response) -> Option<Arc<FinalizedBlock<Self>>> {
        if let Response::OrderLogBlock(block) = response { Some(block) } else { None }
    }
}

type BlockResult<P> = Result<Arc<FinalizedBlock<P>>>;

pub struct ChainReader<P> {
    blocks: Receiver<BlockResult<P>>,
    end_height: BlockHeight,
    progress: ProgressBar,
}

impl<P: ChainPayload> ChainReader<P> {
    /// Reads up to the height of `archives[0]`. `message` labels the progress bar.
    pub fn open_whole(archives: &[Archive], message: &str) -> Self {
        Self::open_range(archives, BlockHeight(0), archives[0].height).with_progress(message)
    }

    /// Reads the blocks after `start_height`, up to `end_height`.
    pub fn open_range(
        archives: &[Archive],
        start_height: BlockHeight,
        end_height: BlockHeight,
    ) -> Self {
        let (archives, (sender, blocks)) = (archives.to_vec(), sync_channel(PREFETCH_BLOCK_COUNT));
        thread::spawn(move || {
            if let Err(error) = send_blocks(archives, start_height, end_height, &sender) {
                // The receiver is gone if the caller stopped early.
                sender.send(Err(error)).ok();
            }
        });
        Self { blocks, end_height, progress: ProgressBar::hidden() }
    }

    #[must_use]
    pub fn with_progress(self, message: &str) -> Self {
        Self {
            progress: create_progress_bar(message, get_generation_offset(self.end_height)),
            ..self
        }
    }
}

impl<P> Iterator for ChainReader<P> {
    type Item = BlockResult<P>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = self.blocks.recv().ok()?;
        if let Ok(block) = &result {
            self.progress.set_position(get_generation_offset(block.block.get_header().height));
        }
        Some(result)
    }
}

/// Where an archive fails, the next one continues. A history store goes first. Only the second
/// round over the archives may leave a generation, so the longest copy of a closed one is read.
/// No round leaves it while an archive that may hold more of it is unreadable. Such an archive is
/// reopened for the next round, because it may have stopped or started. So is one that has ended,
/// because it may have grown.
fn send_blocks<P: ChainPayload>(
    mut archives: Vec<Archive>,
    mut height: BlockHeight,
    end_height: BlockHeight,
    sender: &SyncSender<BlockResult<P>>,
) -> Result<()> {
    archives.sort_by_key(Archive::is_node);
    let (mut failures, mut unreadable_names) = (Vec::new(), BTreeSet::new());
    for index in (0..archives.len()).cycle() {
        let is_second_round = failures.len() >= archives.len();
        if height >= end_height || failures.len() == 2 * archives.len() {
            break;
        }
        let archive = &mut archives[index];
        if !archive.is_serving && !is_second_round {
            failures.push(format!("{}: it is not serving", archive.name));
            continue;
        }
        unreadable_names.remove(&archive.name);
        let may_skip = is_second_round && unreadable_names.is_empty();
        let (start_height, mut is_receiver_open, mut has_gap) = (height, true, false);
        let result = archive.read_blocks(height.next(), &mut |block| {
            let actual = block.block.get_header().height;
            // A node that prunes cannot tell that the chain starts with an empty generation.
            let may_skip =
                may_skip && height == start_height && (archive.is_serving || height.0 > 0);
            has_gap = actual != height.next() && !(may_skip && is_next_height(height, actual));
            ensure!(!has_gap, "its next block is {actual}");
            (height, is_receiver_open) = (actual, sender.send(Ok(block)).is_ok());
            Ok(is_receiver_open && height < archive.height.min(end_height))
        });
        if !is_receiver_open {
            return Ok(());
        } else if height > start_height {
            failures.clear();
            unreadable_names.clear();
        }
        let is_unreadable =
            result.as_ref().is_err_and(|error| !has_gap && !archive.is_missing_block(error));
        let has_ended = archive.height <= height;
        if archive.is_serving && (is_unreadable || has_ended) && height < end_height {
            unreadable_names.extend((!has_ended).then(|| archive.name.clone()));
            if let Ok(reopened) = archive.reopen(P::TIER) {
                *archive = reopened;
                archive.is_serving = true;
            }
        }
        let reason = result.map_or_else(|error| format!("{error:#}"), |()| "it ends".to_owned());
        failures.push(format!("{}: {reason}", archive.name));
    }
    if height < end_height {
        let reasons = failures[archives.len()..].join("; ");
        bail!("no archive supplies {:?} block {}: {reasons}", P::TIER, height.next());
    }
    Ok(())
}

fn is_next_height(previous: BlockHeight, height: BlockHeight) -> bool {
    height == previous.next() || (height > previous && get_generation_offset(height) == 1)
}

/// Returns the distance from the anchor of the book generation of `height`.
fn get_generation_offset(height: BlockHeight) -> u64 {
    height.0 - height.round_down_to_anchor().0
}
