mod peak;

use std::ops::Range;

use bexley_crypto::{FakeCrypto, derive_test_seed};
use bexley_ledger::fixtures::order_log::{create_log_block, create_request};
use bexley_ledger::fixtures::{TestConfig, TestGenesis};
use bexley_matching::MatchingEngine;
use bexley_types::{client_protocol::BalanceView, *};

use super::*;
use crate::trace::compute_trace_funding;

fn create_arguments(profile: Profile) -> GenerateArguments {
    GenerateArguments {
        profile,
        seed: 7,
        rate: 20_000,
        seconds: 5,
        accounts: 5_000,
        markets: 20,
        burst_at_seconds: None,
        sweep_at_seconds: None,
        sweep_fills: 40_000,
        cancel_percent: None,
        peak_seconds: 2,
        resting_orders: 5_000,
        output: PathBuf::new(),
    }
}

fn generate_rows(arguments: &GenerateArguments) -> Vec<TraceRow> {
    TraceGenerator::new(arguments).unwrap().collect()
}

#[test]
fn the_seed_determines_the_trace() {
    for &profile in Profile::value_variants() {
        let arguments = create_arguments(profile);
        let rows = generate_rows(&arguments);
        assert!(rows == generate_rows(&arguments));
        assert!(rows != generate_rows(&GenerateArguments { seed: 8, ..arguments }));
    }
}

#[test]
fn a_burst_has_five_times_the_rate_for_one_second() {
    let arguments =
        GenerateArguments { burst_at_seconds: Some(2), ..create_arguments(Profile::FillHeavy) };
    let mut row_counts = [0.0f64; 5];
    for row in generate_rows(&arguments) {
        row_counts[(row.time_us / SECOND_US) as usize] += 1.0;
    }
    assert_eq!(row_counts.map(|count| (count / 2_000.0).round()), [10.0, 10.0, 50.0, 10.0, 10.0]);
}

#[test]
fn added_cancels_name_earlier_orders() {
    let arguments =
        GenerateArguments { cancel_percent: Some(5), ..create_arguments(Profile::FillHeavy) };
    let (mut placed, mut cancel_count) = (std::collections::BTreeSet::new(), 0);
    for row in generate_rows(&arguments) {
        match row.action {
            Action::Place(order) => assert!(placed.insert((row.account, order.client_order_id))),
            Action::Cancel { client_order_id, .. } => {
                assert!(placed.remove(&(row.account, client_order_id)));
                cancel_count += 1;
            }
            action => panic!("unexpected {action:?}"),
        }
    }
    assert!((3_400..4_400).contains(&cancel_count), "{cancel_count}");
}

#[derive(Debug, Default)]
struct Shape {
    action_count: f64,
    place_count: f64,
    fill_count: f64,
    max_order_fill_count: u32,
    resting_count: f64,
    busiest_market_count: f64,
    busiest_account_count: f64,
    not_resting_count: f64,
}

/// Runs the trace through the matching engine on the funds that `compute_trace_funding` gives it.
/// Each account is delayed by up to 5.5 ms, as if it used one of 12 matchers.
fn measure_shape(arguments: GenerateArguments) -> Shape {
    measure_interval_shape(arguments, 0..u64::MAX)
}

/// Like `measure_shape`, but stops at the end of `interval_seconds` and counts only its actions.
fn measure_interval_shape(arguments: GenerateArguments, interval_seconds: Range<u64>) -> Shape {
    let file = tempfile::NamedTempFile::new().unwrap();
    let arguments = GenerateArguments { output: file.path().to_owned(), ..arguments };
    generate_trace(&arguments).unwrap();
    let genesis = create_funded_genesis(&arguments);
    let mut rows = generate_rows(&arguments);
    rows.retain(|row| row.time_us / SECOND_US < interval_seconds.end);
    rows.sort_by_key(|row| row.time_us + u64::from(row.account.0 % 12) * 500);
    let anchor =
        BlockHeader::create_order_log_anchor(&BlockHeader::from_genesis(&genesis.header), Epoch(0));
    let requests = rows.iter().zip(0..).map(|(row, request_id)| {
        let mut signed = create_request(row.account, request_id, row.action);
        signed.request.public_key = genesis.create_owner(row.account).get_public_key();
        signed.request.expires_at = anchor.timestamp.add_us(SECOND_US);
        signed
    });
    let block = create_log_block(&genesis, &anchor, 0, requests.collect());
    let mut engine = MatchingEngine::new(genesis.create_ledger(), &anchor);
    let result = engine.execute_block(&block.block, &block.payloads).unwrap();
    let is_measured = |row: &TraceRow| interval_seconds.contains(&(row.time_us / SECOND_US));
    let mut shape = Shape::default();
    let results = rows.iter().zip(result.results[0].to_vec());
    for (row, result) in results.filter(|(row, _)| is_measured(row)) {
        shape.action_count += 1.0;
        match result.as_ref().unwrap().results[0] {
            Ok(ActionEffect::Order(effect)) => {
                shape.fill_count += f64::from(effect.fill_count);
                shape.max_order_fill_count = shape.max_order_fill_count.max(effect.fill_count)
            }
            Ok(_) => {}
            Err(ActionError::OrderNotResting { .. }) => shape.not_resting_count += 1.0,
            Err(error) => panic!("{row:?} was rejected: {error}"),
        }
        let (Action::Place(NewOrder { market, .. })
        | Action::Amend { market, .. }
        | Action::Cancel { market, .. }) = row.action
        else {
            panic!("{row:?}")
        };
        shape.place_count += f64::from(matches!(row.action, Action::Place(_)));
        shape.busiest_market_count += f64::from(market == MarketId(0));
    }
    let views =
        (0..arguments.accounts).filter_map(|index| engine.get_trading_account(AccountId(index)));
    shape.resting_count = views.map(|view| view.open_orders.len() as f64).sum();
    rows.retain(is_measured);
    rows.sort_by_key(|row| row.account);
    let account_counts = rows.chunk_by(|left, right| left.account == right.account).map(<[_]>::len);
    shape.busiest_account_count = account_counts.max().unwrap() as f64;
    shape
}

fn create_funded_genesis(arguments: &GenerateArguments) -> TestGenesis {
    let crypto = FakeCrypto::new_shared();
    let mut config = TestConfig { market_count: arguments.markets, ..TestConfig::default() };
    let mut markets: Vec<_> = (1..=arguments.markets)
        .map(|asset| Market { base_asset: AssetId(asset), ..config.market })
        .collect();
    let funding =
        compute_trace_funding(&arguments.output, arguments.accounts, &mut markets).unwrap();
    config.parameters.max_open_orders_per_account = funding.max_open_orders_per_account;
    let mut balances = vec![Vec::new(); arguments.accounts as usize];
    for (account, asset, locked) in funding.locked_amounts {
        balances[account.0 as usize].push(BalanceView { asset, available: Amount::ZERO, locked });
    }
    let mut builder = config.create_builder(&crypto);
    for (balances, index) in balances.iter().zip(0..) {
        let owner = crypto.create_ed25519_signer(&derive_test_seed(0, AccountId(index)));
        builder.add_account(owner.get_public_key(), config.lock_deadline, balances);
    }
    TestGenesis::from_builder(crypto, config, builder)
}

#[test]
fn fill_heavy_has_one_fill_per_action() {
    let shape = measure_shape(create_arguments(Profile::FillHeavy));
    assert!(shape.fill_count / shape.action_count > 0.995, "{shape:?}");
    assert!((shape.fill_count + shape.resting_count) / shape.action_count > 0.999, "{shape:?}");
    assert!(shape.busiest_market_count / shape.action_count > 0.2, "{shape:?}");
    assert!(shape.busiest_account_count / shape.action_count > 0.05, "{shape:?}");
}

#[test]
fn quote_heavy_has_the_shape_of_a_real_venue() {
    let shape = measure_shape(create_arguments(Profile::QuoteHeavy));
    for (ratio, expected) in [
        (shape.fill_count / shape.place_count, 0.03),
        (shape.place_count / shape.action_count, 0.5),
        (shape.busiest_market_count / shape.action_count, 0.7),
        (shape.busiest_account_count / shape.action_count, 0.1),
        (shape.resting_count / shape.action_count, 0.33),
    ] {
        assert!((ratio / expected - 1.0).abs() < 0.12, "{ratio} is not {expected}: {shape:?}");
    }
}

#[test]
fn a_sweep_has_exactly_its_fill_count() {
    let arguments = GenerateArguments {
        sweep_at_seconds: Some(2),
        rate: 1_000,
        ..create_arguments(Profile::FillHeavy)
    };
    assert_eq!(measure_shape(arguments).max_order_fill_count, 40_000);
}

#[test]
fn mixed_has_a_third_of_a_fill_per_action() {
    let shape = measure_shape(create_arguments(Profile::Mixed));
    assert!((0.30..0.34).contains(&(shape.fill_count / shape.action_count)), "{shape:?}");
}

fn count_rows_per_second(arguments: &GenerateArguments) -> Vec<f64> {
    let mut row_counts = vec![0.0; arguments.seconds as usize];
    generate_rows(arguments)
        .iter()
        .for_each(|row| row_counts[(row.time_us / SECOND_US) as usize] += 1.0);
    row_counts.iter().map(|count| count / f64::from(arguments.rate)).collect()
}

#[test]
fn a_crash_has_two_fills_for_each_calm_action_during_ten_seconds() {
    let arguments =
        GenerateArguments { rate: 4_000, seconds: 65, ..create_arguments(Profile::Crash) };
    for (second, factor) in count_rows_per_second(&arguments).into_iter().enumerate() {
        let expected = if (39..49).contains(&second) { 2.5 } else { 1.0 };
        assert!((factor - expected).abs() < 0.1, "second {second} has the factor {factor}");
    }
    // The 55 calm seconds have 0.02 fills per action.
    let crash_fill_count = measure_shape(arguments).fill_count - 55.0 * 4_000.0 * 0.02;
    assert!(crash_fill_count >= 2.0 * 4_000.0 * 10.0, "{crash_fill_count}");
}

#[test]
fn bursts_reach_two_to_four_times_the_mean_rate() {
    let arguments =
        GenerateArguments { rate: 3_000, seconds: 120, ..create_arguments(Profile::Bursty) };
    let factors = count_rows_per_second(&arguments);
    let (bursts, others): (Vec<f64>, Vec<f64>) = factors.iter().partition(|&&factor| factor > 1.0);
    assert!((24..=40).contains(&bursts.len()), "{bursts:?}");
    assert!(bursts.iter().all(|factor| (1.9..3.95).contains(factor)), "{bursts:?}");
    assert!(others.iter().all(|factor| (0.35..0.48).contains(factor)), "{others:?}");
    assert!((factors.iter().sum::<f64>() / 120.0 - 1.0).abs() < 0.15);
    let shape = measure_shape(arguments);
    assert!(shape.fill_count / shape.action_count > 0.1, "{shape:?}");
}
