//! BLAKE3 of many short messages, one per SIMD lane.
//!
//! The library vectorizes only within a long message, and a Merkle tree of receipts has none. Each
//! digest equals that of [`hash_bytes`].

use crate::{Digest, HashDomain, hash_bytes};

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
/// A pass over all lanes costs about as much as this many messages hashed singly.
const MIN_MESSAGE_COUNT: usize = 3;
/// Longer messages are few, so they would leave most lanes idle. BLAKE3's own limit is 16.
const MAX_BLOCK_COUNT: usize = 8;

const IV: [u32; 8] = [
    0x6A09_E667,
    0xBB67_AE85,
    0x3C6E_F372,
    0xA54F_F53A,
    0x510E_527F,
    0x9B05_688C,
    0x1F83_D9AB,
    0x5BE0_CD19,
];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END_AND_ROOT: u32 = 2 | 8;

/// The inputs of one compression per lane. It overwrites `chaining_values`.
#[derive(Default)]
struct Lanes {
    chaining_values: [[u32; LANE_COUNT]; 8],
    words: [[u32; LANE_COUNT]; 16],
    byte_counts: [u32; LANE_COUNT],
    flags: [u32; LANE_COUNT],
}

pub(crate) fn hash_messages(domain: HashDomain, messages: &[&[u8]]) -> Vec<Digest> {
    let compress_lanes = select_compression().filter(|_| messages.len() >= MIN_MESSAGE_COUNT);
    let Some(compress_lanes) = compress_lanes else {
        return messages.iter().map(|message| hash_bytes(domain, message)).collect();
    };
    let is_short = |message: &[u8]| count_blocks(message) <= MAX_BLOCK_COUNT;
    // A short message's element is its chaining value until its last block.
    let mut digests: Vec<_> = (messages.iter())
        .map(
            |message| {
                if is_short(message) { encode_words(IV) } else { hash_bytes(domain, message) }
            },
        )
        .collect();
    let mut pending: Vec<_> =
        (0..messages.len()).filter(|index| is_short(messages[*index])).collect();
    let mut lanes = Lanes::default();
    for block_index in 0..MAX_BLOCK_COUNT {
        for group in pending.chunks(LANE_COUNT) {
            for (lane, index) in (0..LANE_COUNT).zip(group) {
                lanes.load_block(lane, &digests[*index], (domain, messages[*index]), block_index);
            }
            compress_lanes(&mut lanes);
            for (lane, index) in (0..LANE_COUNT).zip(group) {
                digests[*index] =
                    encode_words(std::array::from_fn(|word| lanes.chaining_values[word][lane]));
            }
        }
        pending.retain(|index| count_blocks(messages[*index]) > block_index + 1);
    }
    digests
}

/// Counts the domain byte too.
fn count_blocks(message: &[u8]) -> usize {
    message.len() / BLOCK_BYTES + 1
}

fn encode_words(words: [u32; 8]) -> Digest {
    Digest(words.map(u32::to_le_bytes).as_flattened().try_into().expect("8 words are 32 bytes"))
}

impl Lanes {
    #[inline]
    fn load_block(
        &mut self,
        lane: usize,
        chaining_value: &Digest,
        (domain, message): (HashDomain, &[u8]),
        block_index: usize,
    ) {
        let mut block = [0; BLOCK_BYTES];
        let (start, rest) = match block_index {
            0 => (1, message),
            _ => (0, &message[block_index * BLOCK_BYTES - 1..]),
        };
        block[..start].fill(domain as u8);
        let end = BLOCK_BYTES.min(start + rest.len());
        block[start..end].copy_from_slice(&rest[..end - start]);
        let rows = self.words.iter_mut().zip(block.as_chunks().0);
        rows.for_each(|(row, bytes)| row[lane] = u32::from_le_bytes(*bytes));
        let rows = self.chaining_values.iter_mut().zip(chaining_value.0.as_chunks().0);
        rows.for_each(|(row, bytes)| row[lane] = u32::from_le_bytes(*bytes));
        self.byte_counts[lane] = end as u32;
        self.flags[lane] = u32::from(block_index == 0) * CHUNK_START
            + u32::from(block_index + 1 == count_blocks(message)) * CHUNK_END_AND_ROOT;
    }

    /// The compiler vectorizes the loop over lanes, whose body has no branch.
    #[inline(always)]
    fn compress_blocks(&mut self) {
        for lane in 0..LANE_COUNT {
            let mut words: [u32; 16] = std::array::from_fn(|word| self.words[word][lane]);
            let mut state = std::array::from_fn(|word| match word {
                0..8 => self.chaining_values[word][lane],
                8..12 => IV[word - 8],
                14 => self.byte_counts[lane],
                15 => self.flags[lane],
                _ => 0,
            });
            // A loop over the seven rounds would be vectorized instead of the one over lanes.
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            run_round(&mut state, &mut words);
            for word in 0..8 {
                self.chaining_values[word][lane] = state[word] ^ state[word + 8];
            }
        }
    }
}

#[inline(always)]
fn run_round(state: &mut [u32; 16], words: &mut [u32; 16]) {
    mix_words(state, [0, 4, 8, 12], [words[0], words[1]]);
    mix_words(state, [1, 5, 9, 13], [words[2], words[3]]);
    mix_words(state, [2, 6, 10, 14], [words[4], words[5]]);
    mix_words(state, [3, 7, 11, 15], [words[6], words[7]]);
    mix_words(state, [0, 5, 10, 15], [words[8], words[9]]);
    mix_words(state, [1, 6, 11, 12], [words[10], words[11]]);
    mix_words(state, [2, 7, 8, 13], [words[12], words[13]]);
    mix_words(state, [3, 4, 9, 14], [words[14], words[15]]);
    let previous = *words;
    for word in 0..16 {
        words[word] = previous[MESSAGE_PERMUTATION[word]];
    }
}

/// BLAKE3's function G.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], [first, second]: [u32; 2]) {
    for (word, d_rotation, b_rotation) in [(first, 16, 12), (second, 8, 7)] {
        state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
        state[d] = (state[d] ^ state[a]).rotate_right(d_rotation);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(b_rotation);
    }
}

/// Returns `None` if the CPU has no wide vectors.
#[allow(unsafe_code)]
fn select_compression() -> Option<fn(&mut Lanes)> {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn compress_with_avx512(lanes: &mut Lanes) {
            lanes.compress_blocks();
        }

        #[target_feature(enable = "avx2")]
        fn compress_with_avx2(lanes: &mut Lanes) {
            lanes.compress_blocks();
        }

        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has the feature.
            return Some(|lanes| unsafe { compress_with_avx512(lanes) });
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the feature.
            return Some(|lanes| unsafe { compress_with_avx2(lanes) });
        }
    }
    None
}
