//! What the handlers and the background tasks share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bexley_api::Account;
use bexley_client::{Client, ClientError, Trader, get_wall_time};
use bexley_types::{ActionEffect, SignedRequest};
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::{
    catalog::{Catalog, Listing, format_atoms},
    credentials::Credentials,
    error::{ApiError, ApiResult, Code},
    gateway::GatewayClient,
    orders::OrderStore,
    parameters::Parameters,
};

pub type SharedState = Arc<AdapterState>;

pub struct AdapterState {
    pub account: u32,
    pub client: Client,
    pub trader: Trader,
    pub gateway: GatewayClient,
    pub credentials: Credentials,
    pub orders: OrderStore,
    pub catalog: RwLock<Arc<Catalog>>,
    pub max_slippage_bps: u16,
    /// Whether `orders` follows the gateway.
    pub is_synced: watch::Sender<bool>,
    /// The highest acked order log height, which reads wait for.
    pub min_log_height: AtomicU64,
}

/// `free` can back a new order. `locked` backs open orders and unsettled fills.
#[derive(Clone, PartialEq, serde::Serialize)]
pub struct Balance {
    pub asset: String,
    pub free: String,
    pub locked: String,
}

pub fn get_time_ms() -> u64 {
    get_wall_time().0 / 1000
}

impl AdapterState {
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub async fn refresh_catalog(&self) -> ApiResult<Arc<Catalog>> {
        let catalog = Arc::new(Catalog::new(&*self.client.get_ledger().await?));
        *self.catalog.write() = catalog.clone();
        Ok(catalog)
    }

    pub fn take_listing(&self, parameters: &mut Parameters) -> ApiResult<Arc<Listing>> {
        self.get_catalog().find_listing(&parameters.require::<String>("symbol")?)
    }

    pub fn get_min_log_height(&self) -> u64 {
        self.min_log_height.load(Ordering::Relaxed)
    }

    /// Fails while the stored orders may be stale.
    pub fn check_synced(&self) -> ApiResult<()> {
        let message =
            "The adapter is not synchronized with its gateway; only cancels are accepted.";
        self.is_synced
            .borrow()
            .then_some(())
            .ok_or_else(|| ApiError::new(Code::Disconnected, message))
    }

    /// Submits a request of one action, and returns its order log height and its effect.
    pub async fn submit_request(
        &self,
        signed: SignedRequest,
    ) -> Result<(u64, ActionEffect), ClientError> {
        let ack = self.client.submit_request(signed).await?;
        let [result] = ack.results[..] else {
            return Err(ClientError::UnexpectedResponse { expected: "one result" });
        };
        self.min_log_height.fetch_max(ack.log_height.0, Ordering::Relaxed);
        Ok((ack.log_height.0, result?))
    }

    pub async fn get_account(&self, min_log_height: u64) -> ApiResult<Account> {
        let path = format!("/accounts/{}?min_log_height={min_log_height}", self.account);
        self.gateway.get_json(&path).await
    }

    /// Returns every asset's balance, which includes each fill that was reported so far.
    pub async fn list_balances(&self) -> ApiResult<Vec<Balance>> {
        let height = self.orders.get_fill_cursor().map_or(0, |cursor| cursor.height);
        self.gateway.wait_for_status(|status| status.log_settlement_height.0 >= height).await?;
        let balances = self.get_account(self.get_min_log_height()).await?.balances;
        let mut catalog = self.get_catalog();
        if balances.iter().any(|balance| usize::from(balance.asset) >= catalog.assets.len()) {
            catalog = self.refresh_catalog().await?;
        }
        let convert = |(id, asset): (u16, &bexley_types::Asset)| {
            let balance = balances.iter().find(|balance| balance.asset == id);
            let (total, claimed) = balance.map_or((0, 0), |balance| {
                (balance.locked.0, balance.reserved.0.saturating_add(balance.pending.0))
            });
            Balance {
                asset: asset.symbol.clone(),
                free: format_atoms(total.saturating_sub(claimed), asset),
                locked: format_atoms(claimed.min(total), asset),
            }
        };
        Ok((0..=u16::MAX).zip(&catalog.assets).map(convert).collect())
    }
}
