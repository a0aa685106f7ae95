//! Writes `--history`: one JSON object per line, each with `time_us` (Unix time) and `event`.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use bexley_client::{AttemptEvent, AttemptKind, AttemptObserver, SubmitError, get_wall_time};
use bexley_types::{
    AccountId, BlockHeight, Digest, NodeKey, Receipt, ReceiptOutcome, RequestAck, RequestResult,
    SettlementBlock, SignedRequest, Timestamp, client_protocol::Response,
};
use serde::Serialize;

/// Beyond this the run waits for the disk, which then shows as latency.
const MAX_QUEUED_EVENTS: usize = 1 << 18;

#[derive(Clone, Copy, Serialize)]
pub struct RequestKey {
    pub account: AccountId,
    pub request_id: u64,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Request(SignedRequest),
    Sent { key: RequestKey, matcher: NodeKey },
    Answered { key: RequestKey, matcher: NodeKey, result: RequestResult },
    Abandoned { key: RequestKey, matcher: NodeKey, reason: String },
    Outcome { key: RequestKey, ack: Option<RequestAck>, error: Option<String> },
    Block { height: BlockHeight, digest: Digest, receipts: Vec<(Receipt, ReceiptOutcome)> },
}

#[derive(Serialize)]
struct Line {
    time_us: Timestamp,
    #[serde(flatten)]
    event: Event,
}

/// `None` in the queue ends the file.
#[derive(Clone)]
pub struct History(mpsc::SyncSender<Option<Line>>);

impl History {
    pub fn create(path: &Path) -> Result<(Self, JoinHandle<Result<()>>)> {
        let failure = format!("cannot write {}", path.display());
        let mut output = BufWriter::new(File::create(path).context(failure.clone())?);
        let (sender, lines) = mpsc::sync_channel::<Option<Line>>(MAX_QUEUED_EVENTS);
        let write_lines = move || {
            while let Ok(Some(line)) = lines.recv() {
                serde_json::to_writer(&mut output, &line)?;
                writeln!(output)?;
            }
            output.flush()
        };
        Ok((Self(sender), thread::spawn(move || { write_lines }().context(failure))))
    }

    /// Ends the file, and returns the first write error.
    pub fn finish(&self, writer: JoinHandle<Result<()>>) -> Result<()> {
        self.0.send(None).ok();
        writer.join().expect("the writer does not panic")
    }

    pub fn create_attempt_observer(&self) -> AttemptObserver {
        let history = self.clone();
        Arc::new(move |AttemptEvent { request, matcher, kind }| {
            let (key, matcher) = (get_request_key(request), *matcher);
            history.write_event(match kind {
                AttemptKind::Sent => Event::Sent { key, matcher },
                AttemptKind::Answered(Response::Request(result)) => {
                    Event::Answered { key, matcher, result: result.clone() }
                }
                AttemptKind::Answered(other) => {
                    Event::Abandoned { key, matcher, reason: format!("{other:?}") }
                }
                AttemptKind::Abandoned => {
                    Event::Abandoned { key, matcher, reason: "no response".to_owned() }
                }
            });
        })
    }

    pub fn write_request(&self, request: &SignedRequest) {
        self.write_event(Event::Request(request.clone()));
    }

    pub fn write_outcome(&self, key: RequestKey, result: &Result<RequestAck, SubmitError>) {
        let error = result.as_ref().err().map(SubmitError::to_string);
        self.write_event(Event::Outcome { key, ack: result.clone().ok(), error });
    }

    pub fn write_block(&self, block: &SettlementBlock) {
        let (height, digest) = (block.block.get_header().height, block.block.get_digest());
        let receipts = block.iter_receipts().map(|(_, receipt, outcome)| (receipt, outcome));
        self.write_event(Event::Block { height, digest, receipts: receipts.collect() });
    }

    fn write_event(&self, event: Event) {
        // `finish` reports the error that closed the queue.
        self.0.send(Some(Line { time_us: get_wall_time(), event })).ok();
    }
}

pub fn get_request_key(signed: &SignedRequest) -> RequestKey {
    RequestKey { account: signed.request.account, request_id: signed.request.request_id }
}
