use bexley_types::{Amount, AssetId, FeeRates, Market, MarketStatus};
use tempfile::NamedTempFile;

use super::*;

const HEADER: &str =
    "time_us,account,action,client_order_id,market,side,time_in_force,price_ticks,quantity_lots\n";
const ROWS: &str = "0,17,place,1,0,buy,gtc,100,25\n10,3,place,1,0,sell,ioc,90,2\n\
                    40,17,amend,1,0,,,100,10\n90,17,cancel,1,0,,,,\n95,17,cancel_all,,0,,,,\n";
const MARKET: Market = Market {
    base_asset: AssetId(1),
    quote_asset: AssetId(0),
    base_atoms_per_lot: 1_000,
    quote_atoms_per_tick_lot: 10,
    max_price_ticks: u64::MAX / 10,
    max_quantity_lots: 1_000,
    fee_rates: FeeRates { maker_ppm: 0, taker_ppm: 0 },
    status: MarketStatus::Open,
};

fn create_file(text: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(file.path(), text).unwrap();
    file
}

fn read_rows(text: &str) -> anyhow::Result<Vec<TraceRow>> {
    let file = create_file(text);
    let mut reader = TraceReader::open(file.path())?;
    std::iter::from_fn(|| reader.read_row().transpose()).collect()
}

#[test]
fn writes_the_text_that_it_read() {
    let (text, file) = (format!("{HEADER}{ROWS}"), create_file(""));
    let mut writer = TraceWriter::create(file.path()).unwrap();
    read_rows(&text).unwrap().iter().for_each(|row| writer.write_row(row).unwrap());
    assert_eq!(writer.finish().unwrap(), 5);
    assert_eq!(std::fs::read_to_string(file.path()).unwrap(), text);
}

#[test]
fn reads_spreadsheet_variants_identically() {
    let text = format!("{HEADER}{ROWS}");
    let reverse_fields = |line: &str| line.rsplit(',').collect::<Vec<_>>().join(",") + "\n";
    let variants = [
        text.replace('\n', "\r\n"),
        format!("\u{feff}{text}"),
        text.to_uppercase(),
        text.replace(",100,", ",100.0,"),
        text.replace('\n', "\n\n,,,,,,,,\n  \n"),
        text.replace(',', " , "),
        text.replace(',', ";"),
        text.replace(',', "\t"),
        text.replace("gtc", "\"gtc\""),
        text.replace(",,,,\n", "\n"),
        text.lines().map(reverse_fields).collect(),
    ];
    for variant in variants {
        assert_eq!(read_rows(&variant).unwrap(), read_rows(&text).unwrap(), "{variant:?}");
    }
}

#[test]
fn errors_name_the_line_and_the_value() {
    let cases = [
        ("5,1,place,1,0,long,gtc,1,1", "side is \"long\""),
        ("5,1,place,1,0,buy,gtc,1.5,1", "price_ticks is \"1.5\""),
        ("5,1,place,1,0,buy,gtc,1,000,1", "the row has 10 fields"),
        ("5,1,place,1,65536,buy,gtc,1,1", "market is \"65536\""),
        ("5,1,cancel_all,,,,,,", "market is \"\""),
        ("4,1,cancel,1,0,,,,", "time_us 4 is before"),
    ];
    for (row, expected) in cases {
        for line_ending in ["\n", "\r\n"] {
            let text = format!("{HEADER}5,1,cancel,1,0,,,,\n\n{row}\n").replace('\n', line_ending);
            let message = format!("{:#}", read_rows(&text).unwrap_err());
            assert!(message.contains(&format!("line 4: {expected}")), "{message}");
        }
    }
    assert!(format!("{:#}", read_rows(ROWS).unwrap_err()).contains("line 1: no column time_us"));
}

#[test]
fn funds_each_order_and_both_sides_of_an_amend() {
    let file = create_file(&format!("{HEADER}{ROWS}"));
    let expected = TraceFunding {
        locked_amounts: vec![
            (AccountId(3), AssetId(1), Amount(2_000)),
            (AccountId(17), AssetId(0), Amount(35_000)),
            (AccountId(17), AssetId(1), Amount(10_000)),
        ],
        max_open_orders_per_account: 2,
        allowance_multipliers: Vec::new(),
        duration_us: 95,
    };
    assert_eq!(compute_trace_funding(file.path(), 18, &mut [MARKET]).unwrap(), expected);
}

#[test]
fn raises_market_limits_and_funds_an_order_above_them() {
    let file = create_file(&format!("{HEADER}0,1,place,1,0,sell,gtc,5,1000001\n"));
    let mut markets = [MARKET];
    let funding = compute_trace_funding(file.path(), 2, &mut markets).unwrap();
    assert_eq!(markets, [Market { max_quantity_lots: 1_000_001, ..MARKET }]);
    let atoms = MARKET.compute_base_amount(1_000_001).unwrap();
    assert_eq!(funding.locked_amounts, [(AccountId(1), MARKET.base_asset, atoms)]);
}

#[test]
fn allows_twice_the_busiest_second_of_each_account() {
    let create_rows = |(time_us, account, row_count): (u64, u32, usize)| {
        format!("{time_us},{account},cancel,1,0,,,,\n").repeat(row_count)
    };
    let rows = [(0, 1, 25), (0, 2, 100), (1_000_000, 1, 25), (1_000_000, 2, 30)].map(create_rows);
    let file = create_file(&format!("{HEADER}{}", rows.concat()));
    let funding = compute_trace_funding(file.path(), 3, &mut [MARKET]).unwrap();
    assert_eq!(funding.allowance_multipliers, [(AccountId(2), 4)]);
}

#[test]
fn refuses_a_trace_that_the_cluster_cannot_fund() {
    let cases = [
        ("0,2,cancel,1,0", "line 2: account 2 is not below"),
        ("0,0,place,1,1,buy,gtc,1,1", "line 2: market 1 is not below"),
        ("0,0,place,1,0,buy,gtc,1000000000000000000,2", "more than 2^64 - 1 atoms"),
        ("0,0,cancel,1,1", "line 2: market 1 is not below"),
        ("0,0,place,1,0,buy,gtc,0,1", "line 2: price_ticks 0 and quantity_lots 1 must"),
        ("0,0,amend,1,0,,,5,0", "line 2: price_ticks 5 and quantity_lots 0 must"),
    ];
    for (row, expected) in cases {
        let file = create_file(&format!("{HEADER}{row}\n"));
        let error = compute_trace_funding(file.path(), 2, &mut [MARKET]).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn reads_the_documented_example() {
    let page = include_str!("../../../../docs/benchmarking.md");
    let (example, _) = page.split_once("```csv\n").unwrap().1.split_once("```").unwrap();
    assert_eq!(read_rows(example).unwrap().len(), 4);
}
