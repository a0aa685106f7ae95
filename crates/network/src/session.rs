//! Frames over TLS, without I/O. Peer links and client connections share it.

use std::io::{self, BufRead, Write};

use bexley_types::NodeKey;
use bytes::Bytes;

use crate::{NetworkError, frame::FrameDecoder, hello::MAX_HELLO_BYTES, tls::parse_node_key};

/// The most ciphertext before the first frame is complete. A handshake takes under 1 KiB.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

pub(crate) struct Session {
    tls: rustls::Connection,
    decoder: FrameDecoder,
    /// `None` once the hello has arrived.
    handshake_bytes: Option<usize>,
    is_closed_by_remote: bool,
}

impl Session {
    pub fn new(mut tls: rustls::Connection) -> Self {
        // Callers encrypt a bounded amount, and only after the previous ciphertext has left.
        tls.set_buffer_limit(None);
        let decoder = FrameDecoder::default();
        Self { tls, decoder, handshake_bytes: Some(0), is_closed_by_remote: false }
    }

    /// Returns the next frame, or `None` once all of `ciphertext` is consumed. `limit_bytes`
    /// applies to the frames after the hello.
    pub fn decrypt_frame(
        &mut self,
        ciphertext: &mut &[u8],
        limit_bytes: usize,
    ) -> Result<Option<Bytes>, NetworkError> {
        let limit_bytes = self.handshake_bytes.map_or(limit_bytes, |_| MAX_HELLO_BYTES);
        loop {
            if let Some(frame) = self.decode_plaintext(limit_bytes)? {
                self.handshake_bytes = None;
                return Ok(Some(frame));
            }
            if ciphertext.is_empty() || self.is_closed_by_remote {
                return Ok(None);
            }
            if self.handshake_bytes.is_some_and(|total| total > MAX_HANDSHAKE_BYTES) {
                return Err(NetworkError::HandshakeTooLarge { limit_bytes: MAX_HANDSHAKE_BYTES });
            }
            let byte_count = self.tls.read_tls(ciphertext)?;
            self.handshake_bytes = self.handshake_bytes.map(|total| total + byte_count);
            self.is_closed_by_remote = self.tls.process_new_packets()?.peer_has_closed();
        }
    }

    fn decode_plaintext(&mut self, limit_bytes: usize) -> Result<Option<Bytes>, NetworkError> {
        let mut reader = self.tls.reader();
        // The only error is `WouldBlock`, because rustls never sees the end of the TCP stream.
        while let Ok(mut plaintext @ [_, ..]) = reader.fill_buf() {
            let available_bytes = plaintext.len();
            let frame = self.decoder.decode_frame(&mut plaintext, limit_bytes)?;
            let consumed_bytes = available_bytes - plaintext.len();
            reader.consume(consumed_bytes);
            if frame.is_some() {
                return Ok(frame);
            }
        }
        Ok(None)
    }

    /// `plaintext` waits for the end of the TLS handshake.
    pub fn encrypt_bytes(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(plaintext)
    }

    /// Writes all pending ciphertext, or up to the first error.
    pub fn write_ciphertext(&mut self, output: &mut dyn Write) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(output)?;
        }
        Ok(())
    }

    pub fn queue_close_notify(&mut self) {
        self.tls.send_close_notify();
    }

    pub fn get_remote_key(&self) -> Result<NodeKey, NetworkError> {
        let public_key_info = self.tls.peer_certificates().and_then(<[_]>::first);
        Ok(parse_node_key(public_key_info.ok_or(rustls::Error::NoCertificatesPresented)?)?)
    }

    pub fn get_decoder(&self) -> &FrameDecoder {
        &self.decoder
    }

    pub fn is_tls_complete(&self) -> bool {
        !self.tls.is_handshaking()
    }

    /// Whether the remote side has sent `close_notify`.
    pub fn is_closed_by_remote(&self) -> bool {
        self.is_closed_by_remote
    }
}
