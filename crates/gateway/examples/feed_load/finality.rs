//! Records when each block of both chains first arrives from a voting node, without the gateway.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, bail};
use bexley_client::{NodeConnection, get_wall_time};
use bexley_types::{
    GenesisHeader, Member, Tier,
    client_protocol::{Response, Subscription},
};
use parking_lot::RwLock;

/// Each value is a wall time in microseconds.
#[derive(Default)]
pub struct FinalityTimes {
    pub by_settlement_height: RwLock<BTreeMap<u64, u64>>,
    pub by_log_time: RwLock<BTreeMap<u64, u64>>,
}

/// Returns only on an error. Run it on its own runtime, so that the clients cannot delay it.
pub async fn observe_chains(genesis: &GenesisHeader, times: Arc<FinalityTimes>) -> Result<()> {
    let validators = genesis.validators.iter().map(|member| (member, Tier::Settlement));
    let matchers = genesis.matchers.members.iter().map(|member| (member, Tier::OrderLog));
    let observe = |(member, tier)| observe_node(genesis, member, tier, &times);
    futures_util::future::try_join_all(validators.chain(matchers).map(observe)).await.map(drop)
}

async fn observe_node(
    genesis: &GenesisHeader,
    member: &Member,
    tier: Tier,
    times: &FinalityTimes,
) -> Result<()> {
    let connection = NodeConnection::open(member.into(), genesis.compute_chain_id());
    let status = connection.get_status().await?;
    let subscription = match status.order_log.filter(|_| tier == Tier::OrderLog) {
        Some(log) => Subscription::OrderLog { from_height: log.height.next() },
        None => Subscription::Blocks { from_height: status.settlement.height.next() },
    };
    let mut responses = connection.subscribe(subscription).await?;
    loop {
        let (table, key) = match responses.recv().await? {
            Response::Block(last) => {
                (&times.by_settlement_height, last.block.get_header().height.0)
            }
            Response::OrderLogBlock(last) => {
                (&times.by_log_time, last.block.get_header().timestamp.0)
            }
            response => bail!("expected a block, found {response:?}"),
        };
        table.write().entry(key).or_insert(get_wall_time().0);
    }
}
