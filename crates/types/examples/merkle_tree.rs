//! Prints the cost per receipt of a batch's Merkle tree, at several batch sizes.

use std::{hint::black_box, time::Instant};

use bexley_types::BatchBody;

fn main() {
    for receipt_count in [8, 40, 150, 600] {
        let mut body = BatchBody::default();
        for rank in 1..=receipt_count {
            // Fills per receipt follow the markets' Zipf distribution.
            assert!(body.try_append(&vec![7; 16 + 18 * (1 + receipt_count / 2 / rank)]));
        }
        let measure_ns = |_| {
            let started_at = Instant::now();
            black_box(black_box(&body).build_tree().get_root());
            started_at.elapsed().as_nanos() / receipt_count as u128
        };
        let mut samples_ns: Vec<_> = (0..1_001).map(measure_ns).collect();
        samples_ns.sort_unstable();
        println!("receipt_count={receipt_count} ns_per_receipt={}", samples_ns[500]);
    }
}
