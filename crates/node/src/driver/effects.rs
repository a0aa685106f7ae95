//! Carries out the replica's outputs, in their order. None waits for a disk sync or a socket.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_history::Mover;
use bexley_network::{PeerEvent, PeerTransport};
use bexley_replica::{Caller, Input, Output};
use bexley_storage::{DataDirectory, StorageWriter};
use bexley_types::{NodeKey, client_protocol::Response};
use bytes::Bytes;
use tokio::{runtime::Handle, sync::mpsc};

use super::jobs::JobRunner;
use crate::{NodeError, context::NodeContext, metrics::ReplicaMetrics};

pub(crate) struct Effects {
    context: Arc<NodeContext>,
    transport: PeerTransport,
    jobs: JobRunner,
    /// Declared first, because dropping `storage` waits for it.
    _mover: Option<Mover>,
    storage: StorageWriter,
    appended_record_count: u64,
    /// The record count and the time of each unanswered `SyncVoteLog`.
    sync_requests: VecDeque<(u64, Instant)>,
    responses: Vec<(Caller, Response)>,
    /// The router's limit on pending queries bounds this channel.
    response_sender: mpsc::UnboundedSender<Vec<(Caller, Response)>>,
    replica_metrics: ReplicaMetrics,
}

impl Effects {
    pub fn new(
        context: &Arc<NodeContext>,
        runtime: &Handle,
        transport: PeerTransport,
        data_directory: DataDirectory,
    ) -> Result<Self, NodeError> {
        let sync_context = Arc::clone(context);
        let storage = data_directory.start_writer(Box::new(move |record_count| {
            sync_context.inbox.push_completion(Input::VoteLogSynced { record_count });
        }));
        let (response_sender, response_receiver) = mpsc::unbounded_channel();
        runtime.spawn(forward_responses(Arc::clone(context), response_receiver));
        let history = context.history.as_ref();
        Ok(Self {
            _mover: history.map(|it| it.start_mover(storage.get_sealed_blocks())).transpose()?,
            context: Arc::clone(context),
            transport,
            jobs: JobRunner::new(Arc::clone(context)),
            storage,
            appended_record_count: 0,
            sync_requests: VecDeque::new(),
            responses: Vec::new(),
            response_sender,
            replica_metrics: ReplicaMetrics::new(&context.metrics),
        })
    }

    pub(super) fn convert_peer_event(&self, event: PeerEvent) -> Input {
        match event {
            PeerEvent::FrameReceived { sender, frame } => Input::FrameReceived { sender, frame },
            PeerEvent::LinkChanged { peer, is_connected } => {
                Input::LinkChanged { peer, is_connected, source: self.transport.find_source(&peer) }
            }
        }
    }

    pub(super) fn poll_peers(
        &mut self,
        timeout: Duration,
        events: &mut Vec<PeerEvent>,
    ) -> Result<(), NodeError> {
        self.transport.poll(timeout, events).map_err(NodeError::PeerTransport)?;
        self.context.metrics.record_peer_statistics(self.transport.get_statistics());
        Ok(())
    }

    /// Drains `outputs`, and then flushes the peer frames and the responses.
    pub(super) fn apply_outputs(&mut self, outputs: &mut Vec<Output>) -> Result<(), NodeError> {
        if outputs.is_empty() {
            return Ok(());
        }
        outputs.drain(..).try_for_each(|output| self.apply_output(output))?;
        self.transport.flush();
        if !self.responses.is_empty() {
            (self.response_sender.send(std::mem::take(&mut self.responses)))
                .map_err(|_| NodeError::Panicked { thread_name: "client" })?;
        }
        Ok(())
    }

    fn apply_output(&mut self, output: Output) -> Result<(), NodeError> {
        match output {
            Output::SendFrame { recipients, frame } => self.send_frame(&recipients, &frame),
            Output::AddPeer { peer, address, is_persistent } => {
                self.transport.add_peer(peer, address, is_persistent);
            }
            Output::Respond { caller, response } => self.responses.push((caller, response)),
            Output::AppendVoteRecord(record) => {
                self.appended_record_count += 1;
                self.storage.append_vote_record(record);
            }
            Output::SyncVoteLog => {
                self.sync_requests.push_back((self.appended_record_count, Instant::now()));
                self.storage.sync_vote_log();
            }
            Output::CompactVoteLog { record_count } => self.storage.compact_vote_log(record_count),
            Output::AppendBlock { tier, height, encoded_block } => {
                self.storage.append_block(tier, height, encoded_block);
            }
            Output::SyncBlocks => self.storage.sync_blocks(),
            Output::PruneBlocks { tier, heights } => self.storage.prune_blocks(tier, heights),
            Output::RunJob { priority, job } => self.jobs.submit_job(priority, job)?,
            Output::Publish(event) => self.context.feeds.publish_event(event),
            Output::RecordMetric(metric) => self.replica_metrics.record_metric(metric),
            Output::Stop { reason } => return Err(NodeError::ReplicaStopped { reason }),
        }
        Ok(())
    }

    fn send_frame(&mut self, recipients: &[NodeKey], frame: &Bytes) {
        for recipient in recipients {
            self.transport.send_frame(recipient, frame.clone());
        }
    }

    pub(super) fn get_oldest_sync_request_time(&self) -> Option<Instant> {
        self.sync_requests.front().map(|(_, requested_at)| *requested_at)
    }

    /// Records the duration of each sync request that `completions` answer.
    pub(super) fn observe_syncs(&mut self, completions: &[Input]) {
        for input in completions {
            let Input::VoteLogSynced { record_count } = input else { continue };
            let is_answered = |request: &mut (u64, Instant)| request.0 <= *record_count;
            while let Some((_, requested_at)) = self.sync_requests.pop_front_if(is_answered) {
                self.context
                    .metrics
                    .vote_log_sync_duration
                    .observe(requested_at.elapsed().as_secs_f64());
            }
        }
    }
}

/// Takes every waiting group at once. With one `recv` per group, Tokio's budget would end the
/// task's turn after 128 groups, and its next turn follows those of all busy connections.
async fn forward_responses(
    context: Arc<NodeContext>,
    mut receiver: mpsc::UnboundedReceiver<Vec<(Caller, Response)>>,
) {
    let mut groups = Vec::new();
    while receiver.recv_many(&mut groups, usize::MAX).await > 0 {
        groups.drain(..).for_each(|responses| context.router.route_responses(&context, responses));
    }
}
