//! A ledger with more assets and markets than rules version 3 allows.

use std::fs;

use serde_json::Value;

use crate::support::TestCluster;

const PROPOSE: &str = "governance propose change-listings --file changes.txt --output";

fn execute_changes(test: &TestCluster, name: &str, lines: impl Iterator<Item = String>) -> Value {
    fs::write(test.get_path("changes.txt"), Vec::from_iter(lines).join("\n")).unwrap();
    let proposal = test.call(&format!("{PROPOSE} {name}"));
    for index in 0..2 {
        test.call(&format!(
            "governance sign {name} --key net/keys/governance-{index}.key --output {name}{index}"
        ));
    }
    test.call(&format!("governance submit {name} --approvals {name}0 {name}1"));
    proposal
}

#[test]
fn one_proposal_lists_a_thousand_markets_and_another_retires_them() {
    let test = TestCluster::start("--markets 5000");
    let key = test.create_key("issuer.key");
    let list_market = |asset| {
        format!(
            "list-market --base-asset {asset} --quote-asset 0 --base-atoms-per-lot 1000 --quote-atoms-per-tick-lot 1 \
         --max-price-ticks 1000 --max-quantity-lots 1000 --maker-ppm 0 --taker-ppm 0"
        )
    };
    for (line, expected) in [
        (list_market(5_001), "change 2 is invalid: asset 5001 is not listed"),
        (list_market(2), "market 5000: a market of base_asset"),
        (
            "set-fee-account --account 1".into(),
            "line 3 of changes.txt is invalid: this operation needs",
        ),
    ] {
        fs::write(test.get_path("changes.txt"), format!("delist-market --market 0\n\n{line}"))
            .unwrap();
        test.assert_call_failure(&format!("{PROPOSE} invalid"), expected);
    }
    let lines = (5_001..6_001).flat_map(|asset| {
        [
            format!("list-asset --symbol NEW{asset} --decimals 6 --issuer-key {key}"),
            list_market(asset),
        ]
    });
    assert!(execute_changes(&test, "listing", lines).to_string().contains("USD per NEW6000"));
    let order =
        "order place --account 0 --market 5999 --side buy --price-ticks 1 --quantity-lots 1";
    // The proposal is final before the order log has it.
    crate::support::wait_until("the matchers list the market", || {
        test.is_call_successful("market book --market 5999")
    });
    test.call(order);
    let page = test.call("ledger --from-id 5999 --limit 10");
    assert_eq!(
        (&page["market_count"], &page["assets"][1]["asset"]["symbol"]),
        (&6_000.into(), &"NEW6000".into())
    );
    assert_eq!(page["settings"]["encryption_keys"], serde_json::json!([key, key]));
    assert!(test.run_text("ledger --directory net").contains("continue with --from-id 4096"));

    execute_changes(
        &test,
        "retirement",
        (5_000..6_000).map(|it| format!("delist-market --market {it}")),
    );
    assert_eq!(
        test.call("ledger --from-id 4999 --limit 2")["delisted_markets"],
        serde_json::json!([5_000])
    );
    crate::support::wait_until("the order is removed", || {
        test.call("market book --market 5999")["bids"] == serde_json::json!([])
    });
    test.call("audit");
}
