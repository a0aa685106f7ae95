//! What the handlers share.

use std::sync::Arc;

use bexley_oms::{SharedManager, catalog::Listing};
use parking_lot::Mutex;

use crate::{
    connections::ConnectionLimit, credentials::Credentials, error::ApiResult,
    listen_key::ListenKey, parameters::Parameters,
};

pub type SharedState = Arc<AdapterState>;

pub struct AdapterState {
    pub manager: SharedManager,
    pub credentials: Credentials,
    pub listen_key: ListenKey,
    /// The index of a rate limit's interval, and the orders that were placed in it.
    pub order_count: Mutex<(u64, u64)>,
    pub connections: ConnectionLimit,
}

impl AdapterState {
    pub fn take_listing(&self, parameters: &mut Parameters) -> ApiResult<Arc<Listing>> {
        Ok(self.manager.get_catalog().find_listing(&parameters.require::<String>("symbol")?)?)
    }

    /// Like `take_listing`, but returns every market of the pair.
    pub fn take_pair_listings(&self, parameters: &mut Parameters) -> ApiResult<Vec<Arc<Listing>>> {
        Ok(self
            .manager
            .get_catalog()
            .find_pair_listings(&parameters.require::<String>("symbol")?)?)
    }
}
