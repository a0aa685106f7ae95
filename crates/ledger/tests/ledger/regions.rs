//! The members' declared regions.

use bexley_ledger::fixtures::{TestChain, TestConfig, TestGenesis};
use bexley_types::*;

use crate::support::*;

fn parse_names(names: &[&str]) -> Vec<RegionName> {
    names.iter().map(|name| name.parse().unwrap()).collect()
}

fn create_regional_chain() -> TestChain {
    let regions = [parse_names(&["a", "a", "b"]), parse_names(&["b", "a", "a"])];
    TestChain::new(create_crypto(), TestConfig { regions, ..TestConfig::default() })
}

fn declare_region(member: &Member, name: &str) -> MemberRegion {
    MemberRegion { node_key: member.node_key, region: name.parse().unwrap() }
}

/// Returns the validators' regions in member order, and then the matchers' main region.
fn format_regions(chain: &TestChain) -> String {
    let head = chain.ledger.create_head();
    let regions = head.get_epoch_regions(chain.validators.set.epoch).unwrap();
    let names = chain.validators.set.members.iter().map(|it| regions.validators.get(&it.node_key));
    (names.chain([regions.matcher_region.as_ref()]))
        .map(|name| name.map_or("-".into(), RegionName::to_string))
        .collect()
}

#[test]
fn validators_keep_their_keys_and_get_new_regions_with_the_next_epoch() {
    let mut chain = create_regional_chain();
    assert_eq!(format_regions(&chain), "aab-a");
    let (change, next) = chain.create_validator_change(0..0);
    let matchers = &chain.genesis.matchers.set.members;
    let regions =
        vec![declare_region(&next.set.members[3], "c"), declare_region(&matchers[1], "b")];
    let operation = GovernanceOperation::for_validator_change(change, regions);
    assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    assert_eq!(format_regions(&chain), "aab-a");
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    chain.complete_validator_change(next);
    assert_eq!(format_regions(&chain), "aabcb");
    chain.rotate_validators(4..5);
    assert_eq!(format_regions(&chain), "-abcb");
}

#[test]
fn a_replaced_schedule_leaves_no_region_behind() {
    let mut chain = create_regional_chain();
    let (change, next) = chain.create_validator_change(0..0);
    let regions = vec![declare_region(&next.set.members[1], "c")];
    let operation = GovernanceOperation::for_validator_change(change, regions);
    assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    chain.rotate_validators(4..5);
    assert_eq!(format_regions(&chain), "-ab-a");
}

#[test]
fn a_repeated_or_unknown_node_key_changes_nothing() {
    let mut chain = create_regional_chain();
    let (change, next) = chain.create_validator_change(4..5);
    let set = chain.genesis.create_matchers(Epoch(1), 4..8).set;
    let removed = declare_region(&chain.validators.set.members[0], "a");
    let repeat = |member| vec![declare_region(member, "a"); 2];
    for operation in [
        GovernanceOperation::for_validator_change(change.clone(), vec![removed.clone()]),
        GovernanceOperation::for_validator_change(change, repeat(&next.set.members[0])),
        GovernanceOperation::for_matcher_set(set.clone(), vec![removed]),
        GovernanceOperation::for_matcher_set(set.clone(), repeat(&set.members[0])),
    ] {
        assert_eq!(run_proposal(&mut chain, operation), Err(ErrorCode::InvalidRegions.into()));
        let view = chain.ledger.get_view();
        assert_eq!((view.scheduled_set, view.scheduled_validators), (None, None));
    }
}

#[test]
fn the_matcher_region_follows_the_active_matchers_within_a_validator_epoch() {
    let mut chain = create_regional_chain();
    let find_name = |chain: &TestChain| {
        chain.ledger.create_head().find_matcher_region().map(RegionName::to_string)
    };
    let expected_status = EpochStatus::Active;
    let closure =
        GovernanceOperation::CloseEpoch { epoch: Epoch(0), expected_status, drain_period_us: 0 };
    assert_eq!(run_proposal(&mut chain, closure), APPLIED);
    assert_eq!(find_name(&chain).unwrap(), "a");
    let set = chain.genesis.create_matchers(Epoch(1), 4..8).set;
    let regions = set.members.iter().map(|member| declare_region(member, "b")).collect();
    let operation = GovernanceOperation::for_matcher_set(set, regions);
    assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    chain.commit_block(1, &[], &[]).unwrap();
    assert_eq!(find_name(&chain).unwrap(), "b");
    assert_eq!(format_regions(&chain), "aab-a");
}

#[test]
fn a_genesis_ledger_holds_only_its_members_regions() {
    let genesis = TestGenesis::new(create_crypto(), TestConfig::default());
    let mut builder = genesis.config.create_builder(&genesis.crypto);
    builder.add_account(genesis.issuer.get_public_key(), LedgerTime(0), &[]);
    let others = genesis.create_matchers(Epoch(1), 4..8).set.members;
    builder.set_regions(&others, &[], &[(others[0].node_key, "a".parse().unwrap())].into());
    let error = genesis.restore_ledger(builder.build()).err().unwrap();
    assert!(error.to_string().contains("regions"), "{error}");
}

#[test]
fn a_malformed_name_does_not_decode() {
    for name in ["", "Frankfurt", "a b", &"a".repeat(33)] {
        assert!(decode_value::<RegionName>(&encode_value(&name)).is_err(), "{name:?}");
    }
}
