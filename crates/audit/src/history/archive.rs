//! One archive's blocks: over the client protocol if the node answers, or else from its data
//! directory.

use std::{cmp::Reverse, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bexley_client::{ClientError, NodeConnection, ResponseStream};
use bexley_cluster::{Cluster, NodeEntry};
use bexley_storage::BlockLogReader;
use bexley_terminal::block_on;
use bexley_types::{
    BlockHeight, ChainId, FinalizedBlock, Tier,
    client_protocol::{CallError, Response, Subscription},
    decode_value,
};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use super::{ChainPayload, get_generation_offset};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(20);
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether to continue.
type BlockHandler<'a, P> = dyn FnMut(Arc<FinalizedBlock<P>>) -> Result<bool> + 'a;

pub struct Archive {
    pub node: NodeEntry,
    /// The height of its last block.
    pub height: BlockHeight,
    /// False for a node that answers, and is syncing or is not configured as an archive.
    pub is_serving: bool,
    location: Location,
}

enum Location {
    Network(ChainId),
    Disk(PathBuf),
}

/// Returns at least one archive, the highest first.
pub fn list_archives<P: ChainPayload>(cluster: &Cluster) -> Result<Vec<Archive>> {
    let chain_id = cluster.genesis.compute_chain_id();
    let nodes: Vec<_> =
        cluster.list_nodes(P::ARCHIVE_ROLE).filter(|node| node.is_archive).collect();
    let queries = nodes.iter().map(|node| query_height(node, chain_id, P::TIER));
    let heights = block_on(async { Ok(join_all(queries).await) })?;
    let (mut archives, mut failures) = (Vec::new(), Vec::new());
    for (node, height) in nodes.into_iter().zip(heights) {
        let located = height
            .map(|(height, is_serving)| (height, is_serving, Location::Network(chain_id)))
            .or_else(|error| {
                let config =
                    cluster.load_node_config(node).with_context(|| format!("{error:#}"))?;
                let directory = config.data_directory;
                let ranges = (BlockLogReader::open(&directory, P::TIER))
                    .with_context(|| format!("{error:#}"))?
                    .list_ranges();
                let height = ranges.last().map_or(0, |range| range.end.0 - 1);
                anyhow::Ok((BlockHeight(height), true, Location::Disk(directory)))
            });
        match located {
            Ok((height, is_serving, location)) => {
                archives.push(Archive { node: node.clone(), height, is_serving, location })
            }
            Err(error) => failures.push(format!("{}: {error:#}", node.name)),
        }
    }
    ensure!(!archives.is_empty(), "no {:?} archive is readable: {}", P::TIER, failures.join("; "));
    archives.sort_by_key(|archive| Reverse(archive.height));
    Ok(archives)
}

/// Also returns `Archive::is_serving`.
async fn query_height(
    node: &NodeEntry,
    chain_id: ChainId,
    tier: Tier,
) -> Result<(BlockHeight, bool)> {
    let status =
        timeout(STATUS_TIMEOUT, NodeConnection::open(node.get_endpoint(), chain_id).get_status())
            .await??;
    let chain = if tier == Tier::Settlement { Some(status.settlement) } else { status.order_log };
    let chain = chain.context("the node has no order log")?;
    Ok((chain.height, status.is_ready && chain.is_archive))
}

/// Returns the stream and its first response. An archive syncs briefly after a forced closure.
async fn subscribe_when_ready(
    connection: &NodeConnection,
    subscription: Subscription,
) -> Result<(ResponseStream, Response)> {
    loop {
        let mut responses = connection.subscribe(subscription.clone()).await?;
        match responses.recv().await {
            Err(ClientError::Call(CallError::Syncing)) => sleep(SYNC_POLL_INTERVAL).await,
            response => return Ok((responses, response?)),
        }
    }
}

/// Reads the last block in `node`'s data directory.
pub fn find_last_stored_block<P: ChainPayload>(
    cluster: &Cluster,
    node: &NodeEntry,
) -> Option<FinalizedBlock<P>> {
    let directory = cluster.load_node_config(node).ok()?.data_directory;
    let reader = BlockLogReader::open(&directory, P::TIER).ok()?;
    let height = BlockHeight(reader.list_ranges().last()?.end.0 - 1);
    read_stored_block(&reader, height).ok()
}

fn read_stored_block<P: ChainPayload>(
    reader: &BlockLogReader,
    height: BlockHeight,
) -> Result<FinalizedBlock<P>> {
    let bytes = reader.read_block(height).context("the block is absent or fails its checksum")?;
    Ok(decode_value(&bytes)?)
}

impl Archive {
    /// Returns whether `error`, from `read_blocks`, means that a block is absent or damaged.
    pub fn is_missing_block(&self, error: &anyhow::Error) -> bool {
        matches!(self.location, Location::Disk(_))
            || matches!(error.downcast_ref(), Some(ClientError::Call(CallError::Pruned { .. })))
    }

    /// Passes the blocks from `from_height` to `handle_block`, until it returns `false`. After
    /// the archive's last block of a closed generation, it continues with the next generation.
    pub fn read_blocks<P: ChainPayload>(
        &self,
        mut from_height: BlockHeight,
        handle_block: &mut BlockHandler<'_, P>,
    ) -> Result<()> {
        loop {
            let result = self.stream_blocks(from_height, handle_block);
            match result.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(&ClientError::Call(CallError::Pruned { first_height }))
                    if first_height > from_height && get_generation_offset(first_height) == 1 =>
                {
                    from_height = first_height;
                }
                _ => return result,
            }
        }
    }

    fn stream_blocks<P: ChainPayload>(
        &self,
        from_height: BlockHeight,
        handle_block: &mut BlockHandler<'_, P>,
    ) -> Result<()> {
        ensure!(from_height <= self.height, "its last block is {}", self.height);
        match &self.location {
            Location::Network(chain_id) => block_on(async {
                let connection = NodeConnection::open(self.node.get_endpoint(), *chain_id);
                let subscription = P::create_subscription(from_height);
                let (mut responses, mut response) =
                    timeout(BLOCK_TIMEOUT, subscribe_when_ready(&connection, subscription))
                        .await
                        .context("it is syncing or silent")??;
                while handle_block(P::extract_block(response).context("unexpected response")?)? {
                    response = timeout(BLOCK_TIMEOUT, responses.recv()).await??;
                }
                Ok(())
            }),
            Location::Disk(directory) => {
                let reader = BlockLogReader::open(directory, P::TIER)?;
                let ranges = reader.list_ranges().into_iter();
                for height in ranges.flat_map(|range| range.start.max(from_height).0..range.end.0) {
                    if !handle_block(Arc::new(read_stored_block(&reader, BlockHeight(height))?))? {
                        break;
                    }
                }
                Ok(())
            }
        }
    }
}
