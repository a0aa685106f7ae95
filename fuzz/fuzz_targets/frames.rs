//! The frame and hello decoders. They are private to `bexley-network`, so their source is included.
#![no_main]

#[path = "../../crates/network/src/frame.rs"]
mod frame;
#[expect(dead_code, reason = "only the decoder is used")]
#[path = "../../crates/network/src/hello.rs"]
mod hello;

use bexley_network::NetworkError;
use bexley_types::ChainId;
use bytes::Bytes;
use frame::{FrameDecoder, append_frame};
use hello::{Hello, HelloId};

const LIMIT_BYTES: usize = 32 << 20;

fn create_hello() -> Hello {
    Hello::new(ChainId::ZERO, HelloId::default())
}

/// Returns the frames, and whether the stream ends between two of them.
fn decode_stream(stream: &[u8], read_bytes: usize) -> (Vec<Bytes>, bool) {
    let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
    for mut chunk in stream.chunks(read_bytes) {
        while !chunk.is_empty() {
            let Ok(frame) = decoder.decode_frame(&mut chunk, LIMIT_BYTES) else {
                return (frames, false);
            };
            frames.extend(frame);
            assert!(decoder.get_buffered_bytes() <= (2 * stream.len()).max(64 << 10));
        }
    }
    (frames, !decoder.has_partial_frame())
}

/// The first byte is the length of each read, less 1.
fn run_input(input: &[u8]) {
    let Some((read_bytes, stream)) = input.split_first() else { return };
    let (frames, is_complete) = decode_stream(stream, usize::from(*read_bytes) + 1);
    assert_eq!(decode_stream(stream, usize::MAX), (frames.clone(), is_complete));
    let mut encoded = Vec::new();
    for frame in frames {
        _ = create_hello().check_remote_hello(&frame);
        append_frame(&mut encoded, &frame);
    }
    assert!(stream.starts_with(&encoded) && is_complete == (stream.len() == encoded.len()));
}

bexley_fuzz::define_target!(run_input, || {
    vec![[&[6], &*create_hello().encode_frame(), b"\x02\0\0\0ab\0\0\0\0"].concat()]
});
