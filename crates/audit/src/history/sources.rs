//! Selects the nodes to read a chain from, and checks that they reach its end.

use std::{
    cmp::Reverse,
    mem::take,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Error, Result, anyhow, ensure};
use bexley_cluster::Cluster;
use bexley_terminal::block_on;
use bexley_types::{BlockHeight, LogPayload, ReceiptBatch};
use futures_util::future::join_all;

use super::{
    Archive, ChainPayload,
    archive::{SYNC_POLL_INTERVAL, query_chain_status},
    chain_end::{
        Freshness, NewBlockDetector, SettlementEnd, Witnesses, find_settlement_end,
        query_log_heights,
    },
};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct ChainSources {
    /// At least one, the highest first.
    pub archives: Vec<Archive>,
    /// Set if the chain may continue after the highest archive's last block.
    pub lag_error: Option<Error>,
    /// The archives that neither answer nor have a disk here.
    pub unreadable_names: Vec<String>,
}

impl ChainSources {
    /// It also waits briefly for an archive to reach `claimed_height`, which nothing proves.
    pub fn for_settlement(
        cluster: &Cluster,
        claimed_height: BlockHeight,
        freshness: Freshness,
    ) -> Result<Self> {
        let (start, mut detector) = (Instant::now(), NewBlockDetector::start());
        // A new block shows only in a second round, and silent nodes can make the first one long.
        let mut is_first_round = true;
        loop {
            let end = find_settlement_end(cluster, freshness)?;
            let height = end.as_ref().map(|end| end.height).unwrap_or_default();
            let mut sources = Self::new::<ReceiptBatch>(cluster, claimed_height, height)?;
            let is_answering = sources.archives.iter().any(Archive::is_answering);
            let result = match (end, freshness) {
                (Some(end), Freshness::Current) => check_current_end(end, &mut detector),
                (Some(_), Freshness::MayBeStale) => Ok(()),
                (None, Freshness::MayBeStale) if !is_answering => Ok(()),
                (None, _) => Err(anyhow!(
                    "no node proves the settlement chain's height: each is down or syncing, or \
                     serves a block that the known validators did not finalize"
                )),
            };
            let is_last_round = !take(&mut is_first_round) && start.elapsed() >= CATCH_UP_TIMEOUT;
            if result.is_ok() || !is_answering || is_last_round {
                sources.lag_error = result.err().or(sources.lag_error);
                return Ok(sources);
            }
            thread::sleep(SYNC_POLL_INTERVAL);
        }
    }

    /// The end is current only if the witnesses include a quorum of the newest matchers.
    pub fn for_order_log(cluster: &Cluster) -> Result<(Self, Witnesses)> {
        let (claimed_height, required_height, witnesses) = query_log_heights(cluster)?;
        Ok((Self::new::<LogPayload>(cluster, claimed_height, required_height)?, witnesses))
    }

    /// Fails unless the archives reach the end of the chain.
    pub fn into_archives(self) -> Result<Vec<Archive>> {
        self.lag_error.map_or(Ok(self.archives), Err)
    }

    fn new<P: ChainPayload>(
        cluster: &Cluster,
        claimed_height: BlockHeight,
        required_height: BlockHeight,
    ) -> Result<Self> {
        let (cluster, start) = (Arc::new(cluster.clone()), Instant::now());
        let (mut archives, mut unreadable_names) = locate_archives::<P>(&cluster, false)?;
        while archives[0].height < claimed_height.max(required_height)
            && archives.iter().any(Archive::is_answering)
            && start.elapsed() < CATCH_UP_TIMEOUT
        {
            thread::sleep(SYNC_POLL_INTERVAL);
            (archives, unreadable_names) = locate_archives::<P>(&cluster, false)?;
        }
        // The members keep the blocks that the archives have not confirmed.
        if archives[0].height < required_height {
            archives = locate_archives::<P>(&cluster, true)?.0;
        }
        let (height, tier) = (archives[0].height, P::TIER);
        let lag_error = (height < required_height).then(|| {
            anyhow!(
                "the archives end at {tier:?} block {height}, but the chain has reached \
                 {required_height}"
            )
        });
        Ok(Self { archives, lag_error, unreadable_names })
    }
}

/// A node that is cut off proves a final block too, so that alone does not show the chain's end.
fn check_current_end(end: SettlementEnd, detector: &mut NewBlockDetector) -> Result<()> {
    let SettlementEnd { height, proven_header, quorum_result } = end;
    if proven_header.is_some_and(|header| detector.is_new_block(header.height, header.timestamp)) {
        return Ok(());
    }
    quorum_result.map_err(|error| {
        anyhow!(
            "cannot establish that settlement block {height} is the newest: no reachable node \
             has a block that was made after this command started, and {error}"
        )
    })
}

/// Also returns the names of the nodes that cannot be read.
pub(super) fn locate_archives<P: ChainPayload>(
    cluster: &Arc<Cluster>,
    includes_members: bool,
) -> Result<(Vec<Archive>, Vec<String>)> {
    let chain_id = cluster.genesis.compute_chain_id();
    let nodes = cluster.list_nodes(P::ARCHIVE_ROLE);
    let nodes: Vec<_> = nodes.filter(|node| node.is_archive || includes_members).collect();
    let queries = nodes.iter().map(|node| query_chain_status(node, chain_id, P::TIER));
    let answers = block_on(async { Ok(join_all(queries).await) })?;
    let (mut archives, mut failures, mut unreadable_names) = (Vec::new(), Vec::new(), Vec::new());
    for (node, answer) in nodes.into_iter().zip(answers) {
        match Archive::for_node(cluster, node, P::TIER, answer) {
            Ok(archive) => archives.push(archive),
            Err(error) => {
                failures.push(format!("{}: {error:#}", node.name));
                unreadable_names.push(node.name.clone());
            }
        }
    }
    ensure!(!archives.is_empty(), "no {:?} archive is readable: {}", P::TIER, failures.join("; "));
    archives.sort_by_key(|archive| Reverse(archive.height));
    Ok((archives, unreadable_names))
}

/// Returns archives that reach the end of the settlement chain, the highest first.
pub fn list_settlement_archives(cluster: &Cluster, freshness: Freshness) -> Result<Vec<Archive>> {
    ChainSources::for_settlement(cluster, BlockHeight(0), freshness)?.into_archives()
}
