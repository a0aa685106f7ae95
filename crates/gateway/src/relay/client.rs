//! A client's socket, and the frames that it has not taken yet.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    rc::Rc,
};

use axum::body::Bytes;
use bexley_api::Topic;
use foldhash::HashSet;
use tokio::{net::TcpStream, sync::Notify, time::Instant};

use crate::feeds::MAX_LAG;

/// One write copies at most this much, which bounds its time.
const MAX_WRITE_BYTES: usize = 32 << 10;

thread_local! {
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Whole frames. A worker's clients share them, without an atomic counter.
pub struct Chunk {
    pub frames: Bytes,
    pub time: Instant,
}

pub struct Client {
    pub id: u64,
    pub stream: TcpStream,
    /// Subscribed, or in a replay.
    pub topics: RefCell<HashSet<Topic>>,
    /// Wakes the connection's task, which writes what a sweep has left.
    pub has_leftover: Notify,
    chunks: RefCell<VecDeque<Rc<Chunk>>>,
    /// Of the first chunk.
    written_bytes: Cell<usize>,
    queued_bytes: Cell<usize>,
}

impl Client {
    pub fn new(id: u64, stream: TcpStream) -> Self {
        let (topics, has_leftover, chunks, written_bytes, queued_bytes) = Default::default();
        Self { id, stream, topics, has_leftover, chunks, written_bytes, queued_bytes }
    }

    /// Returns whether the queue was empty. Otherwise the sweep or the task already has to write it.
    pub fn queue_chunk(&self, chunk: Rc<Chunk>) -> bool {
        let queued_bytes = self.queued_bytes.replace(self.queued_bytes.get() + chunk.frames.len());
        self.chunks.borrow_mut().push_back(chunk);
        queued_bytes == 0
    }

    /// For the connection's task, which then writes the queue.
    pub fn queue_frames(&self, frames: Bytes) {
        self.queue_chunk(Rc::new(Chunk { frames, time: Instant::now() }));
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.get()
    }

    /// Returns the time at which the client is too slow, unless it has taken every frame.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.chunks.borrow().front().map(|chunk| chunk.time + MAX_LAG)
    }

    /// Keeps only a partly written chunk.
    pub fn discard_chunks(&self) {
        let mut chunks = self.chunks.borrow_mut();
        chunks.truncate(usize::from(self.written_bytes.get() > 0));
        let byte_count = chunks.front().map_or(0, |chunk| chunk.frames.len());
        self.queued_bytes.set(byte_count - self.written_bytes.get());
    }

    /// Makes one system call, and does not wait.
    pub fn write_chunks(&self) -> io::Result<()> {
        let (mut chunks, mut offset) = (self.chunks.borrow_mut(), self.written_bytes.get());
        let result = WRITE_BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            for chunk in chunks.iter() {
                let bytes = &chunk.frames[std::mem::take(&mut offset)..];
                buffer.extend_from_slice(&bytes[..bytes.len().min(MAX_WRITE_BYTES - buffer.len())]);
                if buffer.len() == MAX_WRITE_BYTES {
                    break;
                }
            }
            self.stream.try_write(buffer)
        });
        let byte_count = match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.queued_bytes.set(self.queued_bytes.get() - byte_count);
        offset = self.written_bytes.get() + byte_count;
        while let Some(chunk) = chunks.pop_front_if(|chunk| chunk.frames.len() <= offset) {
            offset -= chunk.frames.len();
        }
        self.written_bytes.set(offset);
        if chunks.is_empty() {
            chunks.shrink_to(16);
        }
        Ok(())
    }
}

/// Lets tungstenite read the client's frames. It queues its own, such as pongs, whole.
pub struct FrameIo(pub Rc<Client>);

impl Read for FrameIo {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.stream.try_read(buffer)
    }
}

impl Write for FrameIo {
    fn write(&mut self, frames: &[u8]) -> io::Result<usize> {
        self.0.queue_frames(Bytes::copy_from_slice(frames));
        Ok(frames.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
