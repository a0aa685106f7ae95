//! Finds the nodes whose disks may hold the only copy of a block.
//!
//! A rotation cannot copy a block that only stopped members hold, and does not wait for them. A disk is
//! therefore dispensable only on evidence: archives that stay have listed every block that it may hold.

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bexley_client::NodeConnection;
use bexley_node::NodeRole;
use bexley_types::{
    BlockHeight, BookGeneration, Tier,
    client_protocol::{Query, Response},
};
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, NodeEntry, query_statuses,
    status::{MAX_CONCURRENT_QUERIES, STATUS_TIMEOUT},
};

/// A running archive syncs the newest blocks within this time.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskReport {
    /// The other archives hold every block of these nodes.
    pub dispensable_disks: Vec<String>,
    pub required_disks: Vec<RequiredDisk>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequiredDisk {
    pub name: String,
    /// If false, the node may hold any block.
    pub has_answered: bool,
    /// The first and the last height of each run that it may hold and no archive has listed. `None`
    /// if those heights are unknown.
    pub unarchived_heights: Option<Vec<(BlockHeight, BlockHeight)>>,
}

struct StoredHeights {
    heights: RangeSet<BlockHeight>,
    durable_end: BlockHeight,
}

/// Fails unless every disk of `names` is dispensable, all together.
pub async fn check_disks(cluster: &Cluster, names: &[String]) -> Result<DiskReport> {
    let nodes: Vec<_> = names.iter().map(|name| cluster.find_node(name)).collect::<Result<_>>()?;
    let role = nodes.first().map_or(NodeRole::Validator, |node| node.role);
    ensure!(
        role != NodeRole::Gateway && nodes.iter().all(|node| node.role == role),
        "expected only matchers or only validators, but got {names:?}"
    );
    let report = inspect_disks(cluster, role, &nodes).await;
    ensure!(report.required_disks.is_empty(), "{report}");
    Ok(report)
}

/// `nodes` have `role`, and none of them counts as an archive. Blocks that become final later are ignored.
pub(super) async fn inspect_disks(
    cluster: &Cluster,
    role: NodeRole,
    nodes: &[&NodeEntry],
) -> DiskReport {
    if nodes.is_empty() {
        return DiskReport::default();
    }
    let tier = if role == NodeRole::Matcher { Tier::OrderLog } else { Tier::Settlement };
    let tip_height = query_tip_height(cluster, role).await;
    let end_height = tip_height.map_or(BlockHeight(u64::MAX), BlockHeight::next);
    // No chain records where a closed generation of the order log has ended.
    let all_heights = tip_height
        .filter(|it| tier == Tier::Settlement || BookGeneration::from_log_height(*it).0 == 0)
        .map(|_| list_heights([(BlockHeight(1), end_height)], end_height));
    let answers = query_stored_heights(cluster, tier, nodes, end_height).await;
    let archives: Vec<_> = (cluster.list_nodes(role))
        .filter(|it| it.is_archive && nodes.iter().all(|node| node.node_key != it.node_key))
        .collect();
    let start_time = Instant::now();
    loop {
        let archive_answers = query_stored_heights(cluster, tier, &archives, end_height).await;
        let mut archived = RangeSet::new();
        for StoredHeights { heights, durable_end } in archive_answers.iter().flatten() {
            archived
                .extend(list_heights(heights.iter().map(|it| (it.start, it.end)), *durable_end));
        }
        let mut report = DiskReport::default();
        for (node, answer) in nodes.iter().zip(&answers) {
            let heights = answer.as_ref().map(|it| &it.heights).or(all_heights.as_ref());
            let unarchived_heights = heights.map(|heights| {
                let gaps = heights.iter().flat_map(|run| archived.gaps(run));
                gaps.map(|gap| (gap.start, BlockHeight(gap.end.0 - 1))).collect::<Vec<_>>()
            });
            let (name, has_answered) = (node.name.clone(), answer.is_some());
            match unarchived_heights.as_deref() {
                Some([]) => report.dispensable_disks.push(name),
                _ => report.required_disks.push(RequiredDisk {
                    name,
                    has_answered,
                    unarchived_heights,
                }),
            }
        }
        let may_change = archive_answers.iter().any(Option::is_some)
            && report.required_disks.iter().any(|disk| disk.unarchived_heights.is_some());
        if !may_change || start_time.elapsed() >= ARCHIVE_TIMEOUT {
            return report;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns `None` unless a node of `role` is current, since a stopped one may then be ahead of all.
async fn query_tip_height(cluster: &Cluster, role: NodeRole) -> Option<BlockHeight> {
    let statuses = query_statuses(cluster, &cluster.list_nodes(role).collect::<Vec<_>>()).await;
    let ready = statuses.into_iter().flatten().filter(|status| status.is_ready);
    ready.map(|status| status.order_log.unwrap_or(status.settlement).height).max()
}

/// Returns the heights of `runs` below `end_height`.
fn list_heights(
    runs: impl IntoIterator<Item = (BlockHeight, BlockHeight)>,
    end_height: BlockHeight,
) -> RangeSet<BlockHeight> {
    let runs = runs.into_iter().map(|(start, end)| start..end.min(end_height));
    runs.filter(|run| !run.is_empty()).collect()
}

/// Returns each node's heights below `end_height` in order, or `None` if it lists none in time.
async fn query_stored_heights(
    cluster: &Cluster,
    tier: Tier,
    nodes: &[&NodeEntry],
    end_height: BlockHeight,
) -> Vec<Option<StoredHeights>> {
    let chain_id = cluster.genesis.compute_chain_id();
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_endpoint()).collect();
    let queries = stream::iter(endpoints).map(|endpoint| async move {
        let connection = NodeConnection::open(endpoint, chain_id);
        let query = connection.query(Query::GetStoredHeights { tier });
        match connection.run_with_timeout(STATUS_TIMEOUT, query).await {
            Ok(Response::StoredHeights { runs, durable_end }) => {
                Some(StoredHeights { heights: list_heights(runs, end_height), durable_end })
            }
            _ => None,
        }
    });
    queries.buffered(MAX_CONCURRENT_QUERIES).collect().await
}

impl fmt::Display for DiskReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for RequiredDisk { name, has_answered, unarchived_heights } in &self.required_disks {
            write!(formatter, "Keep the disk of {name}: ")?;
            if !has_answered {
                write!(formatter, "it has not listed its blocks, and ")?;
            }
            let Some(runs) = unarchived_heights else {
                writeln!(formatter, "their heights are unknown")?;
                continue;
            };
            let runs: Vec<_> =
                runs.iter().map(|(first, last)| format!("{first} to {last}")).collect();
            writeln!(formatter, "no other running archive holds heights {}", runs.join(", "))?;
        }
        if !self.required_disks.is_empty() {
            writeln!(
                formatter,
                "Run those nodes and the archives until `admin check-disks` succeeds"
            )?;
        }
        if !self.dispensable_disks.is_empty() {
            let names = self.dispensable_disks.join(", ");
            writeln!(formatter, "Other archives hold every block of {names}")?;
        }
        Ok(())
    }
}
