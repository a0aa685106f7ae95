//! Checks the proof in every state of a small model of one validator epoch.
//!
//! Of four validators, one loses its vote log, two others are honest, and one signs and answers
//! anything. An honest member signs a finalize vote only for a view that it leaves.

use bexley_types::View;

use super::{find_quorum_view, is_after_query};

const VIEW_COUNT: u64 = 5;
const QUORUM_SIZE: usize = 3;

/// Returns the number of states with a proof, and of those in which the epoch ended before the query.
fn count_proofs(is_proven: impl Fn(Vec<View>, View) -> bool) -> (usize, usize) {
    let (mut proof_count, mut unsafe_count) = (0, 0);
    for state in 0..VIEW_COUNT.pow(8) {
        let [own, first, second, first_answer, second_answer, false_answer, end_view, executed] =
            std::array::from_fn(|index| View(state / VIEW_COUNT.pow(index as u32) % VIEW_COUNT));
        if first_answer < first || second_answer < second || executed > end_view {
            continue;
        }
        let signer_count = 1 + [own, first, second].iter().filter(|view| **view > end_view).count();
        for delivery_mask in 0..8 {
            let answers = [first_answer, second_answer, false_answer].into_iter().enumerate();
            let delivered = answers.filter(|(index, _)| delivery_mask & (1 << index) != 0);
            if is_proven(delivered.map(|(_, view)| view).collect(), executed) {
                proof_count += 1;
                unsafe_count += usize::from(signer_count >= QUORUM_SIZE);
            }
        }
    }
    (proof_count, unsafe_count)
}

#[test]
fn no_proof_exists_once_the_next_epoch_may_have_votes() {
    let (proof_count, unsafe_count) = count_proofs(|views, executed| {
        is_after_query(find_quorum_view(views, QUORUM_SIZE), executed)
    });
    assert!(proof_count > 0);
    assert_eq!(unsafe_count, 0);
}

#[test]
fn fewer_answers_or_a_replayed_block_alone_are_unsafe() {
    let (_, unsafe_count) = count_proofs(|views, executed| {
        is_after_query(find_quorum_view(views, QUORUM_SIZE - 1), executed)
    });
    assert!(unsafe_count > 0);
    assert!(count_proofs(|_, _| true).1 > 0);
}
