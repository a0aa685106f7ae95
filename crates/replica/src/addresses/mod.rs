//! Announces this node's addresses if they differ from those on the chain, and gossips the records
//! of the other nodes. It needs no quorum, and sends nothing while no node has moved.

mod own;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bexley_crypto::{AddressBook, verify_address_record};
use bexley_types::{
    AddressRecord, ArchiveNode, Epoch, Member, MonotonicTime, NodeKey, SECOND_US,
    SignedAddressRecord, Timestamp,
};
use rand::seq::IteratorRandom;

pub use self::own::OwnAddress;
use crate::{
    PeerMessage, Record,
    budget::Budget,
    context::{AddressSource, Context, Environment, Requester},
    settlement::SettlementApplication,
};

/// A new record reaches each of 1,000 nodes, except with odds of about e^-16.
const FANOUT: usize = 16;
const MAX_RECORDS_PER_PAGE: usize = 64;
const REPAIR_INTERVAL_US: u64 = 2 * SECOND_US;
/// With this, 333 Byzantine signers cost a node 6 signature checks a second.
const RECORD_INTERVAL_US: u64 = 60 * SECOND_US;
const MAX_RECORD_BURST_COUNT: u64 = 3;
const INVALID_RECORDS_PER_SENDER_PER_SECOND: u64 = 1;
const PAGES_PER_PEER_PER_SECOND: u64 = 2;

pub(crate) struct AddressGossip {
    book: AddressBook,
    /// It may still hold a peer whose idle link has closed, which a send then dials.
    linked_peers: BTreeSet<NodeKey>,
    /// A leaky bucket for each signer in `book`: the time at which it is empty.
    drained_at: BTreeMap<NodeKey, MonotonicTime>,
    invalid_records: Budget<NodeKey>,
    sent_pages: Budget<Requester>,
    next_repair_at: MonotonicTime,
}

impl AddressGossip {
    /// `stored_records` are from the vote log.
    pub fn new(stored_records: Vec<SignedAddressRecord>) -> Self {
        let mut book = AddressBook::default();
        stored_records.into_iter().for_each(|signed| book.insert_trusted(signed));
        Self {
            book,
            linked_peers: BTreeSet::new(),
            drained_at: BTreeMap::new(),
            invalid_records: Budget::new(INVALID_RECORDS_PER_SENDER_PER_SECOND),
            sent_pages: Budget::new(PAGES_PER_PEER_PER_SECOND),
            next_repair_at: MonotonicTime(0),
        }
    }

    pub fn list_records(&self) -> Vec<SignedAddressRecord> {
        self.book.iter_records().cloned().collect()
    }

    pub fn reappend_records(&self, context: &mut Context<'_>) {
        for signed in self.book.iter_records() {
            context.append_record(&Record::Address(signed.clone()));
        }
    }

    pub fn handle_link_change(&mut self, context: &mut Context<'_>, peer: NodeKey, is_up: bool) {
        if is_up {
            self.linked_peers.insert(peer);
            self.send_page(context, peer);
        } else {
            self.linked_peers.remove(&peer);
        }
    }

    /// Takes the records of registered peers and of this node, and drops the others.
    pub fn handle_records(
        &mut self,
        context: &mut Context<'_>,
        sender: NodeKey,
        records: Vec<SignedAddressRecord>,
    ) {
        let mut accepted = Vec::new();
        for signed in records.into_iter().take(MAX_RECORDS_PER_PAGE + 1) {
            let (environment, node_key) = (&*context.environment, signed.record.node_key);
            let backlog_us =
                self.drained_at.get(&node_key).map_or(0, |it| it.get_us_since(context.now));
            if !(node_key == environment.node_key || environment.is_registered(&node_key))
                || !self.book.is_newer(&signed.record)
                || backlog_us > (MAX_RECORD_BURST_COUNT - 1) * RECORD_INTERVAL_US
                || !self.invalid_records.has_allowance(context.now, &sender)
            {
                continue;
            }
            if verify_address_record(&*environment.crypto, &environment.chain_id, &signed) {
                self.drained_at
                    .insert(node_key, context.now.add_us(backlog_us + RECORD_INTERVAL_US));
                self.adopt_record(context, signed.clone());
                accepted.push(signed);
            } else {
                self.invalid_records.charge_sender(context.now, sender, 1);
            }
        }
        self.forward_records(context, accepted);
    }

    /// At intervals, renews this node's record if necessary, and repairs lost messages.
    pub fn poll(&mut self, context: &mut Context<'_>, ledger: &SettlementApplication) {
        if !context.take_interval(&mut self.next_repair_at, REPAIR_INTERVAL_US) {
            return;
        }
        if let Some(listing) = find_listing(context.environment, ledger) {
            self.announce_addresses(context, &listing);
        }
        // A stored record may be of a peer that was registered only after the start.
        for SignedAddressRecord { record, .. } in self.book.iter_records() {
            context.set_address(record.node_key, AddressSource::Announced, &record.peer_address);
        }
        if self.book.iter_records().len() > 0
            && let Some(peer) = self.linked_peers.iter().choose(&mut context.environment.rng)
        {
            self.send_page(context, *peer);
        }
    }

    fn announce_addresses(&mut self, context: &mut Context<'_>, listing: &ArchiveNode) {
        let environment = &*context.environment;
        let Some([peer, client]) = &environment.config.own_addresses else { return };
        let interface_addresses = &environment.config.interface_addresses;
        let peer_address = peer.resolve_address(&listing.peer_address, interface_addresses);
        let client_address = client.resolve_address(&listing.client_address, interface_addresses);
        let previous = self.book.find_record(&listing.node_key).map(|signed| &signed.record);
        let known = previous.map_or((&listing.peer_address, &listing.client_address), |record| {
            (&record.peer_address, &record.client_address)
        });
        if known == (&peer_address, &client_address) {
            return;
        }
        // The previous record may be from a clock that was ahead.
        let min_issued_at = previous.map_or(Timestamp(0), |record| record.issued_at.add_us(1));
        let issued_at = context.wall_time.max(min_issued_at);
        let record =
            AddressRecord { node_key: listing.node_key, issued_at, peer_address, client_address };
        let message = record.create_signing_message(&environment.chain_id);
        let signature = environment.node_signer.sign_message(&message);
        let signed = SignedAddressRecord { record, signature };
        self.adopt_record(context, signed.clone());
        self.forward_records(context, vec![signed]);
    }

    fn adopt_record(&mut self, context: &mut Context<'_>, signed: SignedAddressRecord) {
        let AddressRecord { node_key, peer_address, client_address, .. } = &signed.record;
        tracing::info!(%node_key, ?peer_address, ?client_address, "a node announces its addresses");
        context.set_address(*node_key, AddressSource::Announced, peer_address);
        context.append_record(&Record::Address(signed.clone()));
        self.book.insert_trusted(signed);
    }

    fn forward_records(&self, context: &mut Context<'_>, records: Vec<SignedAddressRecord>) {
        if !records.is_empty() {
            let peers = self.linked_peers.iter().copied();
            let recipients = peers.choose_multiple(&mut context.environment.rng, FANOUT);
            context.send_message(recipients, &PeerMessage::Addresses(records));
        }
    }

    /// Sends this node's record and a random sample of the others.
    fn send_page(&mut self, context: &mut Context<'_>, peer: NodeKey) {
        let requester = context.environment.get_requester(&peer);
        if self.book.iter_records().len() == 0
            || !self.sent_pages.has_allowance(context.now, &requester)
        {
            return;
        }
        self.sent_pages.charge_sender(context.now, requester, 1);
        let node_key = context.environment.node_key;
        let others = self.book.iter_records().filter(|signed| signed.record.node_key != node_key);
        let sample = others.choose_multiple(&mut context.environment.rng, MAX_RECORDS_PER_PAGE);
        let page = self.book.find_record(&node_key).into_iter().chain(sample).cloned().collect();
        context.send_message([peer], &PeerMessage::Addresses(page));
    }
}

/// Returns the addresses that the chain lists for this node, as a member or else as an archive.
fn find_listing(environment: &Environment, ledger: &SettlementApplication) -> Option<ArchiveNode> {
    let node_key = environment.node_key;
    let matchers = ledger.list_recent_sets().flat_map(|set| &set.members);
    let members = ledger.get_validators().get_members().iter().chain(matchers);
    let mut archives = ledger.get_view().finalized.get_archives().iter().flatten();
    find_last_member(members, &node_key)
        .or_else(|| archives.find(|archive| archive.node_key == node_key).cloned())
        .or_else(|| {
            let matchers = ledger.get_epochs().iter().flat_map(|view| &view.matcher_set.members);
            let handovers = ledger.get_tracker().get_history().get_handovers(Epoch(0));
            let added = handovers.iter().flat_map(|handover| &handover.change.added);
            find_unlisted_archive(environment, matchers.chain(added))
        })
}

fn find_last_member<'a>(
    members: impl Iterator<Item = &'a Member>,
    node_key: &NodeKey,
) -> Option<ArchiveNode> {
    members.filter(|member| member.node_key == *node_key).last().cloned().map(Into::into)
}

/// Peers know a default or configured archive by its last membership, or else by their configuration.
fn find_unlisted_archive<'a>(
    environment: &'a Environment,
    former_members: impl Iterator<Item = &'a Member>,
) -> Option<ArchiveNode> {
    let (config, node_key) = (&environment.config, environment.node_key);
    if !config.settlement.is_archive && !config.order_log.is_archive {
        return None;
    }
    let members = environment.genesis.validators.iter().chain(former_members);
    find_last_member(members, &node_key).or_else(|| {
        let mut archives = config.settlement.archives.iter().chain(&config.order_log.archives);
        let peer_address = archives.find(|archive| archive.node_key == node_key)?.address.clone();
        let client_address = config.own_addresses.as_ref()?[1].resolve_address(&peer_address, &[]);
        Some(ArchiveNode { node_key, peer_address, client_address })
    })
}
