//! The operations on a whole family. Each makes its fallible checks before its first write.

use bexley_types::{AccountId, Ed25519PublicKey, ErrorCode};

use super::transactions::Executor;
use crate::{account_record::TradingKeys, error::Failure};

impl Executor<'_> {
    /// Returns the sub-account with `name`, which may be older.
    pub(super) fn create_subaccount(
        &mut self,
        parent: AccountId,
        name: &str,
    ) -> Result<AccountId, Failure> {
        let subaccounts = &self.globals.subaccounts;
        subaccounts.require_parent(parent)?;
        if let Some((account, _)) = subaccounts.iter_children(parent).find(|it| it.1 == name) {
            return Ok(account);
        }
        subaccounts.check_capacity(parent)?;
        let keys = self.writes.get_accounts().get_keys();
        let owner_key = keys.get_owner_key(parent).expect("the sender was checked");
        let account = self.open_account(&owner_key)?;
        self.globals.subaccounts.add_child(parent, account, name);
        // It cannot fail, because the account has no funds.
        self.enable_automatic_lock(account)?;
        Ok(account)
    }

    /// Replaces the key of `parent` and of its sub-accounts, and revokes all their trading keys.
    pub(super) fn replace_owner_key(
        &mut self,
        parent: AccountId,
        owner_key: Ed25519PublicKey,
    ) -> Result<(), Failure> {
        self.globals.subaccounts.require_parent(parent)?;
        self.check_public_key("owner_key", &owner_key)?;
        if self.writes.get_accounts().find_account(&owner_key).is_some() {
            return Err(ErrorCode::OwnerKeyInUse.into());
        }
        let children = self.globals.subaccounts.iter_children(parent).map(|(account, _)| account);
        for account in Vec::from_iter(std::iter::once(parent).chain(children)) {
            let keys = self.writes.get_accounts().get_keys();
            let trading_keys = keys.get_trading_keys(account).as_slice().iter();
            for public_key in
                trading_keys.map(|key| key.public_key).chain(keys.get_owner_key(account))
            {
                self.globals.safeguards.end_suspension(account, public_key);
                self.globals.safeguards.remove_schedule(account, public_key);
            }
            self.update_credentials(account, |credentials| {
                (credentials.owner_key, credentials.trading_keys) =
                    (owner_key, TradingKeys::default());
            });
        }
        Ok(())
    }
}
