//! Archives whose old blocks have moved to the default history store.

use crate::{
    history_support::{check_old_history, move_blocks, start_cluster},
    support::Workspace,
};

#[test]
fn archives_serve_and_audit_blocks_that_have_moved() {
    let test = start_cluster(Workspace::new(), "");
    move_blocks(&test);
    test.buy_and_prove();
    move_blocks(&test);
    check_old_history(&test, 2);
    test.call("cluster stop");
    assert_eq!(test.call("audit --rematch")["fill_count"], 2);
}
