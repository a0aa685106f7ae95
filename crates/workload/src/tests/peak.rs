use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::peak::MARKET_MAKER_COUNT;

/// The busy interval is from second 16 to second 22.
fn create_peak_arguments(profile: Profile) -> GenerateArguments {
    GenerateArguments {
        rate: 6_000,
        seconds: 30,
        peak_seconds: 6,
        resting_orders: 15_000,
        markets: 200,
        ..create_arguments(profile)
    }
}

fn assert_ratios<const N: usize>(shape: &Shape, ratios: [(f64, f64); N]) {
    for (ratio, expected) in ratios {
        assert!((ratio / expected - 1.0).abs() < 0.05, "{ratio} is not {expected}: {shape:?}");
    }
}

fn assert_rate_factors(arguments: &GenerateArguments, peak_factors: [f64; 6]) {
    let expected = [&[1.0; 16][..], &peak_factors, &[1.0; 8]].concat();
    for (second, factor) in count_rows_per_second(arguments).into_iter().enumerate() {
        assert!(
            (factor - expected[second]).abs() < 0.08,
            "second {second} has the factor {factor}"
        );
    }
}

fn list_orders(arguments: &GenerateArguments) -> impl Iterator<Item = (TraceRow, NewOrder)> {
    generate_rows(arguments).into_iter().filter_map(|row| match row.action {
        Action::Place(order) => Some((row, order)),
        _ => None,
    })
}

#[test]
fn the_peak_has_twice_the_rate() {
    let arguments = create_peak_arguments(Profile::Peak);
    assert_rate_factors(&arguments, [2.0; 6]);
    assert_rate_factors(&GenerateArguments { peak_seconds: 0, ..arguments }, [1.0; 6]);
}

#[test]
fn peak_keeps_its_mix_and_its_resting_orders_before_during_and_after_the_peak() {
    // Market 0 has a Zipf share of 0.17 among 200 markets.
    for (interval_seconds, busiest_share) in [(10..16, 0.17), (16..22, 2.0 / 3.0), (22..30, 0.17)] {
        let shape = measure_interval_shape(create_peak_arguments(Profile::Peak), interval_seconds);
        let ratios = [
            (shape.fill_count / shape.action_count, 1.0 / 3.0),
            (1.0 - shape.place_count / shape.action_count, 0.4),
            (shape.busiest_market_count / shape.action_count, busiest_share),
            (shape.resting_count, 15_000.0),
        ];
        assert_ratios(&shape, ratios);
        assert!(shape.not_resting_count / shape.action_count < 0.04, "{shape:?}");
    }
}

#[test]
fn a_few_market_makers_quote_in_thousands_of_markets() {
    let arguments = GenerateArguments {
        rate: 15_000,
        accounts: 1_000_000,
        markets: 10_000,
        resting_orders: 3_000_000,
        ..create_peak_arguments(Profile::Peak)
    };
    let mut quoted_markets: BTreeMap<AccountId, BTreeSet<MarketId>> = BTreeMap::new();
    for (row, order) in list_orders(&arguments) {
        quoted_markets.entry(row.account).or_default().insert(order.market);
    }
    let maker_count = quoted_markets.values().filter(|markets| markets.len() > 3_000).count();
    assert_eq!(maker_count, MARKET_MAKER_COUNT as usize);
}

#[test]
fn a_cascade_rises_to_twice_the_rate_and_removes_orders() {
    let arguments = create_peak_arguments(Profile::Cascade);
    assert_rate_factors(&arguments, [1.25, 1.75, 2.0, 2.0, 1.75, 1.25]);
    let shape = measure_interval_shape(arguments, 18..20);
    let ratios = [
        (shape.fill_count / shape.action_count, 0.44),
        (1.0 - shape.place_count / shape.action_count, 0.4),
    ];
    assert_ratios(&shape, ratios);
    assert!(shape.resting_count < 13_500.0, "{shape:?}");
}

#[test]
fn a_cascade_spreads_from_the_busiest_market_to_162() {
    // No bid outside the cascade is more than 2,000 ticks below the mid price.
    let mut first_times_us = BTreeMap::new();
    for (row, order) in list_orders(&create_peak_arguments(Profile::Cascade)) {
        let is_bid = order.side == Side::Buy && order.time_in_force != TimeInForce::Ioc;
        if is_bid && order.price_ticks < population::MID_PRICE_TICKS - 2_000 {
            first_times_us.entry(order.market.0).or_insert(row.time_us);
        }
    }
    assert!(first_times_us.keys().copied().eq(0..162), "{first_times_us:?}");
    let seconds = [0, 161].map(|market| first_times_us[&market] as f64 / SECOND_US as f64);
    assert!((16.0..17.0).contains(&seconds[0]) && seconds[1] > 17.9, "{seconds:?}");
}

#[test]
fn rejects_a_peak_longer_than_the_trace_and_too_few_accounts() {
    let arguments = create_peak_arguments(Profile::Peak);
    let get_error = |arguments| TraceGenerator::new(&arguments).err().unwrap().to_string();
    assert_eq!(
        get_error(GenerateArguments { peak_seconds: 31, ..arguments.clone() }),
        "--peak-seconds 31 is above --seconds 30"
    );
    assert_eq!(
        get_error(GenerateArguments { accounts: 9, ..arguments }),
        "--accounts 9 is below this profile's minimum of 10"
    );
}

#[test]
fn the_smallest_sizes_replay_without_rejections() {
    for profile in [Profile::Peak, Profile::Cascade] {
        let arguments =
            GenerateArguments { rate: 500, accounts: 10, markets: 1, ..create_arguments(profile) };
        assert!(measure_shape(arguments).fill_count > 500.0);
    }
}
