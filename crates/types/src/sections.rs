//! The sectioned snapshot format, which both chains use from rules version 4 on.
//!
//! A chunk is `magic: [u8; 8] || tag: u16 || version: u16 || body`. The chunks of one section are
//! consecutive, tags ascend, and an empty section has no chunk, so a new section changes no root
//! while it is empty. The last chunk is the manifest, which lists each section's chunk count.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{decode_value, encode_value};

/// A chunk of items ends with the first item that reaches this length.
const CHUNK_TARGET_BYTES: usize = 256 << 10;
const MANIFEST: SectionId = SectionId::new(u16::MAX, 1);

pub type Magic = [u8; 8];
/// The bodies of one section's chunks. None is empty.
pub type Bodies = Box<dyn Iterator<Item = Vec<u8>> + Send>;
type Manifest = Vec<(SectionId, u32)>;

/// A released `tag` keeps its meaning. A change of its encoding gets a new `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SectionId {
    pub tag: u16,
    pub version: u16,
}

impl SectionId {
    pub const fn new(tag: u16, version: u16) -> Self {
        Self { tag, version }
    }

    pub fn create_unknown_error(self) -> io::Error {
        io::Error::other(format!(
            "this build lacks version {} of section {}",
            self.version, self.tag
        ))
    }
}

/// Fills chunks with whole items, so each decodes by itself. `append_item` returns `false` when it
/// has no more items.
pub fn fill_bodies(mut append_item: impl FnMut(&mut Vec<u8>) -> bool + Send + 'static) -> Bodies {
    let mut capacity = 0;
    Box::new(std::iter::from_fn(move || {
        let mut body = Vec::with_capacity(std::mem::take(&mut capacity));
        while body.len() < CHUNK_TARGET_BYTES && append_item(&mut body) {}
        // Only a full chunk has a successor.
        capacity = if body.len() < CHUNK_TARGET_BYTES { 0 } else { CHUNK_TARGET_BYTES + 4_096 };
        (!body.is_empty()).then_some(body)
    }))
}

/// Encodes each item when its chunk is requested.
pub fn encode_items(
    items: impl IntoIterator<Item: BorshSerialize, IntoIter: Send + 'static>,
) -> Bodies {
    let mut items = items.into_iter().fuse();
    fill_bodies(move |body| {
        items.next().map(|item| item.serialize(body).expect("a Vec is unbounded")).is_some()
    })
}

/// Splits the encoding of one value, which can exceed the size limit of a chunk.
pub fn split_value(value: &impl BorshSerialize) -> Bodies {
    let bodies = Vec::from_iter(encode_value(value).chunks(CHUNK_TARGET_BYTES).map(<[u8]>::to_vec));
    Box::new(bodies.into_iter())
}

pub fn decode_items<'a, T>(
    mut body: &'a [u8],
    decode_item: impl Fn(&mut &'a [u8]) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    std::iter::from_fn(|| (!body.is_empty()).then(|| decode_item(&mut body))).collect()
}

/// Returns the chunks of `sections`, whose tags ascend, and then the manifest.
pub fn encode_sections(
    magic: Magic,
    sections: Vec<(SectionId, Bodies)>,
) -> impl Iterator<Item = Vec<u8>> + Send {
    assert!(sections.is_sorted_by(|left, right| left.0.tag < right.0.tag), "tags must ascend");
    let mut bodies = sections.into_iter().flat_map(|(id, bodies)| bodies.map(move |it| (id, it)));
    let mut manifest = Some(Manifest::new());
    std::iter::from_fn(move || {
        let (id, mut chunk) = match bodies.next() {
            Some((id, body)) => {
                count_chunk(manifest.as_mut()?, id);
                (id, body)
            }
            None => (MANIFEST, encode_value(&manifest.take()?)),
        };
        chunk.splice(..0, encode_value(&(magic, id)));
        Some(chunk)
    })
}

fn count_chunk(manifest: &mut Manifest, id: SectionId) {
    match manifest.last_mut() {
        Some((last, chunk_count)) if *last == id => *chunk_count += 1,
        _ => manifest.push((id, 1)),
    }
}

/// Checks the order of a snapshot's chunks, and compares them with its manifest.
pub struct SectionReader {
    magic: Magic,
    manifest: Manifest,
    is_complete: bool,
}

impl SectionReader {
    pub fn new(magic: Magic) -> Self {
        Self { magic, manifest: Manifest::new(), is_complete: false }
    }

    /// Returns whether it has read the manifest.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the section and the body of the next chunk, or `None` for the manifest.
    pub fn read_chunk<'a>(&mut self, chunk: &'a [u8]) -> io::Result<Option<(SectionId, &'a [u8])>> {
        let mut body =
            (chunk.strip_prefix(&self.magic).filter(|_| !self.is_complete)).ok_or_else(|| {
                io::Error::other("the chunk has another magic, or follows the manifest")
            })?;
        let id = SectionId::deserialize(&mut body)?;
        if id == MANIFEST {
            if decode_value::<Manifest>(body).map_err(io::Error::other)? != self.manifest {
                return Err(io::Error::other("the manifest differs from the chunks before it"));
            }
            self.is_complete = true;
            return Ok(None);
        }
        let is_late =
            self.manifest.last().is_some_and(|(last, _)| *last != id && last.tag >= id.tag);
        if is_late || body.is_empty() {
            return Err(io::Error::other(format!("section {} is out of order or empty", id.tag)));
        }
        count_chunk(&mut self.manifest, id);
        Ok(Some((id, body)))
    }
}
