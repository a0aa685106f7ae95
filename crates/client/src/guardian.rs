//! The guardian's pauses. They need rules version 4.

use std::time::Duration;

use bexley_crypto::Ed25519Signer;
use bexley_types::{
    MarketId, PauseCommand, Transaction, TransactionError,
    client_protocol::{IdRange, MarketControlsView, Query, Response},
};

use crate::{
    Client, ClientError, FinalTransaction, error::match_response, transactions::refuse_transaction,
};

impl Client {
    /// Returns what f + 1 validators report, or the defaults before rules version 4.
    pub async fn get_market_controls(
        &self,
        markets: IdRange,
    ) -> Result<MarketControlsView, ClientError> {
        let has_guardian = self.read_protocol_config(true).await?.has_guardian;
        let min_height = self.directory.settlement_height.get();
        if !has_guardian {
            return Ok(MarketControlsView { height: min_height, ..Default::default() });
        }
        let parse = |response| {
            let view = match_response!(response, Response::MarketControls(view) => *view)?;
            Ok((view.height, MarketControlsView { height: min_height, ..view }))
        };
        self.read_from_validators(Query::GetMarketControls { markets, min_height }, parse).await
    }

    /// Makes `markets`, or with `None` all, cancel-only for `duration` or as long as the guardian's
    /// budget allows, and waits until that is final. A repetition counts `duration` anew.
    pub async fn pause_markets(
        &self,
        guardian: &dyn Ed25519Signer,
        markets: Option<Vec<MarketId>>,
        duration: Duration,
    ) -> Result<FinalTransaction, ClientError> {
        let (view, guardian_key) =
            (self.get_market_controls(IdRange::NONE).await?, guardian.get_public_key());
        if view.guardian.is_none_or(|it| it.public_key != guardian_key) {
            return Err(refuse_transaction(TransactionError::Unauthorized));
        }
        let command = PauseCommand {
            nonce: view.next_guardian_nonce,
            expires_at: self.compute_expiry().await?,
            markets,
            duration_us: duration.as_micros().try_into().unwrap_or(u64::MAX),
        };
        command.check_arguments().map_err(refuse_transaction)?;
        let signature = guardian.sign_message(&command.create_signing_message(self.get_chain_id()));
        self.submit_transaction(Transaction::Pause { command, guardian_key, signature }).await
    }
}
