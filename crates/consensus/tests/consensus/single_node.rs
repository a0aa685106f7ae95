//! One matcher of twelve, driven by hand. The test signs for the other members.

use bexley_consensus::*;
use bexley_types::*;

use crate::harness::Cluster;

const QUORUM_SIZE: u16 = 9;

struct Subject {
    cluster: Cluster,
    consensus: Consensus,
    own_index: MemberIndex,
    records: Vec<VoteRecord>,
    synced_count: u64,
    now: MonotonicTime,
}

impl Subject {
    /// Returns a voting node in view 1. It leads none of the first three terms.
    fn new() -> Self {
        let mut cluster = Cluster::create_stopped(Tier::OrderLog, 12, 1);
        let consensus = Consensus::new(cluster.create_config(0), Vec::new(), MonotonicTime(0));
        let mut subject = Self {
            cluster,
            consensus,
            own_index: MemberIndex(0),
            records: Vec::new(),
            synced_count: 0,
            now: MonotonicTime(0),
        };
        let leaders: Vec<_> =
            (1..=3).map(|view| subject.create_block(View(view)).get_header().proposer).collect();
        subject.own_index =
            (0..12).map(MemberIndex).find(|member| !leaders.contains(member)).unwrap();
        subject.restart_node();
        subject
    }

    fn list_peers(&self) -> Vec<MemberIndex> {
        (0..12).map(MemberIndex).filter(|member| *member != self.own_index).collect()
    }

    /// Restarts from the records, and resumes as after a power loss everywhere.
    fn restart_node(&mut self) {
        self.restart_node_among(View(0));
    }

    /// Each peer answers with `certified_view`.
    fn restart_node_among(&mut self, certified_view: View) {
        let config = self.cluster.create_config(self.own_index.0.into());
        self.consensus = Consensus::new(config, self.records.clone(), self.now);
        self.synced_count = 0;
        let nonce = self.poll_for_nonce();
        for member in self.list_peers() {
            self.answer_query(member, nonce, certified_view, false);
        }
        while !self.consensus.is_voting() {
            self.now = self.consensus.get_deadline();
            self.poll_node();
        }
    }

    fn poll_for_nonce(&mut self) -> Digest {
        find_nonce(self.poll_node()).unwrap()
    }

    fn answer_query(
        &mut self,
        member: MemberIndex,
        nonce: Digest,
        certified_view: View,
        is_voting: bool,
    ) {
        let mut answer = RecoveryAnswer {
            member,
            certified_view,
            is_voting,
            has_nullified: false,
            signature: Ed25519Signature::ZERO,
        };
        let message =
            answer.create_signing_message(&self.cluster.keys.committee, &hash_nonces(&[nonce]));
        answer.signature = self.sign_message(member, &message);
        let response = RecoveryResponse {
            nonces: vec![nonce],
            answers: vec![answer],
            certificates: Vec::new(),
            recipient_vote: None,
        };
        self.receive_message(member, Message::RecoveryResponse(response));
    }

    fn sign_message(&self, member: MemberIndex, message: &SigningMessage) -> Ed25519Signature {
        self.cluster.keys.node_signers[usize::from(member.0)].sign_message(message)
    }

    fn poll_node(&mut self) -> Vec<Output> {
        self.apply_input(Input::RecordsSynced { record_count: self.synced_count })
    }

    fn run_for_us(&mut self, duration_us: u64) {
        let end = self.now.add_us(duration_us);
        while self.now < end {
            self.now = self.consensus.get_deadline().min(end);
            self.poll_node();
        }
    }

    /// Polls until no work is queued. It syncs no record.
    fn apply_input(&mut self, input: Input) -> Vec<Output> {
        let mut outputs = Vec::new();
        self.consensus.handle_input(self.now, input, &mut outputs);
        while self.consensus.get_deadline() <= self.now {
            self.consensus.poll(self.now, &mut outputs);
        }
        for output in &outputs {
            if let Output::Persist(record) = output {
                self.records.push(record.clone());
            }
        }
        outputs
    }

    fn receive_message(&mut self, sender: MemberIndex, message: Message) -> Vec<Output> {
        self.apply_input(Input::MessageReceived { sender, message })
    }

    fn create_certificate(&self, vote: Vote, signer_count: u16) -> VoteCertificate {
        self.create_certificate_of(vote, self.list_peers().into_iter().take(signer_count.into()))
    }

    fn create_certificate_of(
        &self,
        vote: Vote,
        members: impl Iterator<Item = MemberIndex>,
    ) -> VoteCertificate {
        let message = create_vote_message(&self.cluster.keys.committee, &vote);
        let mut signers = SignerBitmap::new(12);
        members.for_each(|member| signers.insert(member));
        let signatures = signers.iter().map(|member| self.sign_message(member, &message)).collect();
        VoteCertificate {
            epoch: Epoch(0),
            vote,
            signature: QuorumSignature::List { signers, signatures },
        }
    }

    fn receive_certificate(
        &mut self,
        sender: MemberIndex,
        certificate: VoteCertificate,
    ) -> Vec<Output> {
        self.receive_message(
            sender,
            Message::SyncResponse { certificates: vec![certificate], header: None },
        )
    }

    fn receive_quorum(&mut self, vote: Vote) -> Vec<Output> {
        self.receive_certificate(self.list_peers()[10], self.create_certificate(vote, QUORUM_SIZE))
    }

    /// Returns a block of the member that leads `view` on the anchor. The test encodes the first
    /// block of a term itself: the order index, then zeros.
    fn create_block(&mut self, view: View) -> Block {
        let nullification = self.create_certificate(Vote::Nullify(View(view.0 - 1)), QUORUM_SIZE);
        let records = vec![VoteRecord::Certificate(nullification)];
        let leader = Consensus::new(self.cluster.create_config(0), records, self.now).get_leader();
        let consensus_data = encode_value(&(view.0 as u16 - 1, [0u8; 16]));
        self.cluster.build_block(leader.0.into(), view, None, consensus_data)
    }

    fn receive_proposal(&mut self, block: &Block) -> Vec<Output> {
        let proposer = block.get_header().proposer;
        let message = create_proposal_message(&self.cluster.keys.committee, &block.get_reference());
        let proposal =
            Proposal { block: block.clone(), signature: self.sign_message(proposer, &message) };
        let content = Broadcast::Proposal(proposal);
        self.receive_message(proposer, Message::Broadcast { hop: Hop::Direct, content })
    }

    fn approve_block(&mut self, block: &Block) -> Vec<Output> {
        self.apply_input(Input::BlockVerified { block: block.get_reference(), is_valid: true })
    }

    fn list_votes(&self) -> Vec<Vote> {
        let mut votes = crate::recovery::list_votes(&self.records);
        votes.dedup();
        votes
    }
}

fn find_nonce(outputs: Vec<Output>) -> Option<Digest> {
    outputs.into_iter().find_map(|output| match output {
        Output::Send { message: Message::RecoveryQuery { nonce, .. }, .. } => Some(nonce),
        _ => None,
    })
}

fn has_verify_request(outputs: &[Output]) -> bool {
    outputs.iter().any(|output| matches!(output, Output::VerifyBlock(_)))
}

fn has_sent_vote(outputs: &[Output]) -> bool {
    outputs.iter().any(|output| matches!(output, Output::Send { message: Message::Vote(_), .. }))
}

#[test]
fn vote_leaves_only_after_its_last_record_is_synced() {
    let mut subject = Subject::new();
    let block = subject.create_block(View(1));
    assert!(has_verify_request(&subject.receive_proposal(&block)));
    assert!(!has_sent_vote(&subject.approve_block(&block)));
    subject.synced_count = subject.records.len() as u64 - 1;
    assert!(!has_sent_vote(&subject.poll_node()));
    subject.synced_count += 1;
    assert!(has_sent_vote(&subject.poll_node()));
}

#[test]
fn proposal_leaves_once_a_vote_of_the_previous_view_is_durable_and_is_never_replaced() {
    let mut subject = Subject::new();
    let [lost, replacement] = [(); 2].map(|()| subject.create_block(View(2)));
    subject.own_index = lost.get_header().proposer;
    subject.restart_node();
    let has_sent_proposal = |outputs: &[Output]| {
        outputs.iter().any(|output| {
            matches!(
                output,
                Output::Send {
                    message: Message::Broadcast { content: Broadcast::Proposal(_), .. },
                    ..
                }
            )
        })
    };
    let first = subject.create_block(View(1));
    subject.receive_proposal(&first);
    subject.approve_block(&first);
    let durable_count = subject.records.len();
    subject.receive_quorum(Vote::Nullify(View(1)));
    assert!(!has_sent_proposal(&subject.apply_input(Input::BlockBuilt(lost))));
    subject.synced_count = durable_count as u64;
    assert!(has_sent_proposal(&subject.poll_node()));

    subject.records.truncate(durable_count);
    subject.restart_node();
    subject.receive_quorum(Vote::Nullify(View(1)));
    let mut outputs = subject.apply_input(Input::BlockBuilt(replacement));
    subject.synced_count = (subject.records.len() - durable_count) as u64;
    outputs.extend(subject.poll_node());
    assert!(!has_sent_proposal(&outputs));
    assert_eq!(subject.list_votes(), [Vote::Notarize(first.get_reference())]);
}

#[test]
#[should_panic(expected = "exceeds persisted_count")]
fn sync_of_a_record_that_was_not_appended_stops_the_node() {
    let mut subject = Subject::new();
    subject.apply_input(Input::RecordsSynced { record_count: subject.records.len() as u64 + 1 });
}

#[test]
fn second_proposal_gets_no_vote_before_or_after_a_restart() {
    let mut subject = Subject::new();
    let [first, second] = [(); 2].map(|()| subject.create_block(View(1)));
    subject.receive_proposal(&first);
    subject.approve_block(&first);
    for _ in 0..2 {
        assert!(!has_verify_request(&subject.receive_proposal(&second)));
        subject.approve_block(&second);
        assert_eq!(subject.list_votes(), [Vote::Notarize(first.get_reference())]);
        subject.restart_node();
    }
}

#[test]
fn equivocating_leader_announces_at_most_two_blocks() {
    let mut subject = Subject::new();
    let mut outputs = Vec::new();
    for _ in 0..500 {
        let block = subject.create_block(View(1));
        outputs.extend(subject.receive_proposal(&block));
    }
    assert_eq!(
        outputs.iter().filter(|output| matches!(output, Output::BlockReceived(_))).count(),
        2
    );
}

#[test]
fn proposal_waits_for_every_nullification_since_its_parent() {
    let mut subject = Subject::new();
    let block = subject.create_block(View(3));
    subject.receive_quorum(Vote::Nullify(View(2)));
    assert!(!has_verify_request(&subject.receive_proposal(&block)));
    assert!(has_verify_request(&subject.receive_quorum(Vote::Nullify(View(1)))));
}

#[test]
fn proposal_of_another_member_or_epoch_is_ignored() {
    let mut subject = Subject::new();
    let header = subject.create_block(View(1)).get_header().clone();
    let proposer = subject.create_block(View(2)).get_header().proposer;
    for header in
        [BlockHeader { proposer, ..header.clone() }, BlockHeader { epoch: Epoch(1), ..header }]
    {
        assert!(subject.receive_proposal(&Block::new(header, Vec::new())).is_empty());
    }
}

#[test]
fn wrong_consensus_data_is_nullified_at_once() {
    let mut subject = Subject::new();
    let mut header = subject.create_block(View(1)).get_header().clone();
    header.consensus_data[0] = 5;
    subject.receive_proposal(&Block::new(header, Vec::new()));
    assert_eq!(subject.list_votes(), [Vote::Nullify(View(1))]);
}

fn list_sent_votes(outputs: &[Output]) -> Vec<Vote> {
    let find_vote = |output: &Output| match output {
        Output::Send { message: Message::Vote(signed), .. } => Some(signed.vote),
        _ => None,
    };
    outputs.iter().filter_map(find_vote).collect()
}

/// Returns a node whose notarize vote for the returned block is durable and lacks a verdict.
fn create_subject_with_logged_vote() -> (Subject, Block) {
    let mut subject = Subject::new();
    let block = subject.create_block(View(1));
    subject.receive_proposal(&block);
    subject.apply_input(Input::BlockLogged(block.get_reference()));
    assert_eq!(subject.list_votes(), [Vote::Notarize(block.get_reference())]);
    subject.synced_count = subject.records.len() as u64;
    assert_eq!(list_sent_votes(&subject.poll_node()), []);
    (subject, block)
}

#[test]
fn logged_vote_leaves_with_the_verdict_and_needs_no_further_sync() {
    let (mut subject, block) = create_subject_with_logged_vote();
    let outputs = subject.approve_block(&block);
    assert_eq!(list_sent_votes(&outputs), [Vote::Notarize(block.get_reference())]);
    assert_eq!(subject.records.len() as u64, subject.synced_count);
}

#[test]
fn logged_vote_for_an_invalid_block_never_leaves_and_delays_no_nullify_vote() {
    let (mut subject, block) = create_subject_with_logged_vote();
    subject.apply_input(Input::BlockVerified { block: block.get_reference(), is_valid: false });
    subject.synced_count = subject.records.len() as u64;
    assert_eq!(list_sent_votes(&subject.poll_node()), [Vote::Nullify(View(1))]);
    assert_eq!(list_sent_votes(&subject.approve_block(&block)), []);
}

#[test]
fn restart_withholds_a_logged_vote_without_a_verdict_also_after_compaction() {
    for (is_compacted, is_approved) in [(false, false), (true, false), (true, true)] {
        let (mut subject, block) = create_subject_with_logged_vote();
        if is_approved {
            subject.approve_block(&block);
        }
        if is_compacted {
            subject.records = subject.consensus.export_records();
        }
        let record_count = subject.records.len();
        subject.restart_node();
        subject.synced_count = (subject.records.len() - record_count) as u64;
        let sent_votes = list_sent_votes(&subject.poll_node());
        assert_eq!(sent_votes.contains(&Vote::Notarize(block.get_reference())), is_approved);
    }
}

#[test]
fn restart_withholds_an_unverified_vote_if_the_log_ends_with_the_next_mark() {
    let (mut subject, _) = create_subject_with_logged_vote();
    subject.records.push(VoteRecord::UnverifiedBlock(View(2)));
    let record_count = subject.records.len();
    subject.restart_node();
    subject.synced_count = (subject.records.len() - record_count) as u64;
    let sent_votes = list_sent_votes(&subject.poll_node());
    assert!(!sent_votes.iter().any(|vote| matches!(vote, Vote::Notarize(_))));
}

#[test]
fn view_that_is_notarized_and_nullified_gets_no_finalize_vote_after_nullify() {
    let mut subject = Subject::new();
    let block = subject.create_block(View(1));
    subject.receive_proposal(&block);
    subject.apply_input(Input::BlockVerified { block: block.get_reference(), is_valid: false });
    subject.receive_quorum(Vote::Nullify(View(1)));
    subject.receive_quorum(Vote::Notarize(block.get_reference()));
    assert_eq!(subject.list_votes(), [Vote::Nullify(View(1))]);
    assert_eq!(subject.consensus.get_view(), View(2));
    assert_eq!(subject.consensus.get_leader(), block.get_header().proposer);
}

#[test]
fn defective_certificates_do_not_advance_the_view() {
    let defects: [fn(&mut VoteCertificate, &mut SignerBitmap, &mut Vec<Ed25519Signature>); 6] = [
        |_, signers, _| signers.0.push(0),
        |_, signers, _| signers.0[1] |= 0x80,
        |_, _, signatures| signatures.truncate(8),
        |_, _, signatures| signatures[1] = signatures[0],
        |certificate, _, _| certificate.epoch = Epoch(1),
        |certificate, _, _| certificate.vote = Vote::Nullify(View(u64::MAX)),
    ];
    let mut subject = Subject::new();
    let mut certificates =
        [7, 8].map(|count| subject.create_certificate(Vote::Nullify(View(1)), count)).to_vec();
    for add_defect in defects {
        let mut certificate = subject.create_certificate(Vote::Nullify(View(1)), QUORUM_SIZE);
        let QuorumSignature::List { mut signers, mut signatures } = certificate.signature.clone()
        else {
            unreachable!()
        };
        add_defect(&mut certificate, &mut signers, &mut signatures);
        certificates.push(VoteCertificate {
            signature: QuorumSignature::List { signers, signatures },
            ..certificate
        });
    }
    for (sender, certificate) in subject.list_peers().into_iter().zip(certificates) {
        subject.receive_certificate(sender, certificate);
        assert_eq!(subject.consensus.get_view(), View(1));
    }
    subject.receive_quorum(Vote::Nullify(View(1)));
    assert_eq!(subject.consensus.get_view(), View(2));
}

#[test]
fn repeated_votes_and_unknown_senders_do_not_form_a_quorum() {
    let mut subject = Subject::new();
    let vote = Vote::Nullify(View(1));
    let message = create_vote_message(&subject.cluster.keys.committee, &vote);
    let peers = subject.list_peers();
    let send_vote = |subject: &mut Subject, sender, signer| {
        let signature = VoteSignature::Ed25519(subject.sign_message(signer, &message));
        subject.receive_message(sender, Message::Vote(SignedVote { vote, signature }));
    };
    for signer in peers[..8].repeat(2) {
        send_vote(&mut subject, signer, signer);
        send_vote(&mut subject, MemberIndex(12), signer);
    }
    send_vote(&mut subject, peers[8], peers[0]);
    assert_eq!(subject.consensus.get_view(), View(1));
    send_vote(&mut subject, peers[9], peers[9]);
    assert_eq!(subject.consensus.get_view(), View(2));
}

#[test]
fn certificate_and_committed_block_of_another_epoch_are_not_replayed() {
    let mut subject = Subject::new();
    let mut config = subject.cluster.create_config(0);
    (config.committed.epoch, config.committed.view) = (Epoch(7), View(90));
    let certificate = subject.create_certificate(Vote::Nullify(View(50)), QUORUM_SIZE);
    let records = vec![VoteRecord::Certificate(VoteCertificate { epoch: Epoch(7), ..certificate })];
    subject.consensus = Consensus::new(config, records, subject.now);
    assert_eq!(subject.consensus.get_view(), View(1));
    let block = subject.create_block(View(1)).get_reference();
    let outputs = subject.receive_quorum(Vote::Finalize(block));
    assert!(outputs.iter().any(|output| matches!(output, Output::Finalized(_))));
}

#[test]
fn false_claim_of_a_high_view_does_not_raise_the_floor() {
    let mut subject = Subject::new();
    let mut config = subject.cluster.create_config(subject.own_index.0.into());
    config.has_complete_vote_log = false;
    subject.consensus = Consensus::new(config, Vec::new(), subject.now);
    let nonce = subject.poll_for_nonce();
    subject.receive_quorum(Vote::Nullify(View(10)));
    for (index, member) in subject.list_peers().into_iter().enumerate() {
        let claim = if index < 2 { View(u64::MAX) } else { View(10) };
        assert!(subject.records.is_empty());
        subject.answer_query(member, nonce, claim, true);
    }
    assert_eq!(subject.records, [VoteRecord::Floor(View(12))]);
    for (view, is_voting) in [(11, false), (12, true)] {
        subject.receive_quorum(Vote::Nullify(View(view)));
        assert_eq!(subject.consensus.is_voting(), is_voting);
    }
}

#[test]
fn node_catches_up_before_it_votes() {
    let mut subject = Subject::new();
    let config = subject.cluster.create_config(subject.own_index.0.into());
    subject.consensus = Consensus::new(config, Vec::new(), subject.now);
    let nonce = subject.poll_for_nonce();
    let block = subject.create_block(View(100));
    let certificate =
        subject.create_certificate(Vote::Finalize(block.get_reference()), QUORUM_SIZE);
    subject.receive_quorum(certificate.vote);
    for member in subject.list_peers() {
        subject.answer_query(member, nonce, View(90), true);
    }
    assert!(!subject.consensus.is_voting());
    let proof = FinalityProof { descendants: Vec::new(), certificate };
    subject.apply_input(Input::BlockCommitted { header: block.get_header().clone(), proof });
    assert!(subject.consensus.is_voting());
}

/// The node lost its finalize vote of view 1. View 2 is finalized without it, and view 3 stalls.
#[test]
fn lost_vote_stops_a_node_for_good_only_before_it_has_signed_a_later_view() {
    for is_in_commit_proof in [true, false] {
        let mut subject = Subject::new();
        let config = subject.cluster.create_config(subject.own_index.0.into());
        subject.consensus = Consensus::new(config, Vec::new(), subject.now);
        let nonce = subject.poll_for_nonce();
        let blocks = [1, 2].map(|view| subject.create_block(View(view)));
        let votes = blocks.each_ref().map(|block| Vote::Finalize(block.get_reference()));
        let lost = subject.create_certificate_of(votes[0], (0..12).map(MemberIndex));
        let others = votes.map(|vote| subject.create_certificate(vote, QUORUM_SIZE));
        subject.receive_quorum(votes[1]);
        for member in subject.list_peers() {
            subject.answer_query(member, nonce, View(2), false);
        }
        subject.run_for_us(10 * SECOND_US);
        assert!(!subject.consensus.is_voting(), "the node resumes with uncommitted blocks");

        let first = if is_in_commit_proof { &lost } else { &others[0] };
        for (block, certificate) in blocks.iter().zip([first, &others[1]]) {
            let proof = FinalityProof { descendants: Vec::new(), certificate: certificate.clone() };
            subject
                .apply_input(Input::BlockCommitted { header: block.get_header().clone(), proof });
        }
        subject.run_for_us(10 * SECOND_US);
        assert_eq!(subject.list_votes().is_empty(), is_in_commit_proof);
        let outputs = subject.receive_certificate(subject.list_peers()[0], lost);
        let nonce = find_nonce(outputs).unwrap_or(nonce);
        for member in subject.list_peers() {
            subject.answer_query(member, nonce, View(2), false);
        }
        subject.run_for_us(10 * SECOND_US);
        assert_eq!(subject.consensus.is_voting(), !is_in_commit_proof);
    }
}

#[test]
fn notarization_is_forwarded_only_from_an_abandoned_view() {
    for is_abandoned in [false, true] {
        let mut subject = Subject::new();
        let block = subject.create_block(View(1));
        while is_abandoned && subject.list_votes().is_empty() {
            subject.now = subject.consensus.get_deadline();
            subject.poll_node();
        }
        let vote = Vote::Notarize(block.get_reference());
        let recipients = subject.receive_quorum(vote).into_iter().find_map(|output| match output {
            Output::Send {
                mut recipients,
                message: Message::Broadcast { content: Broadcast::Certificate(certificate), .. },
            } if certificate.vote == vote => {
                recipients.sort();
                Some(recipients)
            }
            _ => None,
        });
        assert_eq!(recipients, is_abandoned.then(|| subject.list_peers()));
    }
}

/// The node nullifies view 1 and notarizes a block in view 3. It is then rolled back, resumes, and
/// signs in view 2 before a peer shows it the lost nullify vote.
#[test]
fn late_evidence_of_a_rollback_prevents_a_second_notarize_vote() {
    let mut subject = Subject::new();
    let lost = subject.create_certificate_of(Vote::Nullify(View(1)), (0..12).map(MemberIndex));
    subject.receive_quorum(lost.vote);
    let block = subject.create_block(View(2));
    subject.receive_proposal(&block);
    subject.approve_block(&block);
    subject.receive_certificate(subject.list_peers()[0], lost);
    assert!(!subject.consensus.is_voting());

    subject.receive_quorum(Vote::Nullify(View(2)));
    let second_block = subject.create_block(View(3));
    // The evidence is stored. If views stall, the node still helps to nullify them.
    for _ in 0..2 {
        subject.receive_proposal(&second_block);
        subject.approve_block(&second_block);
        subject.records = subject.consensus.export_records();
        subject.restart_node_among(View(2));
    }
    subject.run_for_us(SECOND_US);
    let expected = [Vote::Notarize(block.get_reference()), Vote::Nullify(View(3))];
    assert_eq!(subject.list_votes(), expected);
}

#[test]
fn three_consecutive_nullified_views_trigger_a_sync_request() {
    let mut subject = Subject::new();
    let timeout_us = subject.cluster.create_config(0).min_view_timeout_us;
    let mut has_request_after_nullification = |view: u64, duration_us: u64| {
        let mut outputs = subject.receive_quorum(Vote::Nullify(View(view)));
        subject.now = subject.now.add_us(duration_us);
        outputs.extend(subject.poll_node());
        outputs
            .iter()
            .any(|output| matches!(output, Output::Send { message: Message::SyncRequest(_), .. }))
    };
    // The first request is due within `timeout_us / 4`.
    assert!(!has_request_after_nullification(1, timeout_us / 4));
    assert!(!has_request_after_nullification(2, timeout_us / 4));
    assert!(has_request_after_nullification(3, timeout_us / 4));
    // The request timer also spans views that are shorter than its interval.
    assert!((4..30).any(|view| has_request_after_nullification(view, timeout_us / 50)));
}
