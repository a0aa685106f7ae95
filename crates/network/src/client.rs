//! Connections between anonymous clients and a node, on Tokio.
//!
//! The two halves of a connection share a TLS session, and hold its lock for no system call. An
//! idle connection holds no read buffer.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io::ErrorKind,
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, atomic::AtomicUsize},
    task::{Context, Poll, ready},
    time::Duration,
};

use bexley_crypto::SecretSeed;
use bexley_types::{
    ChainId, NodeKey,
    client_protocol::{MAX_CLIENT_FRAME_BYTES, MAX_SERVER_FRAME_BYTES},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream, lookup_host,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::{Instant, timeout, timeout_at},
};

use crate::{
    NetworkError,
    frame::append_frame,
    frame_budget::FrameBudget,
    hello::{HANDSHAKE_TIMEOUT, Hello, HelloId},
    session::Session,
    socket::configure_stream,
    tls::{Identity, Service, TlsAcceptor, start_outbound_session},
};

/// The head start of each address of a host name. Three silent ones fit in the SDK's `silence_timeout`.
const ADDRESS_DELAY: Duration = Duration::from_millis(100);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A writer frees a buffer that has grown beyond this.
const MAX_RETAINED_BUFFER_BYTES: usize = 16 << 10;
const NODE_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than `NODE_SILENCE_TIMEOUT`, because a node may have 100,000 idle clients to probe.
const CLIENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// The time in which a client must complete a frame that it has started.
const CLIENT_FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// A reader frees a queue that has grown beyond this.
const MAX_RETAINED_FRAME_COUNT: usize = 64;
/// One socket read can hold 16,384 frames. The caller may close a flooding connection before it has
/// paid for decoding them all.
const MAX_DECODED_FRAME_COUNT: usize = 576;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

/// Connects to the client port at `address`, and checks that it holds `node_key` and `chain_id`.
pub async fn connect_to_node(
    address: &str,
    node_key: &NodeKey,
    chain_id: &ChainId,
) -> Result<(FrameReader, FrameWriter), NetworkError> {
    let create_error = |cause| NetworkError::Connect { address: address.to_owned(), cause };
    let connect = |socket_address: SocketAddr| async move {
        let stream = TcpStream::connect(socket_address).await.map_err(create_error)?;
        configure_stream(&stream, NODE_SILENCE_TIMEOUT)?;
        let session = start_outbound_session(None, *node_key)?;
        exchange_hellos(split_stream(stream, session, MAX_SERVER_FRAME_BYTES, None), chain_id).await
    };
    limit_handshake_time(async {
        let socket_addresses = lookup_host(address).await.map_err(create_error)?;
        let result = race_attempts(socket_addresses.map(connect)).await;
        result.unwrap_or_else(|| Err(create_error(ErrorKind::AddrNotAvailable.into())))
    })
    .await
}

/// Starts each attempt once the previous one has failed or `ADDRESS_DELAY` has passed, as in RFC 8305.
/// Returns the first success, the last error, or `None` without attempts.
async fn race_attempts<T, E>(
    mut attempts: impl Iterator<Item = impl Future<Output = Result<T, E>>>,
) -> Option<Result<T, E>> {
    let (mut running, mut last_error) = (FuturesUnordered::new(), None);
    loop {
        running.extend(attempts.next());
        match timeout(ADDRESS_DELAY, running.next()).await {
            Ok(Some(Ok(value))) => return Some(Ok(value)),
            Ok(Some(Err(error))) => last_error = Some(Err(error)),
            Ok(None) => return last_error,
            Err(_) => {}
        }
    }
}

/// The node's side of client connections. The caller limits their number.
#[derive(Clone)]
pub struct ClientAcceptor {
    tls: TlsAcceptor,
    chain_id: ChainId,
    /// Of all the connections that this acceptor and its clones accept.
    partial_frame_bytes: Arc<AtomicUsize>,
}

impl ClientAcceptor {
    pub fn new(node_seed: &SecretSeed, chain_id: ChainId) -> Self {
        let tls = TlsAcceptor::new(&Identity::new(node_seed), Service::Client);
        Self { tls, chain_id, partial_frame_bytes: Arc::default() }
    }

    /// Runs the handshake, which has a timeout of 10 seconds.
    pub async fn accept(
        &self,
        stream: TcpStream,
    ) -> Result<(FrameReader, FrameWriter), NetworkError> {
        configure_stream(&stream, CLIENT_SILENCE_TIMEOUT)?;
        let session = self.tls.start_session()?;
        let budget = FrameBudget::new(self.partial_frame_bytes.clone());
        let halves = split_stream(stream, session, MAX_CLIENT_FRAME_BYTES, Some(budget));
        limit_handshake_time(exchange_hellos(halves, &self.chain_id)).await
    }
}

async fn limit_handshake_time<T>(
    handshake: impl Future<Output = Result<T, NetworkError>>,
) -> Result<T, NetworkError> {
    let error = |_| NetworkError::Timeout { operation: "handshake", timeout: HANDSHAKE_TIMEOUT };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(error)?
}

async fn exchange_hellos(
    (mut reader, mut writer): (FrameReader, FrameWriter),
    chain_id: &ChainId,
) -> Result<(FrameReader, FrameWriter), NetworkError> {
    let hello = Hello::new(*chain_id, HelloId::default());
    writer.plaintext = hello.encode_frame();
    writer.flush().await?;
    loop {
        poll_fn(|context| reader.poll_receive(context)).await;
        // After a TLS failure this sends the alert, and the failure is the error to report.
        let flush_result = writer.flush().await;
        if let Some(result) = reader.results.pop_front() {
            (_, reader.wire_version) =
                hello.check_remote_hello(&result?.ok_or(NetworkError::Closed)?)?;
            return flush_result.map(|()| (reader, writer));
        }
        flush_result?;
    }
}

#[derive(Clone)]
struct SharedSession(Arc<Mutex<Session>>);

impl SharedSession {
    fn lock(&self) -> MutexGuard<'_, Session> {
        self.0.lock().expect("no thread panics while it holds the session")
    }
}

fn split_stream(
    stream: TcpStream,
    session: Session,
    limit_bytes: usize,
    budget: Option<FrameBudget>,
) -> (FrameReader, FrameWriter) {
    let (read_half, write_half) = stream.into_split();
    let session = SharedSession(Arc::new(Mutex::new(session)));
    let reader = FrameReader {
        stream: read_half,
        session: session.clone(),
        limit_bytes,
        budget,
        partial_frame_start: None,
        results: VecDeque::new(),
        undecoded_ciphertext: None,
        has_ended: false,
        wire_version: 0,
    };
    let (plaintext, ciphertext) = Default::default();
    (reader, FrameWriter { stream: write_half, session, plaintext, ciphertext })
}

pub struct FrameReader {
    stream: OwnedReadHalf,
    session: SharedSession,
    limit_bytes: usize,
    /// `None` on the client's side.
    budget: Option<FrameBudget>,
    partial_frame_start: Option<Instant>,
    /// What one socket read produced: frames, then possibly an error or the end of the stream.
    results: VecDeque<Result<Option<Bytes>, NetworkError>>,
    /// The rest of that read, if it held `MAX_DECODED_FRAME_COUNT` frames. `session` can hold more.
    undecoded_ciphertext: Option<Vec<u8>>,
    has_ended: bool,
    wire_version: u16,
}

impl FrameReader {
    /// Returns the newest wire version that both sides speak.
    pub fn get_wire_version(&self) -> u16 {
        self.wire_version
    }

    /// Returns `None` if the connection closed between frames. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Result<Option<Bytes>, NetworkError> {
        loop {
            if let Some(result) = self.results.pop_front() {
                return result;
            }
            if self.has_ended {
                return Ok(None);
            }
            if let Some(ciphertext) = self.undecoded_ciphertext.take() {
                let result = self.decrypt_frames(&ciphertext, false);
                self.record_error(result);
                continue;
            }
            self.results.shrink_to(MAX_RETAINED_FRAME_COUNT);
            let frame_timeout = self.budget.as_ref().map(|_| CLIENT_FRAME_TIMEOUT);
            let time_limit = self.partial_frame_start.zip(frame_timeout);
            let receive = poll_fn(|context| self.poll_receive(context));
            match time_limit {
                Some((start, timeout)) => (timeout_at(start + timeout, receive).await)
                    .map_err(|_| NetworkError::Timeout { operation: "frame", timeout })?,
                None => receive.await,
            }
        }
    }

    /// Whether `read_frame` would return without reading the socket.
    pub fn has_buffered_frame(&self) -> bool {
        !self.results.is_empty()
    }

    pub fn count_buffered_frames(&self) -> usize {
        self.results.len()
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<()> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            let result = ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer));
            let result = result.map_err(NetworkError::from);
            let ciphertext = buffer.filled();
            let result =
                result.and_then(|()| self.decrypt_frames(ciphertext, ciphertext.is_empty()));
            self.record_error(result);
            Poll::Ready(())
        })
    }

    fn record_error(&mut self, result: Result<(), NetworkError>) {
        if let Err(error) = result {
            self.results.push_back(Err(error));
            self.has_ended = true;
        }
    }

    fn decrypt_frames(
        &mut self,
        mut ciphertext: &[u8],
        is_end_of_stream: bool,
    ) -> Result<(), NetworkError> {
        let mut session = self.session.lock();
        while let Some(frame) = session.decrypt_frame(&mut ciphertext, self.limit_bytes)? {
            self.results.push_back(Ok(Some(frame)));
            self.partial_frame_start = None;
            if self.results.len() == MAX_DECODED_FRAME_COUNT {
                self.undecoded_ciphertext = Some(ciphertext.to_vec());
                return Ok(());
            }
        }
        if let Some(budget) = &mut self.budget {
            budget.set_buffered_bytes(session.get_decoder().get_buffered_bytes())?;
        }
        self.has_ended = is_end_of_stream || session.is_closed_by_remote();
        match (session.get_decoder().has_partial_frame(), self.has_ended) {
            (true, true) => return Err(NetworkError::Closed),
            (true, false) => _ = self.partial_frame_start.get_or_insert_with(Instant::now),
            (false, true) => self.results.push_back(Ok(None)),
            (false, false) => {}
        }
        Ok(())
    }
}

/// Dropping it closes the sending direction, and discards frames that were not flushed.
pub struct FrameWriter {
    stream: OwnedWriteHalf,
    session: SharedSession,
    plaintext: Vec<u8>,
    ciphertext: VecDeque<u8>,
}

impl FrameWriter {
    /// Buffers `frame` until `flush`. The caller bounds the bytes between flushes.
    pub fn queue_frame(&mut self, frame: &[u8]) {
        append_frame(&mut self.plaintext, frame);
    }

    /// Writes all queued frames, with one system call if the send buffer fits them. It is cancel-safe.
    pub async fn flush(&mut self) -> Result<(), NetworkError> {
        {
            let mut session = self.session.lock();
            session.encrypt_bytes(&self.plaintext)?;
            session.write_ciphertext(&mut self.ciphertext)?;
        }
        self.plaintext.clear();
        self.plaintext.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        self.stream.write_all_buf(&mut self.ciphertext).await?;
        self.ciphertext.clear();
        self.ciphertext.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_delays_the_next_one_briefly_and_a_refusing_one_not_at_all() {
        for (results, expected, delay_count) in [
            (vec![None, Some(Err(1)), None, Some(Ok(3))], Some(Ok(3)), 2),
            (vec![Some(Ok(0)), Some(Ok(1))], Some(Ok(0)), 0),
            (vec![Some(Err(0)), Some(Err(1))], Some(Err(1)), 0),
            (vec![], None, 0),
        ] {
            let attempts = results.into_iter().map(async |result| match result {
                Some(result) => result,
                None => std::future::pending().await,
            });
            let started_at = Instant::now();
            assert_eq!(timeout(HANDSHAKE_TIMEOUT, race_attempts(attempts)).await, Ok(expected));
            assert_eq!(started_at.elapsed(), ADDRESS_DELAY * delay_count);
        }
    }
}
