//! Sub-accounts. A *family* is an account and the sub-accounts that it has opened. It has one owner
//! key, fee tier and allowance, and its members never trade with each other.

use crate::{AccountId, ErrorCode, wire_types};

pub const MAX_SUBACCOUNTS_PER_ACCOUNT: usize = 64;
pub const MAX_SUBACCOUNT_NAME_BYTES: usize = 32;

wire_types! {
    pub struct Subaccount {
        pub account: AccountId,
        /// Unique in its family.
        pub name: String,
    }
}

pub fn check_subaccount_name(name: &str) -> Result<(), ErrorCode> {
    let is_valid = (1..=MAX_SUBACCOUNT_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
    is_valid.then_some(()).ok_or(ErrorCode::InvalidSubaccountName)
}
