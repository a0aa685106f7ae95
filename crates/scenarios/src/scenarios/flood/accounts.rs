//! The test accounts of the scenario, from the rows that the harness's load leaves alone.

use anyhow::{Result, ensure};
use bexley_client::{Trader, sign_owner_command};
use bexley_cluster::accounts::QUOTE_ASSET;
use bexley_crypto::{CryptoProvider, NativeCrypto, derive_test_seed};
use bexley_types::{
    AccountId, Action, Amount, MAX_ACTIONS_PER_REQUEST, NewOrder, OwnerCommand, OwnerOperation,
    Side, Transaction,
};

use super::honest;
use crate::harness::{Harness, OrderSender};

/// Flooders are the harness's probes, which are in the last column.
#[derive(Clone)]
pub struct Accounts(OrderSender);

impl Accounts {
    pub fn new(sender: &OrderSender) -> Result<Self> {
        let row_count = honest::ACCOUNT_COUNT;
        ensure!(
            sender.count_rows() >= row_count,
            "the cluster needs {} accounts per market",
            2 * row_count
        );
        Ok(Self(sender.clone()))
    }

    fn get_account(&self, row: u32, column: u32) -> AccountId {
        AccountId(row * u32::from(self.0.market_count) + column)
    }

    pub fn get_honest(&self, index: u32) -> AccountId {
        self.get_account(index, 0)
    }

    pub fn create_book_maker(&self, index: u32) -> Trader {
        self.0.create_trader(self.get_account(index, 1))
    }

    /// One atom, to the next account.
    pub fn sign_transfer(&self, account: AccountId, nonce: u64) -> Transaction {
        let signer =
            NativeCrypto.create_ed25519_signer(&derive_test_seed(self.0.account_seed, account));
        let recipient = AccountId(account.0 + 1);
        let operation =
            OwnerOperation::Transfer { recipient, asset: QUOTE_ASSET, amount: Amount(1) };
        sign_owner_command(
            &*signer,
            self.0.client.get_chain_id(),
            OwnerCommand::new(account, nonce, operation),
        )
    }
}

/// Rests one lot at each of `prices` in the probe market, one request at a time.
pub async fn place_bids(
    harness: &Harness,
    trader: &Trader,
    prices: impl Iterator<Item = u64>,
) -> Result<()> {
    let create_bid = |price_ticks| {
        let client_order_id = bexley_types::ClientOrderId(price_ticks);
        Action::Place(NewOrder {
            client_order_id,
            price_ticks,
            ..harness.create_probe_order(Side::Buy, 1)
        })
    };
    let matchers = harness.list_nodes(bexley_node::NodeRole::Matcher);
    let matcher = matchers[rand::random_range(..matchers.len())];
    for actions in prices.map(create_bid).collect::<Vec<_>>().chunks(MAX_ACTIONS_PER_REQUEST) {
        let ack = harness.send_request(matcher, &trader.sign_actions(actions.to_vec())).await??;
        ack.results.into_iter().try_for_each(|result| result.map(drop))?;
    }
    Ok(())
}
