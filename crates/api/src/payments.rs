//! Idempotency keys, and the settings that rules version 4 added to an account.

use crate::Uint64;

super::json_types! {
    /// What the ledger holds under an idempotency key after the block `height`.
    pub struct PaymentLookup {
        pub height: Uint64,
        /// The time of that block.
        pub time_us: Uint64,
        /// Null shows that no command with this key and a `retain_until` of at least `time_us` has
        /// executed. For a command with an earlier `retain_until`, the outcome is unknown.
        pub payment: Option<Payment>,
        /// Those of `later_keys` whose record is a success, in block `height` or a later one.
        pub succeeded_keys: Vec<String>,
    }

    /// The first execution of an idempotency key.
    pub struct Payment {
        /// Of the transaction. `/v1/transactions/{digest}` has its effect and its proof.
        pub digest: String,
        pub height: Uint64,
        /// Hexadecimal. Repetitions of one payment have an equal one.
        pub intent_digest: String,
        /// Null if it succeeded.
        pub failure_reason: Option<String>,
    }

    pub struct AccountSettings {
        pub height: Uint64,
        /// After a forced closure, the account starts with a scheduled cancel-all this far ahead.
        pub cancel_after_closure_us: Option<Uint64>,
        /// Whether incoming payments arrive locked, and the lock's deadline renews by itself.
        pub has_automatic_lock: bool,
        /// Set for a sub-account.
        pub parent: Option<u32>,
        /// Those of the account's family, ascending. A sub-account finds its own name here.
        pub subaccounts: Vec<Subaccount>,
    }

    pub struct Subaccount {
        pub account: u32,
        pub name: String,
    }
}
