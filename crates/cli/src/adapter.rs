//! `bexley adapter`: a local Binance-spot-compatible endpoint for one account.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Result;
use bexley_adapter::{AccountKeys, Adapter, AdapterOptions};
use bexley_cluster::keys::load_signer;
use bexley_node::{LogSettings, init_logging};
use bexley_terminal::output::Output;
use clap::Args;
use serde_json::json;

use crate::chain::AccountOptions;

#[derive(Args)]
pub struct AdapterCommand {
    /// The http:// or https:// URL of a gateway, which supplies market data and the account's
    /// fills. Repeat it for failover
    #[arg(long, value_name = "URL", required = true, value_delimiter = ',')]
    gateway: Vec<String>,
    /// Holds the order history and credentials.json. Both are created at the first start
    #[arg(long, value_name = "DIR")]
    state_directory: PathBuf,
    /// The address of the REST and WebSocket endpoint, which has no TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9443")]
    listen: SocketAddr,
    /// How far past the best price a MARKET order may fill, in basis points
    #[arg(long, default_value_t = 100)]
    max_slippage_bps: u16,
    /// If the adapter stops or loses every gateway, the matchers cancel its orders within this time
    /// (before rules version 4, all of the account's). 0 leaves them
    #[arg(long, default_value_t = 30)]
    cancel_after_s: u32,
    /// Delete the oldest closed orders above this count
    #[arg(long, default_value_t = 1_000_000)]
    max_closed_orders: usize,
    /// The account's owner key, with which the adapter renews the lock deadline [default: --key,
    /// if it is the owner key]
    #[arg(long, value_name = "FILE")]
    owner_key: Option<PathBuf>,
    #[command(flatten)]
    account: AccountOptions,
}

impl AdapterCommand {
    /// One account's calls share a lock and are sent in sequence, so more threads only wake each
    /// other (journal/interface-latency.md).
    pub const THREAD_COUNT: usize = 2;

    pub async fn run_command(self, output: Output) -> Result<()> {
        let _log_guard = init_logging(&LogSettings::default());
        let options = AdapterOptions {
            listen_address: self.listen,
            gateway_urls: self.gateway,
            cancel_timeout: (self.cancel_after_s > 0)
                .then(|| Duration::from_secs(self.cancel_after_s.into())),
            max_closed_order_count: self.max_closed_orders,
            state_directory: self.state_directory,
            max_slippage_bps: self.max_slippage_bps,
        };
        let client = self.account.chain.connect_client().await?;
        let account = self.account.find_account_id(&client).await?;
        let keys = AccountKeys {
            account,
            signer: self.account.load_account_signer(account)?,
            owner_signer: self.owner_key.as_deref().map(load_signer).transpose()?,
        };
        let adapter = Adapter::start(&options, client, keys).await?;
        let url = format!("http://{}", adapter.get_local_address());
        let path = options.get_credentials_path();
        let text = format!("Listening on {url}\nAPI credentials: {}", path.display());
        output.print_result(&json!({ "url": url, "credentials_file": path }), text)?;
        Ok(adapter.serve_clients().await?)
    }
}
