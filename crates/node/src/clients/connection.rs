//! One client connection. Its submissions reach the replica in the order of their frames, and never
//! wait for its reads.

use std::{sync::Arc, time::Duration};

use bexley_network::{FrameReader, FrameWriter, NetworkError};
use bexley_types::{
    client_protocol::{Call, CallError, ClientFrame, Query, Response},
    decode_value,
};
use prometheus::IntCounter;
use tokio::time::{Instant, timeout};

use super::{
    ClientService, Destination, Outbox, PacedSender, Throttle, reads::ReadQueue,
    subscriptions::Subscriptions,
};

/// After a group of this size, the writer and the other connections run first.
const YIELD_BYTES: usize = 16 << 10;
/// More than the requests of one socket read. A paused connection that holds more is closed, because
/// a short frame takes ten times its length in memory.
const MAX_PAUSED_FRAME_COUNT: usize = 512;
/// Frames are copied into the TLS buffer in groups of this size.
const FLUSH_BYTES: usize = 64 << 10;
/// A flush gets this long, and a further microsecond per byte.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The `call_id` of an error about a frame whose own is unknown.
const UNKNOWN_CALL_ID: u64 = 0;

/// The `reason` label of `client_connections_dropped_total`.
type DropReason = &'static str;

/// Returns `Ok` if the client ended the connection.
pub(super) async fn serve_connection(
    service: &ClientService,
    connection_id: u64,
    throttle: Arc<Throttle>,
    reader: FrameReader,
    writer: FrameWriter,
) -> Result<(), DropReason> {
    let outbox =
        Arc::new(Outbox::new(Arc::clone(&service.outbox_byte_count), reader.get_wire_version()));
    let sender = Arc::new(PacedSender::new(
        Arc::clone(&service.context),
        Arc::clone(&outbox),
        throttle.source,
    ));
    let (reads, answer_reads) = ReadQueue::new(&sender);
    let calls = CallHandler {
        service,
        connection_id,
        sender: &sender,
        throttle,
        reads,
        subscriptions: Subscriptions::default(),
        queries: Vec::new(),
    };
    let reading = async {
        tokio::select! {
            () = calls.read_calls(reader) => {}
            () = answer_reads => {}
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        () = outbox.wait_for_overflow() => Err("slow_reader"),
        never = reading => never,
        outcome = write_frames(&outbox, writer, &service.context.metrics.client_sent_bytes) => outcome,
    };
    outbox.discard_frames();
    outcome
}

struct CallHandler<'a> {
    service: &'a ClientService,
    connection_id: u64,
    sender: &'a Arc<PacedSender>,
    throttle: Arc<Throttle>,
    reads: ReadQueue<'a>,
    subscriptions: Subscriptions,
    /// The queries of one socket read, which go to the replica together.
    queries: Vec<(Query, Destination)>,
}

impl CallHandler<'_> {
    /// Reads until the stream ends, and then closes the outbox, which the writer drains.
    async fn read_calls(mut self, mut reader: FrameReader) {
        let context = &self.service.context;
        let mut group_bytes = 0;
        // A pause that begins while one read's requests await capacity applies after the next read.
        let mut was_paused_before_wait = None;
        let outcome = loop {
            let frame = match reader.read_frame().await {
                Ok(Some(frame)) => frame,
                outcome => break outcome,
            };
            let is_request = self.handle_frame(&frame);
            if is_request && self.throttle.add_request() {
                was_paused_before_wait.get_or_insert(self.throttle.is_paused());
                let request = self.queries.pop();
                self.submit_queries();
                self.throttle.wait_for_request_capacity().await;
                self.queries.extend(request);
            }
            group_bytes += size_of_val(&frame) + frame.len();
            // One buffer can hold thousands of other frames, and each may cause a pause.
            if !(is_request && reader.has_buffered_frame()) {
                self.submit_queries();
                if group_bytes >= YIELD_BYTES {
                    group_bytes = 0;
                    tokio::task::yield_now().await;
                }
                if was_paused_before_wait.take() == Some(false) {
                    continue;
                }
                if reader.count_buffered_frames() > MAX_PAUSED_FRAME_COUNT
                    && self.throttle.is_paused()
                {
                    context.metrics.record_dropped_client("flood");
                    break Ok(None);
                }
                self.throttle.wait_until_readable().await;
            }
        };
        self.submit_queries();
        if let Err(NetworkError::FrameTooLarge { frame_bytes, limit_bytes }) = outcome {
            let (byte_count, limit) = (frame_bytes as u64, limit_bytes as u64);
            let response = Response::Error(CallError::FrameTooLarge { byte_count, limit });
            self.sender.outbox.push_response(UNKNOWN_CALL_ID, &response);
            context.metrics.record_dropped_client("frame_too_large");
        }
        self.sender.outbox.close();
    }

    fn submit_queries(&mut self) {
        let (context, queries) = (&self.service.context, std::mem::take(&mut self.queries));
        context.router.submit_queries(context, self.connection_id, queries);
    }

    /// Returns whether the frame submits a request.
    fn handle_frame(&mut self, frame: &[u8]) -> bool {
        self.service.context.metrics.client_received_bytes.inc_by(frame.len() as u64);
        let ClientFrame { call_id, call } = match decode_value(frame) {
            Ok(frame) => frame,
            Err(error) => {
                let call_id =
                    frame.first_chunk().map_or(UNKNOWN_CALL_ID, |id| u64::from_le_bytes(*id));
                self.refuse_call(call_id, CallError::Malformed { reason: error.reason });
                return false;
            }
        };
        let is_request = matches!(&call, Call::Query(query) if query.get_request().is_some());
        match call {
            Call::Query(query) if is_paced_read(&query) => {
                if !self.reads.push_read(call_id, query) {
                    self.service.context.metrics.queries_overloaded.inc();
                    self.refuse_call(call_id, CallError::Overloaded);
                }
            }
            Call::Query(query) => {
                let (outbox, throttle) = (self.sender.outbox.clone(), self.throttle.clone());
                self.queries.push((
                    query,
                    Destination::Connection { outbox, throttle, call_id, is_request },
                ));
            }
            Call::Subscribe(subscription) => {
                let outcome = self.subscriptions.start_subscription(
                    self.service,
                    self.sender,
                    call_id,
                    subscription,
                );
                if let Err(error) = outcome {
                    self.refuse_call(call_id, error);
                }
            }
            Call::Unsubscribe => self.subscriptions.end_subscription(call_id),
        }
        is_request
    }

    fn refuse_call(&self, call_id: u64, error: CallError) {
        let call = (call_id, Instant::now());
        self.throttle.send_charged_response(&self.sender.outbox, call, 1, Response::Error(error));
    }
}

/// Clients probe liveness with `GetStatus`, so it never waits.
fn is_paced_read(query: &Query) -> bool {
    use Query::{GetStatus, SubmitBatch, SubmitTransaction};
    query.get_request().is_none()
        && !matches!(query, SubmitTransaction(_) | SubmitBatch(_) | GetStatus)
}

/// Writes until the outbox is closed and empty, or the client is gone.
async fn write_frames(
    outbox: &Outbox,
    mut writer: FrameWriter,
    sent_bytes: &IntCounter,
) -> Result<(), DropReason> {
    while let Some(frames) = outbox.take_frames().await {
        let mut frames = frames.into_iter();
        while frames.len() > 0 {
            let mut byte_count = 0;
            while byte_count < FLUSH_BYTES
                && let Some(frame) = frames.next()
            {
                // The Borsh encoding of `ServerFrame`.
                let encoded_frame = [&frame.call_id.to_le_bytes()[..], &frame.response].concat();
                writer.queue_frame(&encoded_frame);
                sent_bytes.inc_by(encoded_frame.len() as u64);
                byte_count += frame.count_bytes();
            }
            let time_limit = WRITE_TIMEOUT + Duration::from_micros(byte_count as u64);
            if timeout(time_limit, writer.flush()).await.map_err(|_| "slow_reader")?.is_err() {
                return Ok(());
            }
            outbox.release_bytes(byte_count);
        }
    }
    Ok(())
}
