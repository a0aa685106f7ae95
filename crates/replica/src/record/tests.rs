use bexley_types::encode_value;

use super::*;

#[test]
fn refuses_a_view_that_would_overflow() {
    let decode_floor = |view| {
        let (epoch, record) = (Epoch(0), VoteRecord::Floor(view));
        decode_record(&encode_value(&Record::OrderLog(ChainRecord::Consensus { epoch, record })))
    };
    assert!(decode_floor(MAX_VIEW).is_ok());
    assert!(decode_floor(View(u64::MAX)).is_err());
}
