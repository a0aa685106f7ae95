//! The families. See `journal/subaccounts.md`.
//!
//! A sub-account is an ordinary account that stores its parent's owner key. It is younger than its
//! parent, has no sub-accounts, and never leaves its family.

use std::io;

use bexley_types::{
    AccountId, ErrorCode, MAX_SUBACCOUNTS_PER_ACCOUNT, Subaccount, sections::Bodies,
};

use crate::{
    key_table::KeyTable, paged_vector::PagedVector, quota::has_shared_capacity, snapshot::Section,
    tracked_map::TrackedMap,
};

/// No account has this ID.
const NO_PARENT: AccountId = AccountId(u32::MAX);

/// Finds an account's parent in constant time. A clone costs one reference count.
#[derive(Clone, Default)]
pub struct Families {
    /// It ends after the last sub-account, and its pages without any are shared.
    parents: PagedVector<AccountId, 1_022>,
}

impl Families {
    /// It accepts any ID, as the other methods do.
    #[inline]
    pub fn get_parent(&self, account: AccountId) -> Option<AccountId> {
        self.parents.get(account.0 as usize).copied().filter(|parent| *parent != NO_PARENT)
    }

    /// Returns the parent of a sub-account, and any other account itself.
    #[inline]
    pub fn get_root(&self, account: AccountId) -> AccountId {
        self.get_parent(account).unwrap_or(account)
    }

    /// An account is in its own family.
    #[inline]
    pub fn is_same_family(&self, left: AccountId, right: AccountId) -> bool {
        self.get_root(left) == self.get_root(right)
    }

    fn set_parent(&mut self, account: AccountId, parent: AccountId) {
        self.parents.grow_to_length(account.0 as usize + 1, NO_PARENT);
        self.parents[account.0 as usize] = parent;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Subaccounts {
    /// By parent and sub-account.
    names: TrackedMap<(AccountId, AccountId), String>,
    /// Derived from `names`.
    families: Families,
}

impl Subaccounts {
    #[inline]
    pub fn get_families(&self) -> &Families {
        &self.families
    }

    pub fn get_count(&self) -> usize {
        self.names.get_entries().len()
    }

    /// Yields the sub-accounts of `parent` with their names, ascending.
    pub fn iter_children(&self, parent: AccountId) -> impl Iterator<Item = (AccountId, &str)> {
        let entries = self.names.get_entries().range((parent, parent)..=(parent, NO_PARENT));
        entries.map(|((_, account), name)| (*account, name.as_str()))
    }

    /// Returns the sub-accounts of the family of `account`.
    pub fn list_family(&self, account: AccountId) -> Vec<Subaccount> {
        let children = self.iter_children(self.families.get_root(account));
        children.map(|(account, name)| Subaccount { account, name: name.to_owned() }).collect()
    }

    pub fn require_parent(&self, account: AccountId) -> Result<(), ErrorCode> {
        self.families.get_parent(account).map_or(Ok(()), |_| Err(ErrorCode::ParentAccountRequired))
    }

    pub fn check_capacity(&self, parent: AccountId) -> Result<(), ErrorCode> {
        let own_count = self.iter_children(parent).count();
        let has_capacity = own_count < MAX_SUBACCOUNTS_PER_ACCOUNT
            && has_shared_capacity(own_count as u64, self.get_count() as u64);
        has_capacity.then_some(()).ok_or(ErrorCode::SubaccountLimitReached)
    }

    pub fn add_child(&mut self, parent: AccountId, account: AccountId, name: &str) {
        self.names.set((parent, account), Some(name.to_owned()));
        self.families.set_parent(account, parent);
    }

    pub fn flush_writes(&mut self, bytes: &mut Vec<u8>) {
        self.names.flush_writes(bytes);
    }

    /// Follows `restore_bodies`. `duplicates` are the accounts that have the owner key of an earlier
    /// one, ascending, and must be exactly the sub-accounts.
    pub fn complete_restore(
        &mut self,
        keys: &KeyTable,
        duplicates: &[AccountId],
    ) -> Result<(), String> {
        let is_duplicate = |account| duplicates.binary_search(&account).is_ok();
        for &(parent, account) in self.names.get_entries().keys() {
            if !is_duplicate(account)
                || is_duplicate(parent)
                || keys.get_owner_key(account) != keys.get_owner_key(parent)
            {
                return Err(format!("account {account} cannot be a sub-account of {parent}"));
            }
            self.families.set_parent(account, parent);
        }
        match duplicates.iter().find(|account| self.families.get_parent(**account).is_none()) {
            Some(account) => {
                Err(format!("account {account} has the owner_key of an earlier account"))
            }
            None => Ok(()),
        }
    }
}

impl Section for Subaccounts {
    fn encode_bodies(&self) -> Bodies {
        self.names.encode_bodies()
    }

    fn restore_bodies(&mut self, bodies: &[Vec<u8>]) -> io::Result<()> {
        self.names.restore_bodies(bodies)
    }
}
