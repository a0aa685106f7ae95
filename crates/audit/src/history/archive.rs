//! One archive's blocks: over the client protocol if the node answers, or else from its data
//! directory. Those that have moved come from its history store, if its configuration is here.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bexley_client::{ClientError, NodeConnection, NodeEndpoint, ResponseStream};
use bexley_cluster::{Cluster, NodeEntry};
use bexley_history::{History, HistoryError, HistorySettings};
use bexley_storage::BlockLogReader;
use bexley_terminal::{block_on, files::read_text};
use bexley_types::{
    BlockHeight, ChainId, FinalizedBlock, NodeKey, Tier,
    client_protocol::{CallError, ChainStatus, Response, Subscription},
    decode_value,
};
use rangemap::RangeSet;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::{ChainPayload, get_generation_offset};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(20);
pub(super) const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether to continue.
type BlockHandler<'a, P> = dyn FnMut(Arc<FinalizedBlock<P>>) -> Result<bool> + 'a;

#[derive(Clone)]
pub struct Archive {
    pub name: String,
    /// The height of its last block.
    pub height: BlockHeight,
    /// False for a node that is syncing, or is not configured as an archive.
    pub is_serving: bool,
    /// True for a node that answers that it is an archive, and is syncing.
    pub is_syncing: bool,
    /// `None` for a history store alone, which lacks the newest blocks.
    node: Option<(Arc<Cluster>, NodeEntry)>,
    chain_id: ChainId,
    /// `None` if the blocks come from the node's disk.
    endpoint: Option<NodeEndpoint>,
    data_directory: Option<PathBuf>,
    history: Option<Arc<History>>,
}

/// The file that `--history-store` names.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoreFile {
    node_key: NodeKey,
    history: HistorySettings,
}

/// Also returns whether the node has synced.
pub(crate) async fn query_chain_status(
    node: &NodeEntry,
    chain_id: ChainId,
    tier: Tier,
) -> Result<(ChainStatus, bool)> {
    let status =
        NodeConnection::open(node.get_endpoint(), chain_id).get_sync_status(STATUS_TIMEOUT).await?;
    let chain = if tier == Tier::Settlement { Some(status.settlement) } else { status.order_log };
    Ok((chain.context("the node has no order log")?, status.is_ready))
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
    decode_value(&reader.read_block(height)?).ok()
}

impl Archive {
    pub(crate) fn for_node(
        cluster: &Arc<Cluster>,
        node: &NodeEntry,
        tier: Tier,
        answer: Result<(ChainStatus, bool)>,
    ) -> Result<Self> {
        let (chain_id, config) =
            (cluster.genesis.compute_chain_id(), cluster.load_node_config(node));
        let history = config.as_ref().ok().filter(|_| node.is_archive).and_then(|config| {
            History::open(&config.history, &config.data_directory, (chain_id, node.node_key), None)
                .inspect_err(|error| eprintln!("warning: {}: {error}", node.name))
                .ok()
        });
        let mut archive = Self {
            name: node.name.clone(),
            height: BlockHeight(0),
            is_serving: node.is_archive,
            is_syncing: false,
            node: Some((cluster.clone(), node.clone())),
            chain_id,
            endpoint: answer.is_ok().then(|| node.get_endpoint()),
            data_directory: config.as_ref().ok().map(|config| config.data_directory.clone()),
            history: history.map(Arc::new),
        };
        match answer {
            Ok((chain, is_ready)) => {
                archive.is_serving = chain.is_archive && is_ready;
                archive.is_syncing = chain.is_archive && !is_ready;
                // A syncing node serves no block, and reports less than it holds during its replay.
                if !is_ready
                    && archive.read_stored_height(tier).is_ok()
                    && archive.height >= chain.height.max(BlockHeight(1))
                {
                    archive.endpoint = None;
                } else {
                    archive.height = chain.height;
                }
            }
            Err(error) => (config.and_then(|_| archive.read_stored_height(tier)))
                .with_context(|| format!("{error:#}"))?,
        }
        Ok(archive)
    }

    /// `path` is a TOML file with an archive's `node_key` and its `[history]` table.
    pub fn for_store(cluster: &Cluster, path: &Path, tier: Tier) -> Result<Self> {
        let StoreFile { node_key, history: mut settings } = (toml::from_str(&read_text(path)?))
            .with_context(|| format!("{} is malformed", path.display()))?;
        settings.check_fields().map_err(anyhow::Error::msg)?;
        ensure!(!settings.is_default(), "{} sets neither directory nor s3", path.display());
        let directory = path.parent().unwrap_or(path);
        settings.resolve_paths(directory);
        let chain_id = cluster.genesis.compute_chain_id();
        let history = History::open(&settings, directory, (chain_id, node_key), None)?;
        history.discover_blocks(tier)?;
        let mut archive = Self {
            name: path.display().to_string(),
            height: BlockHeight(0),
            is_serving: true,
            is_syncing: false,
            node: None,
            chain_id,
            endpoint: None,
            data_directory: None,
            history: Some(Arc::new(history)),
        };
        archive.read_stored_height(tier)?;
        ensure!(archive.height.0 > 0, "that store has no block of this chain from node {node_key}");
        Ok(archive)
    }

    /// Asks the node for its status again, and reloads its catalog.
    pub fn reopen(&self, tier: Tier) -> Result<Self> {
        let Some((cluster, node)) = &self.node else { return Ok(self.clone()) };
        Self::for_node(cluster, node, tier, block_on(query_chain_status(node, self.chain_id, tier)))
    }

    pub fn is_node(&self) -> bool {
        self.node.is_some()
    }

    pub fn is_answering(&self) -> bool {
        self.endpoint.is_some() || self.is_syncing
    }

    pub fn get_history(&self) -> Option<&Arc<History>> {
        self.history.as_ref()
    }

    pub fn get_data_directory(&self) -> Option<&Path> {
        self.data_directory.as_deref()
    }

    /// Returns the local blocks, and the heights of those and of the moved ones.
    fn open_stored_blocks(
        &self,
        tier: Tier,
    ) -> Result<(Option<BlockLogReader>, RangeSet<BlockHeight>)> {
        let reader =
            self.get_data_directory().map(|it| BlockLogReader::open(it, tier)).transpose()?;
        let moved = self.history.iter().flat_map(|history| history.list_block_ranges(tier));
        let heights = reader.iter().flat_map(BlockLogReader::list_ranges).chain(moved).collect();
        Ok((reader, heights))
    }

    fn read_stored_height(&mut self, tier: Tier) -> Result<()> {
        let heights = self.open_stored_blocks(tier)?.1;
        self.height = BlockHeight(heights.last().map_or(0, |range| range.end.0 - 1));
        Ok(())
    }

    fn read_moved_block(&self, tier: Tier, height: BlockHeight) -> Result<Option<Vec<u8>>> {
        Ok(self.history.as_ref().map_or(Ok(None), |history| history.read_block(tier, height))?)
    }

    /// Returns whether `error`, from `read_blocks`, means that a block is absent or damaged.
    pub fn is_missing_block(&self, error: &anyhow::Error) -> bool {
        let is_pruned =
            matches!(error.downcast_ref(), Some(ClientError::Call(CallError::Pruned { .. })));
        is_pruned
            || error.downcast_ref().map_or(self.endpoint.is_none(), HistoryError::is_data_loss)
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
        mut from_height: BlockHeight,
        handle_block: &mut BlockHandler<'_, P>,
    ) -> Result<()> {
        ensure!(from_height <= self.height, "its last block is {}", self.height);
        let Some(endpoint) = &self.endpoint else {
            return self.stream_stored_blocks(from_height, handle_block);
        };
        // A node limits the rate of its answers, and its store does not.
        let store_error = loop {
            let bytes = match self.read_moved_block(P::TIER, from_height) {
                Ok(Some(bytes)) => bytes,
                result => break result.err(),
            };
            if !handle_block(Arc::new(decode_value(&bytes)?))? {
                return Ok(());
            }
            from_height = from_height.next();
        };
        if let Some(error) = store_error
            && !self.has_local_block(P::TIER, from_height)?
        {
            // The request makes the node find the damage, unless it answers from its cache.
            self.stream_node_blocks::<P>(endpoint, from_height, &mut |_| Ok(false))?;
            return Err(error);
        }
        self.stream_node_blocks(endpoint, from_height, handle_block)
    }

    /// Returns whether its data directory is on this host and lists all of `runs`, so that
    /// `read_blocks` takes the moved blocks from the store, and not from the node's cache.
    pub(crate) fn is_stored_locally(&self, tier: Tier, runs: &[Range<BlockHeight>]) -> bool {
        self.open_stored_blocks(tier)
            .is_ok_and(|(_, heights)| runs.iter().all(|run| heights.gaps(run).next().is_none()))
    }

    fn has_local_block(&self, tier: Tier, height: BlockHeight) -> Result<bool> {
        let reader = self.open_stored_blocks(tier)?.0;
        Ok(reader.iter().flat_map(BlockLogReader::list_ranges).any(|range| range.contains(&height)))
    }

    fn stream_node_blocks<P: ChainPayload>(
        &self,
        endpoint: &NodeEndpoint,
        from_height: BlockHeight,
        handle_block: &mut BlockHandler<'_, P>,
    ) -> Result<()> {
        block_on(async {
            let connection = NodeConnection::open(endpoint.clone(), self.chain_id);
            let subscription = P::create_subscription(from_height);
            let (mut responses, mut response) =
                timeout(BLOCK_TIMEOUT, subscribe_when_ready(&connection, subscription))
                    .await
                    .context("it is syncing or silent")??;
            while handle_block(P::extract_block(response).context("unexpected response")?)? {
                response = timeout(BLOCK_TIMEOUT, responses.recv()).await??;
            }
            Ok(())
        })
    }

    fn stream_stored_blocks<P: ChainPayload>(
        &self,
        from_height: BlockHeight,
        handle_block: &mut BlockHandler<'_, P>,
    ) -> Result<()> {
        let (reader, heights) = self.open_stored_blocks(P::TIER)?;
        for height in heights.iter().flat_map(|range| range.start.max(from_height).0..range.end.0) {
            let height = BlockHeight(height);
            let bytes = match reader.as_ref().and_then(|reader| reader.read_block(height)) {
                Some(bytes) => Some(bytes),
                None => self.read_moved_block(P::TIER, height)?,
            };
            let bytes = bytes.context("the block is absent or fails its checksum")?;
            if !handle_block(Arc::new(decode_value(&bytes)?))? {
                break;
            }
        }
        Ok(())
    }
}
