//! Integer identifiers and counters.

macro_rules! integer_types {
    ($($(#[$documentation:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize,
        )]
        pub struct $name(pub $integer);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}
pub(crate) use integer_types;

integer_types! {
    /// Assigned by the ledger in order of opening, from 0.
    AccountId(u32);
    /// Assigned in order of listing, from 0.
    AssetId(u16);
    /// Assigned in order of listing, from 0.
    MarketId(u16);
    /// Chosen by the trader. With the account, it identifies an order.
    ClientOrderId(u64);
    /// The term of one committee. Each tier counts its own, from 0.
    Epoch(u64);
    /// Counts forced epoch closures, each of which restarts the books and the fill sequences.
    BookGeneration(u32);
    /// A block's index in its chain. The genesis block has height 0.
    BlockHeight(u64);
    /// A consensus round. Each epoch starts at view 1.
    View(u64);
    /// A node's index in its committee.
    MemberIndex(u16);
}

impl MarketId {
    /// The reserved market whose receipts are certified unlocks.
    pub const UNLOCK: Self = Self(u16::MAX);
}

impl BlockHeight {
    /// Returns the height of the implicit block that starts this height's generation. No node
    /// stores that block. On the settlement chain it is the genesis block.
    pub const fn round_down_to_anchor(self) -> Self {
        BookGeneration::from_log_height(self).get_anchor_height()
    }
}

impl BookGeneration {
    /// The order log restarts at this height in each generation, so heights never repeat.
    pub const fn get_anchor_height(self) -> BlockHeight {
        BlockHeight((self.0 as u64) << 40)
    }

    pub const fn from_log_height(height: BlockHeight) -> Self {
        Self((height.0 >> 40) as u32)
    }
}
