//! The rules version and the settings of version 4, as f + 1 validators report them.

use std::time::Duration;

use bexley_types::{
    AccountId, AssetId, Ed25519PublicKey, ProtocolConfig, RulesVersion,
    client_protocol::{
        AccountSettingsView, IdRange, LedgerSettingsView, Query, RegionsView, Response,
    },
};

use crate::{Client, ClientError, error::match_response, ledger_pages::PageRead};

impl Client {
    /// Returns what f + 1 validators report, or `None` before rules version 4.
    pub async fn get_ledger_settings(&self) -> Result<Option<LedgerSettingsView>, ClientError> {
        self.get_ledger_settings_page(IdRange::ALL).await
    }

    /// Like [`Self::get_ledger_settings`], with only the encryption keys of `assets`.
    pub async fn get_ledger_settings_page(
        &self,
        assets: IdRange,
    ) -> Result<Option<LedgerSettingsView>, ClientError> {
        if !self.read_protocol_config(true).await?.has_encryption_keys {
            return Ok(None);
        }
        let min_height = self.directory.settlement_height.get();
        let parse = |response| {
            let view = match_response!(response, Response::LedgerSettings(view) => *view)?;
            Ok((view.height, LedgerSettingsView { height: min_height, ..view }))
        };
        self.read_from_validators(Query::GetLedgerSettings { assets, min_height }, parse)
            .await
            .map(Some)
    }

    /// Returns what f + 1 validators report. No member has a region before rules version 4.
    pub async fn get_regions(&self) -> Result<RegionsView, ClientError> {
        let has_regions = self.read_protocol_config(true).await?.has_regions;
        let min_height = self.directory.settlement_height.get();
        if !has_regions {
            return Ok(RegionsView { height: min_height, ..RegionsView::default() });
        }
        let parse = |response| {
            let view = match_response!(response, Response::Regions(view) => *view)?;
            Ok((view.height, RegionsView { height: min_height, ..view }))
        };
        self.read_from_validators(Query::GetRegions { min_height }, parse).await
    }

    /// Returns what f + 1 validators report, or the defaults before rules version 4.
    pub async fn get_account_settings(
        &self,
        account: AccountId,
    ) -> Result<AccountSettingsView, ClientError> {
        if !self.read_protocol_config(true).await?.has_idempotency_keys {
            return Ok(AccountSettingsView::default());
        }
        let min_height = self.directory.settlement_height.get();
        let parse = |response| match_response!(response, Response::AccountSettings { height, settings } => (height, settings));
        (self
            .read_from_validators(Query::GetAccountSettings { account, min_height }, parse)
            .await?)
            .ok_or_else(|| ClientError::NotFound(format!("account {account}")))
    }

    /// Returns what f + 1 validators report. It is `None` for an account without that setting.
    pub async fn get_cancel_after_closure(
        &self,
        account: AccountId,
    ) -> Result<Option<Duration>, ClientError> {
        let settings = self.get_account_settings(account).await?;
        Ok(settings.cancel_after_closure_us.map(Duration::from_micros))
    }

    /// Returns the key to which withdrawals of `asset` encrypt their destinations. Without one, a
    /// destination is public for ever.
    pub async fn get_encryption_key(
        &self,
        asset: AssetId,
    ) -> Result<Option<Ed25519PublicKey>, ClientError> {
        let settings = self.get_ledger_settings_page(IdRange::from_id(asset.0)).await?;
        Ok(settings.and_then(|settings| *settings.encryption_keys.first()?))
    }

    /// Returns rules that f + 1 validators have reported. Without `is_current`, they may be older
    /// than the network's while the cached ledger says so.
    pub(crate) async fn read_protocol_config(
        &self,
        is_current: bool,
    ) -> Result<&'static ProtocolConfig, ClientError> {
        let (cache, claimed) =
            (&self.directory.confirmed_rules, self.directory.get_cached_ledger().rules_version);
        let known = *cache.lock();
        if let Some(known) = known
            && (known == RulesVersion::NEWEST || (!is_current && known >= claimed))
        {
            return Ok(known.get_config());
        }
        let min_height = self.directory.settlement_height.get();
        let parse = |response| {
            PageRead::SUMMARY.parse_view(response).map(|it| (it.height, it.rules_version))
        };
        let version =
            self.read_from_validators(PageRead::SUMMARY.create_query(min_height), parse).await?;
        let mut known = cache.lock();
        *known = known.max(Some(version));
        Ok(version.get_config())
    }
}
