//! Postcard's varints without Serde, for the records and receipts that each action writes.

/// Lengths vary at random, so a value of up to 8 bytes is encoded without a branch on them.
#[inline(always)]
pub fn append_varint(output: &mut Vec<u8>, value: u64) {
    if value >> 56 != 0 {
        return append_long_varint(output, value);
    }
    let byte_count = count_varint_bytes(value);
    let continuation_bits = 0x0080_8080_8080_8080 >> (8 * 8_usize.wrapping_sub(byte_count));
    let length = output.len();
    output.extend_from_slice(&(spread_septets(value) | continuation_bits).to_le_bytes());
    output.truncate(length.wrapping_add(byte_count));
}

#[inline(never)]
fn append_long_varint(output: &mut Vec<u8>, value: u64) {
    output.extend_from_slice(&(spread_septets(value) | 0x8080_8080_8080_8080).to_le_bytes());
    append_varint(output, value >> 56);
}

#[inline(always)]
pub fn count_varint_bytes(value: u64) -> usize {
    // It equals `ilog2 / 7 + 1`.
    (((value | 1).ilog2() * 9 + 73) / 64) as usize
}

/// Moves each 7 of the low 56 bits to a byte of their own.
#[inline(always)]
fn spread_septets(word: u64) -> u64 {
    let word = word & 0x0fff_ffff | (word & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1
}

/// Decodes one Postcard value from the start of `input`.
#[inline]
pub fn take_value<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

pub fn append_value(output: &mut Vec<u8>, value: &impl serde::Serialize) {
    *output = postcard::to_extend(value, std::mem::take(output)).expect("a Vec is unbounded");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_equal_those_of_postcard() {
        for bit in (0..64).map(|shift| 1_u64 << shift) {
            for value in [bit - 1, bit, bit | (bit - 1), bit | (0xa5c3_96f1_7e4d_2b89 & (bit - 1))]
            {
                let (mut actual, mut expected) = (vec![7], vec![7]);
                append_varint(&mut actual, value);
                append_value(&mut expected, &value);
                assert_eq!((count_varint_bytes(value) + 1, actual), (expected.len(), expected));
            }
        }
    }
}
