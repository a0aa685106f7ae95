//! Object names. A name says what an object holds, and commits to its bytes.

use std::{fmt, ops::Range};

use bexley_types::{BlockHeight, Digest, Tier};

const TAG_BYTES: usize = 16;
pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoints";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Content {
    /// The keys are heights.
    Blocks(Tier),
    /// A part of a settlement snapshot. The keys are chunk indexes.
    Checkpoint { height: BlockHeight, chunk_count: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ObjectName {
    pub content: Content,
    pub first_key: u64,
    pub end_key: u64,
    /// The length and the BLAKE3 digest of the index, with which the object starts.
    pub index_bytes: u32,
    pub index_digest: Digest,
    pub tag: [u8; TAG_BYTES],
}

/// Authenticates the names that one archive has written on one chain.
#[derive(Clone, Copy)]
pub(crate) struct NameKey(pub [u8; 32]);

pub(crate) fn get_block_directory(tier: Tier) -> &'static str {
    match tier {
        Tier::Settlement => "settlement",
        Tier::OrderLog => "order_log",
    }
}

impl ObjectName {
    pub fn get_keys(&self) -> Range<u64> {
        self.first_key..self.end_key
    }

    /// Accepts only the text that `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        let (directory, file) = text.split_once('/')?;
        let mut fields = file.strip_suffix(".v1")?.split('-');
        let tiers = [Tier::Settlement, Tier::OrderLog];
        let content = match tiers.into_iter().find(|it| get_block_directory(*it) == directory) {
            Some(tier) => Content::Blocks(tier),
            None => Content::Checkpoint {
                height: fields.next()?.parse().ok()?,
                chunk_count: fields.next()?.parse().ok()?,
            },
        };
        let name = Self {
            content,
            first_key: fields.next()?.parse().ok()?,
            end_key: fields.next()?.parse().ok()?,
            index_bytes: fields.next()?.parse().ok()?,
            index_digest: fields.next()?.parse().ok()?,
            tag: hex::FromHex::from_hex(fields.next()?).ok()?,
        };
        (name.first_key < name.end_key && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { content, first_key, end_key, index_bytes, index_digest, tag } = self;
        match content {
            Content::Blocks(tier) => write!(formatter, "{}/", get_block_directory(*tier))?,
            Content::Checkpoint { height, chunk_count } => {
                write!(formatter, "{CHECKPOINT_DIRECTORY}/{:020}-{chunk_count}-", height.0)?;
            }
        }
        let tag = hex::encode(tag);
        write!(formatter, "{first_key:020}-{end_key:020}-{index_bytes}-{index_digest}-{tag}.v1")
    }
}

impl NameKey {
    pub fn add_tag(&self, name: ObjectName) -> ObjectName {
        let text = ObjectName { tag: [0; TAG_BYTES], ..name }.to_string();
        let hash = blake3::keyed_hash(&self.0, text.as_bytes());
        ObjectName { tag: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"), ..name }
    }

    pub fn has_valid_tag(&self, name: &ObjectName) -> bool {
        self.add_tag(*name) == *name
    }
}
