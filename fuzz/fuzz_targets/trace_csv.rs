//! A trace file, through the reader and the funding computation.
#![no_main]

use bexley_fuzz::create_input_file;
use bexley_ledger::fixtures::TestConfig;
use bexley_workload::trace::compute_trace_funding;

const SEED: &str = "\
time_us,account,action,client_order_id,market,side,time_in_force,price_ticks,quantity_lots
0,1,place,1,0,buy,gtc,100,5
1,2,place,1,1,sell,ioc,99,18446744073709551
2,1,amend,1,0,,,101,6
3,1,cancel,1,0,,,,
4,2,cancel_all,,,,,,
";

fn run_input(input: &[u8]) {
    let mut markets = [TestConfig::default().market; 2];
    _ = compute_trace_funding(create_input_file(input).path(), 8, &mut markets);
}

bexley_fuzz::define_target!(run_input, || vec![SEED.into()]);
