//! The options that select a chain and an account.

use std::{
    env,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bexley_client::{
    AccountCredentials, Client, ClientError, ClientOptions, DAY, DEFAULT_MAX_ANCHOR_AGE_DAYS,
    Trader,
};
use bexley_cluster::{
    AnchorFile, Cluster, DIRECTORY_VARIABLE,
    keys::load_signer,
    manifest::{GENESIS_FILE, get_issuer_key_path},
    query_statuses,
};
use bexley_crypto::{CryptoProvider, Ed25519Signer, NativeCrypto, derive_test_seed};
use bexley_node::read_genesis;
use bexley_terminal::block_on;
use bexley_types::{
    AccountId, Ed25519PublicKey, GenesisHeader,
    client_protocol::{AccountSelector, AccountView, LedgerView},
};
use clap::Args;
use tokio::time::timeout;

/// The history of a halted network is still read from the members that the client knows.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);

const GENESIS_VARIABLE: &str = "BEXLEY_GENESIS";
const SELECTION_ERROR: &str =
    "set exactly one of --genesis (BEXLEY_GENESIS) and --directory (BEXLEY_DIRECTORY)";

#[derive(Args)]
#[command(next_help_heading = "Chain")]
pub struct ChainOptions {
    /// The chain's genesis.json, which is the only input that is trusted
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        env = GENESIS_VARIABLE,
        hide_env_values = true
    )]
    genesis: Option<PathBuf>,
    /// A generated cluster's directory, instead of --genesis
    #[arg(
        long,
        global = true,
        value_name = "DIR",
        env = DIRECTORY_VARIABLE,
        hide_env_values = true
    )]
    directory: Option<PathBuf>,
    /// Refuse an older anchor-*.json beside --genesis, because its validators may have retired
    #[arg(long, global = true, value_name = "DAYS", default_value_t = DEFAULT_MAX_ANCHOR_AGE_DAYS)]
    max_anchor_age_days: u32,
}

impl ChainOptions {
    /// Returns the genesis file and the directory. One's flag overrides the other's variable.
    fn select_paths(&self) -> (Option<&Path>, Option<&Path>) {
        let (genesis, directory) = (self.genesis.as_deref(), self.directory.as_deref());
        let is_flag = |path: Option<&Path>, variable| {
            path.is_some_and(|path| env::var_os(variable).is_none_or(|value| value != path))
        };
        match (is_flag(genesis, GENESIS_VARIABLE), is_flag(directory, DIRECTORY_VARIABLE)) {
            (true, false) => (genesis, None),
            (false, true) => (None, directory),
            _ => (genesis, directory),
        }
    }

    pub fn read_genesis(&self) -> Result<GenesisHeader> {
        match self.select_paths() {
            (Some(path), None) => Ok(read_genesis(path)?),
            (None, Some(directory)) => Ok(read_genesis(directory.join(GENESIS_FILE))?),
            _ => bail!(SELECTION_ERROR),
        }
    }

    /// Call it outside an async runtime.
    pub fn open_cluster(&self) -> Result<Cluster> {
        match self.select_paths() {
            (Some(path), None) => Cluster::from_genesis_file(path, self.find_ledger()?.as_deref()),
            (None, Some(directory)) => {
                let mut cluster = Cluster::open(directory)?;
                let nodes: Vec<_> = cluster.manifest.nodes.iter().collect();
                let statuses = block_on(async { Ok(query_statuses(&cluster, &nodes).await) })?;
                if statuses.iter().flatten().any(|status| status.is_ready)
                    && let Some(ledger) = self.find_ledger()?
                {
                    cluster.add_listed_archives(&ledger)?;
                }
                Ok(cluster)
            }
            _ => bail!(SELECTION_ERROR),
        }
    }

    /// Returns `None` if no node serves the ledger. It also updates the anchor.
    fn find_ledger(&self) -> Result<Option<Arc<LedgerView>>> {
        let read_ledger = async { Ok(self.connect_client().await?.get_ledger().await?) };
        match block_on(async { timeout(LEDGER_TIMEOUT, read_ledger).await? }) {
            Err(error)
                if !matches!(error.downcast_ref(), Some(ClientError::AnchorExpired { .. })) =>
            {
                eprintln!("warning: cannot read the archives on the ledger: {error:#}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub async fn connect_client(&self) -> Result<Client> {
        self.connect_with_defaults(ClientOptions::default()).await
    }

    /// Final blocks prove themselves, so one archive suffices, even after its peers have stopped.
    pub async fn connect_history_client(&self) -> Result<Client> {
        self.connect_with_defaults(ClientOptions {
            accepts_stale_ledger: true,
            ..ClientOptions::default()
        })
        .await
    }

    /// A command sends one request, so it takes no ack on one matcher's word.
    pub async fn connect_with_defaults(&self, defaults: ClientOptions) -> Result<Client> {
        let options = ClientOptions {
            requires_ack_quorum: true,
            // The adapter promises the order of arrival.
            permits_cancel_overtaking: false,
            max_anchor_age: DAY * self.max_anchor_age_days,
            ..defaults
        };
        self.open_anchor()?.connect_client(options).await
    }

    pub fn open_anchor(&self) -> Result<AnchorFile> {
        let genesis = self.read_genesis()?;
        let (genesis_path, directory) = self.select_paths();
        let directory = directory.or(genesis_path.and_then(Path::parent));
        Ok(AnchorFile::new(&Path::new(".").join(directory.context(SELECTION_ERROR)?), genesis))
    }

    pub fn get_generated_issuer_key_path(&self) -> Option<PathBuf> {
        self.select_paths().1.map(get_issuer_key_path)
    }
}

#[derive(Args)]
#[command(next_help_heading = "Account")]
pub struct AccountOptions {
    /// The account's owner key, or a trading key [default: the test key, with --directory]
    #[arg(long, global = true, value_name = "FILE", env = "BEXLEY_KEY", hide_env_values = true)]
    key: Option<PathBuf>,
    /// The account's ID [default: the account that --key owns]
    #[arg(long, global = true)]
    pub account: Option<AccountId>,
    /// Select that account's sub-account with this name
    #[arg(long, global = true, value_name = "NAME")]
    pub subaccount: Option<String>,
    #[command(flatten)]
    pub chain: ChainOptions,
}

impl AccountOptions {
    /// It needs no key if `--account` is set.
    pub async fn read_account(&self, client: &Client) -> Result<AccountView> {
        let (selector, description) = self.select_account(client).await?;
        client.get_account(selector).await?.context(description)
    }

    async fn read_credentials(&self, client: &Client) -> Result<AccountCredentials> {
        let (selector, description) = self.select_account(client).await?;
        client.get_account_credentials(selector).await?.context(description)
    }

    /// Also returns the error message for an account that does not exist.
    async fn select_account(&self, client: &Client) -> Result<(AccountSelector, String)> {
        let Some(name) = &self.subaccount else { return self.select_parent() };
        let parent = resolve_selector(client, self.select_parent()?).await?;
        let account = (client.find_subaccount(parent, name).await?)
            .with_context(|| format!("account {parent} has no sub-account named {name:?}"))?;
        Ok((AccountSelector::Id(account), format!("account {account} does not exist")))
    }

    /// Ignores `--subaccount`.
    fn select_parent(&self) -> Result<(AccountSelector, String)> {
        Ok(match (self.account, &self.key) {
            (Some(account), _) => {
                (AccountSelector::Id(account), format!("account {account} does not exist"))
            }
            (None, Some(path)) => {
                let key = load_signer(path)?.get_public_key();
                let description = format!(
                    "{key} owns no account; deposit first, or set --account for a trading key"
                );
                (AccountSelector::OwnerKey(key), description)
            }
            (None, None) => bail!("set --key or --account"),
        })
    }

    /// The account need not exist unless `--account` names it.
    pub async fn find_owner_key(&self, client: &Client) -> Result<Ed25519PublicKey> {
        match (self.account, &self.key) {
            (None, Some(path)) => Ok(load_signer(path)?.get_public_key()),
            _ => Ok(self.read_credentials(client).await?.owner_key),
        }
    }

    pub async fn find_account_id(&self, client: &Client) -> Result<AccountId> {
        resolve_selector(client, self.select_account(client).await?).await
    }

    pub async fn create_trader(&self, client: &Client) -> Result<Trader> {
        let account = self.find_account_id(client).await?;
        Ok(Trader::new(client.clone(), account, self.load_account_signer(account)?))
    }

    pub fn load_account_signer(&self, account: AccountId) -> Result<Arc<dyn Ed25519Signer>> {
        Ok(match (&self.key, self.chain.select_paths().1) {
            (Some(path), _) => load_signer(path)?,
            (None, Some(directory)) => {
                // With `--subaccount`, it is the parent, whose key the sub-account has.
                let account = self.account.unwrap_or(account);
                let manifest = Cluster::open(directory)?.manifest;
                ensure!(
                    account.0 < manifest.account_count,
                    "account {account} is not a test account; set --key"
                );
                NativeCrypto
                    .create_ed25519_signer(&derive_test_seed(manifest.account_seed, account))
            }
            (None, None) => bail!("set --key"),
        })
    }
}

async fn resolve_selector(
    client: &Client,
    (selector, description): (AccountSelector, String),
) -> Result<AccountId> {
    match selector {
        AccountSelector::Id(account) => Ok(account),
        AccountSelector::OwnerKey(key) => client.find_account_id(key).await?.context(description),
    }
}
