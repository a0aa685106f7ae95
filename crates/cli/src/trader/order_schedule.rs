//! The dead-man's switches of `bexley order`.

use std::{
    io::{Write, stderr},
    pin::pin,
    time::Duration,
};

use anyhow::{Result, ensure};
use bexley_client::{Client, ClientError, Trader};
use bexley_terminal::output::Output;
use bexley_types::{Action, BookGeneration, RequestAck, SECOND_US, Timestamp};
use clap::Args;
use futures_util::future::maybe_done;
use serde_json::json;
use tokio::time::timeout;

use super::order_session::execute_action;

const RENEWALS_PER_TIMEOUT: u32 = 4;
/// The shortest interval of renewals, which is that of `--after-s 1`.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Args, Clone, Copy)]
pub struct ScheduleOptions {
    /// The time from now. It replaces the previous schedule, and 0 removes it
    #[arg(long)]
    after_s: u32,
    /// Keep running and repeat it, so that the orders go once this process or its machine does
    #[arg(long)]
    pub renew: bool,
}

/// Whose orders a schedule cancels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    Account,
    Session,
}

impl Scope {
    fn create_action(self, trigger_at: Option<Timestamp>) -> Action {
        match self {
            Self::Account => Action::ScheduleCancelAll { trigger_at },
            Self::Session => Action::ScheduleSessionCancel { trigger_at },
        }
    }
}

pub fn to_timeout(after_s: u32) -> Option<Duration> {
    (after_s > 0).then(|| Duration::from_secs(after_s.into()))
}

impl ScheduleOptions {
    fn compute_trigger(self, client: &Client) -> Option<Timestamp> {
        (self.after_s > 0)
            .then(|| client.get_log_time().add_us(u64::from(self.after_s) * SECOND_US))
    }

    fn get_renewal_interval(self) -> Duration {
        Duration::from_secs(self.after_s.into()) / RENEWALS_PER_TIMEOUT
    }

    pub async fn run_schedule(
        self,
        scope: Scope,
        client: &Client,
        trader: &Trader,
        output: Output,
    ) -> Result<()> {
        let Self { after_s, renew } = self;
        ensure!(after_s > 0 || !renew, "--renew needs --after-s above 0");
        let (trigger_at, generation) = (self.compute_trigger(client), client.get_book_generation());
        execute_action(client, trader, scope.create_action(trigger_at)).await?;
        let mut cover_closures = pin!(maybe_done(async {
            if scope == Scope::Account
                && client.has_sessions()
                && (renew || after_s == 0)
                && let Err(error) = trader.ensure_cancel_after_closure(to_timeout(after_s)).await
            {
                _ = writeln!(
                    stderr(),
                    "warning: `order cancel-after-closure --after-s {after_s}` failed: {error}"
                );
            }
        }));
        // A renewal must not wait for the validators.
        timeout(self.get_renewal_interval(), &mut cover_closures).await.ok();
        let text = match scope {
            _ if after_s == 0 => "Removed the schedule".into(),
            Scope::Account => {
                format!("All orders are cancelled {after_s} s after the last renewal")
            }
            Scope::Session => {
                format!("The session's orders are cancelled {after_s} s after the last renewal")
            }
        };
        output.print_result(&json!({ "trigger_at": trigger_at }), text)?;
        if renew {
            tokio::join!(
                &mut cover_closures,
                self.renew_schedule(scope, client, trader, generation)
            );
        }
        cover_closures.await;
        Ok(())
    }

    /// Runs forever.
    async fn renew_schedule(
        self,
        scope: Scope,
        client: &Client,
        trader: &Trader,
        mut generation: BookGeneration,
    ) {
        let mut delay = self.get_renewal_interval();
        loop {
            client.wait_for_closure(generation, delay).await;
            (generation, delay) = (client.get_book_generation(), self.get_renewal_interval());
            let outcome = trader
                .submit_actions(vec![scope.create_action(self.compute_trigger(client))])
                .await;
            let find_error = |ack: RequestAck| {
                ack.results.into_iter().find_map(Result::err).map(ClientError::from)
            };
            if let Some(error) = outcome.map_or_else(|error| Some(error.into()), find_error) {
                _ = writeln!(stderr(), "warning: cannot renew the schedule: {error}");
                delay = RENEWAL_RETRY_DELAY;
            }
        }
    }
}
