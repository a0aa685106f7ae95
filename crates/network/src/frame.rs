//! Length-prefixed frames.
//!
//! An oversized frame is refused from its prefix. A frame's buffer grows with the bytes that have
//! arrived, not with the announced length, and no buffer remains between frames.

use bytes::Bytes;

use crate::NetworkError;

pub(crate) const PREFIX_BYTES: usize = 4;
const MAX_INITIAL_CAPACITY_BYTES: usize = 64 << 10;

pub(crate) fn encode_prefix(frame: &[u8]) -> [u8; PREFIX_BYTES] {
    u32::try_from(frame.len()).expect("a frame is shorter than 4 GiB").to_le_bytes()
}

pub(crate) fn append_frame(output: &mut Vec<u8>, frame: &[u8]) {
    output.extend_from_slice(&encode_prefix(frame));
    output.extend_from_slice(frame);
}

#[derive(Default)]
pub(crate) struct FrameDecoder {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    body: Vec<u8>,
}

impl FrameDecoder {
    /// Consumes `input` up to the end of one frame.
    pub fn decode_frame(
        &mut self,
        input: &mut &[u8],
        limit_bytes: usize,
    ) -> Result<Option<Bytes>, NetworkError> {
        let prefix_part = take_bytes(input, PREFIX_BYTES - self.prefix_length);
        self.prefix[self.prefix_length..][..prefix_part.len()].copy_from_slice(prefix_part);
        self.prefix_length += prefix_part.len();
        if self.prefix_length < PREFIX_BYTES {
            return Ok(None);
        }
        let frame_bytes = u32::from_le_bytes(self.prefix) as usize;
        if frame_bytes > limit_bytes {
            return Err(NetworkError::FrameTooLarge { frame_bytes, limit_bytes });
        }
        let body_part = take_bytes(input, frame_bytes - self.body.len());
        let required_bytes = self.body.len() + body_part.len();
        if required_bytes > self.body.capacity() {
            let capacity = (2 * required_bytes).max(MAX_INITIAL_CAPACITY_BYTES).min(frame_bytes);
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(body_part);
        Ok((required_bytes == frame_bytes).then(|| std::mem::take(self).body.into()))
    }

    pub fn has_partial_frame(&self) -> bool {
        self.prefix_length > 0
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.body.capacity()
    }
}

fn take_bytes<'a>(input: &mut &'a [u8], max_count: usize) -> &'a [u8] {
    let (taken, rest) = input.split_at(max_count.min(input.len()));
    *input = rest;
    taken
}
