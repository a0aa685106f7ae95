//! How an `order` command executes its action.

use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    io::{Read, Write, stderr},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use bexley_client::{Client, ClientError, SubmitError, Trader};
use bexley_types::{
    Action, ActionEffect, ActionError, ActionResult, MAX_REQUEST_LIFETIME_US, RequestAck,
    RequestIdentity, RequestStatus, SessionId, Timestamp,
};
use rustix::system::uname;
use tokio::{sync::oneshot, time::timeout};

/// Limits the lookup of a request without an ack, since the matchers are then likely down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The commands of one machine share a session, so that a cancel covers the order of an earlier command
/// that was killed.
pub fn compute_machine_session_id() -> SessionId {
    let mut hasher = DefaultHasher::new();
    uname().nodename().hash(&mut hasher);
    // 53 bits, which every JSON parser reads exactly.
    SessionId(hasher.finish() >> 11 | 1)
}

fn create_sequence_path(client: &Client) -> Result<PathBuf> {
    let directory =
        dirs::data_local_dir().context("set HOME or XDG_DATA_HOME")?.join("bexley/sequences");
    fs::create_dir_all(&directory)?;
    Ok(directory.join(client.get_chain_id().to_string()))
}

/// Returns a sequence above those of this user's earlier commands, whatever the clock did meanwhile.
fn reserve_sequence(path: &Path, now: Timestamp) -> Result<Timestamp> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock()?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let previous = Timestamp(bytes.try_into().map_or(0, u64::from_le_bytes));
    // A request with a higher sequence would be refused.
    let is_usable = previous < now.add_us(MAX_REQUEST_LIFETIME_US / 2);
    let sequence = if is_usable { now.max(previous.add_us(1)) } else { now };
    file.write_all_at(&sequence.0.to_le_bytes(), 0)?;
    Ok(sequence)
}

pub async fn execute_action(
    client: &Client,
    trader: &Trader,
    action: Action,
) -> Result<ActionEffect> {
    let now = client.get_log_time();
    // A full or read-only disk must not prevent a cancel.
    let reserved = create_sequence_path(client).and_then(|path| reserve_sequence(&path, now));
    let sequence = reserved.unwrap_or_else(|error| {
        _ = writeln!(stderr(), "warning: cannot store the command's sequence: {error:#}");
        now
    });
    let (sender, outcome) = oneshot::channel();
    let request =
        trader.enqueue_actions_at(sequence, vec![action], |outcome| drop(sender.send(outcome)));
    let mut result = resolve_outcome(client, request, outcome.await?).await?;
    if client.has_sessions() && !client.get_cached_rules_version().get_config().has_resuming_cancels
    {
        result = cancel_spared_orders(client, trader, action, result).await?;
    }
    Ok(result.map_err(ClientError::Action)?)
}

/// Under rules version 4 a cancel spares the orders that any key has placed in its session with a
/// higher sequence. A request without a session spares none. Returns the result of both.
async fn cancel_spared_orders(
    client: &Client,
    trader: &Trader,
    action: Action,
    result: ActionResult,
) -> Result<ActionResult> {
    let (cancel, first_count) = match (action, result) {
        (Action::Cancel { .. }, Err(ActionError::OrderNotResting { .. })) => (action, 0),
        (Action::CancelAll { .. }, Ok(ActionEffect::Cancelled { order_count })) => {
            (action, order_count)
        }
        (Action::FenceAccount, Ok(ActionEffect::Cancelled { order_count })) => {
            (Action::CancelAll { market: None }, order_count)
        }
        _ => return Ok(result),
    };
    let signed = trader.sign_actions(vec![cancel]);
    let request = signed.request.get_identity();
    Ok(match resolve_outcome(client, request, client.submit_request(signed).await).await? {
        Ok(ActionEffect::Cancelled { order_count }) => {
            Ok(ActionEffect::Cancelled { order_count: first_count + order_count })
        }
        result => result,
    })
}

/// Without an ack, it asks the matchers whether the request executed.
async fn resolve_outcome(
    client: &Client,
    request: RequestIdentity,
    outcome: Result<RequestAck, SubmitError>,
) -> Result<ActionResult> {
    let ack = match outcome {
        Err(SubmitError::Timeout) => {
            match timeout(STATUS_TIMEOUT, client.get_request_status(request)).await {
                Ok(Ok(RequestStatus::Executed(ack))) => ack,
                Ok(Ok(RequestStatus::NeverExecuted)) => {
                    bail!("the request expired, and never executed")
                }
                _ => return Err(SubmitError::Timeout).context("the outcome is unknown"),
            }
        }
        outcome => outcome?,
    };
    ack.results.first().copied().context("the ack has no result")
}

#[cfg(test)]
mod tests {
    use bexley_types::SECOND_US;

    use super::*;

    #[test]
    fn sequences_rise_unless_the_stored_one_is_too_far_ahead() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let sequences = [100, 99, 101, 10]
            .map(|now_s| reserve_sequence(file.path(), Timestamp(now_s * SECOND_US)).unwrap().0);
        assert_eq!(
            sequences,
            [100 * SECOND_US, 100 * SECOND_US + 1, 101 * SECOND_US, 10 * SECOND_US]
        );
    }
}
