//! Cancel-on-disconnect: a session's switch, which a task renews while the client runs.

use std::time::Duration;

use bexley_types::{
    BookGeneration, Tier,
    client_protocol::{Query, Response},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, ClientError, Trader, error::match_response};

const RENEWALS_PER_TIMEOUT: u32 = 4;
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const GENERATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The result of [`Trader::cancel_on_disconnect`]. Dropping it ends the renewals, so the session's
/// orders are cancelled within the timeout, and later ones that can rest fail with `SwitchNotArmed`.
#[must_use = "dropping it cancels the session's orders"]
pub struct SessionSwitch {
    trader: Trader,
    renewals: AbortOnDropHandle<()>,
    last_error: watch::Receiver<Option<ClientError>>,
}

fn convert_to_us(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Trader {
    /// Makes the matchers cancel the orders of this client's session once it has been unable to
    /// reach them for `timeout`. Call it before the first order.
    pub async fn cancel_on_disconnect(
        &self,
        timeout: Duration,
    ) -> Result<SessionSwitch, ClientError> {
        let generation = self.client.get_book_generation();
        self.arm_session_switch(timeout).await?;
        self.set_requires_switch(true);
        let (trader, (error_sender, last_error)) = (self.clone_signer(), watch::channel(None));
        let renew_switch = async move {
            let (mut generation, mut delay) = (generation, timeout / RENEWALS_PER_TIMEOUT);
            loop {
                trader.client.wait_for_closure(generation, delay).await;
                generation = trader.client.get_book_generation();
                let error = trader.arm_session_switch(timeout).await.err();
                delay = timeout / RENEWALS_PER_TIMEOUT;
                if let Some(error) = &error {
                    tracing::warn!(%error, "cannot renew the session's switch");
                    delay = delay.min(RENEWAL_RETRY_DELAY);
                }
                error_sender.send_replace(error);
            }
        };
        let renewals = AbortOnDropHandle::new(tokio::spawn(renew_switch));
        Ok(SessionSwitch { trader: self.clone_signer(), renewals, last_error })
    }

    /// Sets whether this client's later orders for the account fail with `SwitchNotArmed` if they
    /// could rest while the session's switch is not armed.
    pub fn set_requires_switch(&self, requires_switch: bool) {
        self.client.session.lock_account(self.account).set_requires_switch(requires_switch);
    }

    /// Calls [`Self::set_cancel_after_closure`], which needs the owner key, unless the ledger
    /// already has that setting.
    pub async fn ensure_cancel_after_closure(
        &self,
        timeout: Option<Duration>,
    ) -> Result<(), ClientError> {
        let (directory, timeout_us) = (&self.client.directory, timeout.map(convert_to_us));
        let query = Query::GetAccountSettings {
            account: self.account,
            min_height: directory.settlement_height.get(),
        };
        let parse = |response| match_response!(response, Response::AccountSettings { settings, .. } => settings.and_then(|it| it.cancel_after_closure_us));
        if directory.read_confirmed(Tier::OrderLog, query, parse, |a, b| a == b).await?[0]
            != timeout_us
        {
            self.set_cancel_after_closure(timeout).await?;
        }
        Ok(())
    }

    async fn arm_session_switch(&self, timeout: Duration) -> Result<(), ClientError> {
        self.schedule_session_cancel(Some(
            self.client.get_log_time().add_us(convert_to_us(timeout)),
        ))
        .await
    }

    fn clone_signer(&self) -> Self {
        Self::new(self.client.clone(), self.account, self.signer.clone())
            .with_request_lifetime(self.request_lifetime)
    }
}

impl Client {
    /// Waits for at most `delay` until a forced closure ends `generation`, and so every schedule.
    pub async fn wait_for_closure(&self, generation: BookGeneration, delay: Duration) {
        let poll_generation = async {
            while self.get_book_generation() == generation {
                sleep(GENERATION_POLL_INTERVAL).await;
            }
        };
        timeout(delay, poll_generation).await.ok();
    }
}

impl SessionSwitch {
    /// Returns the error of the last renewal, if it failed. The task keeps trying.
    pub fn get_last_error(&self) -> Option<ClientError> {
        self.last_error.borrow().clone()
    }

    /// Removes the switch, and leaves the session's orders resting.
    pub async fn disarm(self) -> Result<(), ClientError> {
        let Self { trader, renewals, .. } = self;
        renewals.abort();
        // A renewal that is signed later would arm the switch again.
        renewals.await.ok();
        trader.set_requires_switch(false);
        trader.schedule_session_cancel(None).await
    }
}
