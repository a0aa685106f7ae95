use super::*;
use crate::tests::{Fixture, START};

#[test]
fn checks_no_further_seal_share_of_a_member_that_sent_an_invalid_one() {
    let genesis = Fixture::new().genesis;
    let matchers = &genesis.matchers;
    let committee =
        Committee::for_matchers(genesis.crypto.clone(), genesis.chain_id, &matchers.set).unwrap();
    let progress = SealProgress::new(matchers.create_seal(&matchers.set, &[], 0));
    let message =
        progress.seal.create_signing_message(&genesis.chain_id, committee.get_set_digest());
    let mut handover = Handover::default();
    let mut add_share = |sender_index: usize, signer_index: usize| {
        let share = matchers.bls_signers[signer_index].sign_message(&message);
        let sender = matchers.set.members[sender_index].node_key;
        let seal_digest = progress.digest;
        handover.handle_message(START, sender, &MatcherMessage::SealShare { seal_digest, share });
        handover.aggregate_seal(&committee, &progress).is_some()
    };
    let is_certified = [(0, 3), (1, 1), (2, 2), (0, 0), (3, 3)]
        .map(|(sender_index, signer_index)| add_share(sender_index, signer_index));
    assert_eq!(is_certified, [false, false, false, false, true]);
}
