//! The frozen snapshot format of rules versions 1 to 3, whose roots are consensus data.
//!
//! A chunk is a body followed by one kind byte. The ledger's chunks come first, then the sections
//! in ascending order, and then one empty chunk, so that a truncated snapshot does not restore.

use std::io;

use bexley_types::sections::Bodies;
use borsh::BorshDeserialize;

use super::snapshot::{Part, Section, Summary};

const LEDGER_KIND: u8 = 0;
const END_KIND: u8 = 7;
/// `Section::ReferencePrices` has no kind: its one body continues that of `Section::Summary`.
const KINDS: [(Section, u8); 10] = [
    (Section::Summary, 1),
    (Section::Timers, 2),
    (Section::Orders, 3),
    (Section::UnresolvedBatches, 4),
    (Section::LegacyResults, 5),
    (Section::LegacyClosedOrders, 6),
    (Section::DeferredCancels, 8),
    (Section::EarlierStatuses, 9),
    (Section::HaltCancels, 10),
    (Section::LedgerAge, 11),
];

fn finish_chunk(kind: u8, mut body: Vec<u8>) -> Vec<u8> {
    body.push(kind);
    body
}

/// `sections` start with the summary and the reference prices. Those of newer rules are empty.
pub fn encode_chunks(
    ledger_chunks: impl Iterator<Item = Vec<u8>> + Send,
    mut sections: Vec<(Section, Bodies)>,
) -> impl Iterator<Item = Vec<u8>> + Send {
    let summary = sections.drain(..2).flat_map(|(_, bodies)| bodies).flatten().collect();
    sections.insert(0, (Section::Summary, Box::new(std::iter::once(summary))));
    let section_chunks = sections.into_iter().flat_map(|(section, bodies)| {
        let kind = KINDS.iter().find_map(|(known, kind)| (*known == section).then_some(*kind));
        bodies.map(move |body| finish_chunk(kind.expect("these rules lack the section"), body))
    });
    (ledger_chunks.map(|chunk| finish_chunk(LEDGER_KIND, chunk)))
        .chain(section_chunks)
        .chain([finish_chunk(END_KIND, Vec::new())])
}

pub fn decode_chunk(chunk: &[u8]) -> io::Result<Vec<Part<'_>>> {
    let (&kind, body) = chunk.split_last().ok_or_else(|| io::Error::other("the chunk is empty"))?;
    let section = KINDS.iter().find_map(|(section, known)| (*known == kind).then_some(*section));
    Ok(match (kind, section) {
        (LEDGER_KIND, _) => vec![Part::Ledger(body)],
        (END_KIND, _) => vec![Part::End],
        (_, Some(Section::Summary)) => {
            let mut prices = body;
            Summary::deserialize(&mut prices)?;
            let summary = &body[..body.len() - prices.len()];
            vec![
                Part::Section(Section::Summary, summary),
                Part::Section(Section::ReferencePrices, prices),
            ]
        }
        (_, Some(section)) => vec![Part::Section(section, body)],
        (_, None) => return Err(io::Error::other(format!("chunk kind {kind} is unknown"))),
    })
}
