//! Moves receipt batches from the engine to the certifier, and from there to the validators.

use bexley_types::{EpochStatus, ReceiptBatch};

use super::{Matcher, certifier::CertificateFormed, epochs::Schedule};
use crate::{
    MatcherMessage, PeerMessage, context::Context, role::create_status, settlement::BatchSource,
};

impl Matcher {
    pub(super) fn finish_certification(
        &mut self,
        context: &mut Context<'_>,
        formed: CertificateFormed,
    ) {
        let Some(certified) = self.certifier.finish_check(context, formed) else { return };
        let header = certified.batch.get_header();
        let committee = &self.epochs[&header.epoch].committee;
        self.disseminator.send_new_batch(
            context,
            (&self.settlement, committee, &self.certifier),
            &certified,
        );
        let (batch_sequence, certificate) = (header.batch_sequence, certified.certificate);
        let message = MatcherMessage::BatchCertificate { batch_sequence, certificate };
        context.send_message(self.order_log.list_subscribers(), &PeerMessage::Matcher(message));
    }

    /// Passes closed batches to the certifier, and to the settlement chain as payloads.
    pub(super) fn collect_closed_batches(&mut self, context: &mut Context<'_>) {
        let application = &mut self.order_log.application;
        let closed_batches = std::mem::take(&mut application.closed_batches);
        if let Some(unresolved) = application.new_batches.take() {
            self.certifier.reset_batches(unresolved.batches.iter(), unresolved.next_batch_sequence);
        }
        for batch in closed_batches {
            self.certifier.add_batch(context, &self.epochs, &batch);
            self.add_settlement_payload(context, batch);
            let unresolved_count = self.order_log.application.get_view().unresolved_receipt_count;
            context.set_gauge("unresolved_receipts", unresolved_count);
        }
    }

    fn add_settlement_payload(&mut self, context: &Context<'_>, batch: ReceiptBatch) {
        let node_key = context.environment.node_key;
        self.settlement.offer_payload(&batch);
        let source = BatchSource { is_indirect: false, sender: node_key, origin: node_key };
        self.settlement.application.batches.insert_batch(context.now, source, batch, None, false);
    }

    /// Certifies batches and resends them. After a forced closure the last set may be gone, so
    /// the scheduled set gathers the certificates of an earlier seal's backlog, and delivers it.
    pub(super) fn poll_batches(&mut self, context: &mut Context<'_>) {
        let view = self.settlement.application.get_last_epoch();
        let last_epoch = self.epochs.get(&view.matcher_set.epoch);
        let mut committee =
            last_epoch.filter(|epoch| epoch.signer.is_some()).map(|epoch| &epoch.committee);
        if view.status == EpochStatus::Active {
            self.certifier.poll(context, &self.epochs, &self.last_set_keys);
        } else {
            let peers: Vec<_> =
                self.matchers.iter().copied().chain(self.order_log.list_archive_keys()).collect();
            self.certifier.poll(context, &self.epochs, &peers);
            committee = committee.or(self.schedule.as_ref().and_then(Schedule::get_own_committee));
        }
        let book_generation = self.order_log.application.get_view().position.book_generation;
        if let Some(committee) = committee
            && book_generation == create_status(&self.settlement).book_generation
        {
            self.disseminator
                .resend_batches(context, (&self.settlement, committee, &self.certifier));
        }
    }
}
