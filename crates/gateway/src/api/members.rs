//! Asks the validators and the matchers for their status, only while somebody reads the result.
//!
//! A certificate cannot show who is down, because it holds only the first quorum of votes.

use std::{collections::HashMap, time::Duration};

use axum::{Json, extract::State};
use bexley_api::{ApiResult, MemberReport, MemberState, MemberStatus, Uint64};
use bexley_client::NodeEndpoint;
use bexley_types::{
    Epoch, Member,
    client_protocol::{MAX_BLOCK_AGE_US, NodeStatus},
};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout};

use crate::{
    backend::{list_address_records, read_validators},
    state::SharedState,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_PROBE_COUNT: usize = 64;
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the gateway to about 33 handshakes a second, which is one round in 30 s at 1,000 validators.
const ROUND_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(30);
/// A report is withheld once the next round is overdue by this much. A round of 1,000 validators that
/// all time out takes 32 s.
const MAX_OVERDUE_DURATION: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct MemberProbes {
    /// With the time at which the next round is due.
    report: Option<(MemberReport, Instant)>,
    is_running: bool,
}

/// Which validators and matchers answer this gateway, and vote. A call starts a new round of probes
/// if one is due, and returns the last result, or null if there is no recent one
#[utoipa::path(
    get, path = "/v1/members", tag = "chain", responses((status = OK, body = Option<MemberReport>))
)]
pub async fn get_member_report(State(state): State<SharedState>) -> Json<Option<MemberReport>> {
    let (mut probes, now) = (state.member_probes.lock(), Instant::now());
    let is_due = probes.report.as_ref().is_none_or(|(_, due_at)| *due_at <= now);
    if is_due && !std::mem::replace(&mut probes.is_running, true) {
        tokio::spawn(run_round(state.clone()));
    }
    let recent = probes.report.as_ref().filter(|(_, due_at)| now < *due_at + MAX_OVERDUE_DURATION);
    Json(recent.map(|(report, _)| report.clone()))
}

async fn run_round(state: SharedState) {
    let result = probe_members(&state).await;
    let mut probes = state.member_probes.lock();
    probes.is_running = false;
    if let Ok(report) = result {
        let member_count = (report.validators.len() + report.matchers.len()) as u32;
        let interval = MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_MEMBER * member_count);
        probes.report = Some((report, Instant::now() + interval));
    }
}

async fn probe_members(state: &SharedState) -> ApiResult<MemberReport> {
    let (backend, time_us) = (&*state.backend, Uint64(state.backend.get_current_time().0));
    let mut members = read_validators(backend).await?;
    let validator_count = members.len();
    // A follower that is cut off or syncing serves no ledger.
    let ledger = state.get_ledger().await.ok().or_else(|| state.ledger.lock().clone());
    members.extend(match ledger.as_ref().and_then(|ledger| ledger.epochs.last()) {
        Some(epoch) => epoch.matcher_set.members.clone(),
        None if backend.get_status().matcher_epoch == Epoch(0) => {
            backend.get_genesis().matchers.members.clone()
        }
        None => Vec::new(),
    });
    let addresses: HashMap<_, _> = (list_address_records(backend).await.into_iter())
        .map(|signed| (signed.record.node_key, signed.record.client_address))
        .collect();
    let probe_member = |member: Member| {
        let announced_address = addresses.get(&member.node_key).cloned();
        let client_address = announced_address.as_ref().unwrap_or(&member.client_address).clone();
        let endpoint = NodeEndpoint { announced_address, ..(&member).into() };
        async move {
            let own_status = backend.get_status();
            let status = timeout(PROBE_TIMEOUT, backend.probe_node(endpoint)).await.ok().flatten();
            let (node_key, state) =
                (member.node_key.to_string(), classify_status(status, &own_status));
            MemberStatus { node_key, client_address, state }
        }
    };
    let statuses = stream::iter(members).map(probe_member).buffered(MAX_CONCURRENT_PROBE_COUNT);
    let mut validators: Vec<_> = statuses.collect().await;
    let matchers = validators.split_off(validator_count);
    Ok(MemberReport { time_us, validators, matchers })
}

/// `own_status` is the follower's, from before the probe.
fn classify_status(status: Option<NodeStatus>, own_status: &NodeStatus) -> MemberState {
    match status {
        None => MemberState::Down,
        Some(status) if !status.is_ready => MemberState::Syncing,
        Some(status) => {
            let chain = status.order_log.as_ref().unwrap_or(&status.settlement);
            // `is_voting` stays true on a member that is cut off. In a halt, no member is behind.
            let newest_time = match status.order_log {
                Some(_) => own_status.log_position.map(|position| position.log_time),
                None => Some(own_status.settlement.timestamp),
            };
            if newest_time.is_some_and(|time| time.get_us_since(chain.timestamp) > MAX_BLOCK_AGE_US)
            {
                MemberState::Syncing
            } else if chain.is_voting {
                MemberState::Voting
            } else {
                MemberState::NotVoting
            }
        }
    }
}
