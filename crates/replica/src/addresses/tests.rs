use bexley_types::{AddressRecord, ArchiveNode, SECOND_US, SignedAddressRecord, Timestamp};

use super::{AddressGossip, OwnAddress, find_unlisted_archive};
use crate::{Output, PeerAddress, tests::Fixture};

fn sign_record(fixture: &Fixture, index: usize, time: u64, address: &str) -> SignedAddressRecord {
    let signer = &fixture.genesis.validators.node_signers[index];
    let record = AddressRecord {
        node_key: signer.get_public_key(),
        issued_at: Timestamp(time),
        peer_address: address.into(),
        client_address: "client:1".into(),
    };
    let signature = signer.sign_message(&record.create_signing_message(&fixture.genesis.chain_id));
    SignedAddressRecord { record, signature }
}

fn take_dialed_addresses(fixture: &mut Fixture) -> Vec<String> {
    let find_address = |output| match output {
        Output::AddPeer { address, .. } => Some(address),
        _ => None,
    };
    fixture.outputs.drain(..).filter_map(find_address).collect()
}

#[test]
fn adopts_only_a_newer_signed_record_of_a_registered_peer() {
    let (mut fixture, mut gossip) = (Fixture::new(), AddressGossip::new(Vec::new()));
    let peer = fixture.genesis.header.validators[1].node_key;
    fixture.create_context().register_peer(peer, "listed:1", true);
    let mut forged = sign_record(&fixture, 1, 9, "signed:1");
    forged.record.peer_address = "forged:1".into();
    let records = vec![
        sign_record(&fixture, 2, 5, "unregistered:1"),
        sign_record(&fixture, 1, 5, "moved:1"),
        sign_record(&fixture, 1, 4, "older:1"),
        sign_record(&fixture, 1, 8, &"a".repeat(256)),
        forged,
    ];
    gossip.handle_records(&mut fixture.create_context(), peer, records.clone());
    assert_eq!(take_dialed_addresses(&mut fixture), ["listed:1", "moved:1"]);
    assert_eq!(gossip.list_records(), records[1..2]);

    fixture.now = fixture.now.add_us(10 * SECOND_US);
    let flood = (10..50).map(|time| sign_record(&fixture, 1, time, &format!("flood:{time}")));
    let flood = flood.collect();
    gossip.handle_records(&mut fixture.create_context(), peer, flood);
    assert_eq!(take_dialed_addresses(&mut fixture), ["flood:10", "flood:11"]);
}

#[test]
fn failed_dials_alternate_between_the_announced_and_the_listed_address() {
    let (mut fixture, mut gossip) = (Fixture::new(), AddressGossip::new(Vec::new()));
    let (peer, signed) =
        (fixture.genesis.header.validators[1].node_key, sign_record(&fixture, 1, 1, "private:1"));
    let context = &mut fixture.create_context();
    context.register_peer(peer, "listed:1", true);
    gossip.handle_records(context, peer, vec![signed]);
    context.register_peer(peer, "listed:1", true);
    for _ in 0..3 {
        context.rotate_address(peer);
        context.environment.set_link_state(&peer, false, None);
    }
    let expected = ["listed:1", "private:1", "listed:1", "private:1"];
    assert_eq!(take_dialed_addresses(&mut fixture), expected);
}

#[test]
fn announces_only_a_change_and_supersedes_a_record_from_the_future() {
    let (mut fixture, mut gossip) = (Fixture::new(), AddressGossip::new(Vec::new()));
    let future_record = sign_record(&fixture, 0, u64::MAX - 1, "former:1");
    let listing = ArchiveNode::from(fixture.genesis.header.validators[0].clone());
    let addresses = [&listing.peer_address, &listing.client_address];
    let context = &mut fixture.create_context();
    context.environment.config.own_addresses =
        Some(addresses.map(|address| OwnAddress::Public(address.clone())));
    gossip.announce_addresses(context, &listing);
    assert_eq!(gossip.list_records(), []);
    gossip.handle_records(context, listing.node_key, vec![future_record]);
    gossip.announce_addresses(context, &listing);
    let record = gossip.list_records().remove(0).record;
    assert_eq!((record.issued_at.0, record.peer_address), (u64::MAX, listing.peer_address));
}

#[test]
fn takes_the_listed_host_for_a_socket_without_a_usable_one() {
    for (socket, listed, expected) in [
        ("0.0.0.0:2", "alpha.example:1", "alpha.example:2"),
        ("[::]:2", "[2001:db8::1]:1", "[2001:db8::1]:2"),
        ("127.0.0.1:1", "alpha.example:1", "alpha.example:1"),
        ("127.0.0.2:2", "127.0.0.1:1", "127.0.0.2:2"),
        ("192.0.2.7:1", "192.0.2.1:1", "192.0.2.7:1"),
    ] {
        let address = OwnAddress::Listening(socket.parse().unwrap());
        assert_eq!(address.resolve_address(listed, &[]), expected);
    }
}

#[test]
fn takes_the_nearest_interface_address_in_the_scope_of_the_listed_host() {
    let interface_addresses = [
        "127.0.0.1",
        "169.254.0.1",
        "100.64.0.1",
        "172.17.0.1",
        "10.8.0.1",
        "10.0.0.9",
        "fe80::1",
        "2001:db8::9",
    ]
    .map(|host| host.parse().unwrap());
    for (socket, listed, expected) in [
        ("0.0.0.0:1", "10.0.0.1:1", "10.0.0.9:1"),
        ("0.0.0.0:1", "10.8.0.1:1", "10.8.0.1:1"),
        ("[::]:1", "[2001:db8::1]:1", "[2001:db8::9]:1"),
        ("0.0.0.0:1", "[2001:db8::1]:1", "[2001:db8::1]:1"),
        ("0.0.0.0:1", "192.0.2.1:1", "192.0.2.1:1"),
        ("0.0.0.0:1", "192.168.0.1:1", "192.168.0.1:1"),
        ("0.0.0.0:1", "127.0.0.2:1", "127.0.0.2:1"),
        ("0.0.0.0:1", "alpha.example:1", "alpha.example:1"),
        ("127.0.0.1:1", "10.0.0.1:1", "10.0.0.1:1"),
    ] {
        let address = OwnAddress::Listening(socket.parse().unwrap());
        assert_eq!(address.resolve_address(listed, &interface_addresses), expected);
    }
}

#[test]
fn a_node_with_wildcard_sockets_announces_a_new_host() {
    let (mut fixture, mut gossip) = (Fixture::new(), AddressGossip::new(Vec::new()));
    let mut listing = ArchiveNode::from(fixture.genesis.header.validators[0].clone());
    (listing.peer_address, listing.client_address) = ("10.0.0.1:1".into(), "10.0.0.1:2".into());
    let context = &mut fixture.create_context();
    let sockets = ["0.0.0.0:1", "0.0.0.0:2"].map(|socket| socket.parse().unwrap());
    context.environment.config.own_addresses = Some(sockets.map(OwnAddress::Listening));
    for (host, expected) in [("10.0.0.1", vec![]), ("10.0.0.9", vec!["10.0.0.9:1", "10.0.0.9:2"])] {
        context.environment.config.interface_addresses = vec![host.parse().unwrap()];
        gossip.announce_addresses(context, &listing);
        let records = gossip.list_records().into_iter().map(|signed| signed.record);
        let addresses = records.flat_map(|record| [record.peer_address, record.client_address]);
        assert_eq!(Vec::from_iter(addresses), expected);
    }
}

#[test]
fn an_archive_outside_every_committee_has_a_listing() {
    let mut fixture = Fixture::new();
    let header = fixture.genesis.header.clone();
    let environment = fixture.create_context().environment;
    let former_members = || header.matchers.members.iter();
    assert_eq!(find_unlisted_archive(environment, former_members()), None);
    environment.config.order_log.is_archive = true;
    for member in [&header.validators[1], &header.matchers.members[1]] {
        environment.node_key = member.node_key;
        assert_eq!(
            find_unlisted_archive(environment, former_members()),
            Some(member.clone().into())
        );
    }
    let (node_key, address) = (environment.node_key, "configured:1".to_owned());
    environment.config.order_log.archives = vec![PeerAddress { node_key, address }];
    environment.config.own_addresses =
        Some(["moved:1", "moved:2"].map(|address| OwnAddress::Public(address.into())));
    let listing = find_unlisted_archive(environment, std::iter::empty()).unwrap();
    assert_eq!(listing.peer_address, "configured:1");
}
