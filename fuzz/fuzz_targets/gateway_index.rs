//! The values and the fill log of a gateway's index. Each item replaces one of them, which its
//! first byte selects. The database checksums the new value, so only the decoder can refuse it.
#![no_main]

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
    thread,
    time::Duration,
};

use bexley_api as api;
use bexley_fuzz::{gateway::commit_trades, gateway_cluster::MockCluster, split_items};
use bexley_gateway::{Backend, index::*};
use bexley_types::{AccountId, BlockHeight, MarketId, SECOND_US};
use fjall::{Database, KeyspaceCreateOptions};
use tempfile::TempDir;

const MARKET: MarketId = MarketId(0);

enum Location {
    Key { keyspace: String, key: Vec<u8> },
    FillLog(PathBuf),
}

struct Original {
    values: Vec<(Location, Vec<u8>)>,
    fills: Vec<FillRecord>,
}

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let (cluster, directory) = (MockCluster::new(Default::default()), TempDir::new().unwrap());
    commit_trades(&cluster);
    let (index, mut fills) = (Index::open(directory.path(), 0).unwrap(), Vec::new());
    for block in (1..).map_while(|height| cluster.read_local_block(BlockHeight(height))) {
        let entries = BlockEntries::new(&block);
        fills.extend_from_slice(&entries.fills);
        index.stage_block(entries);
        // Each write is then due to include a checkpoint.
        thread::sleep(Duration::from_secs(1));
        index.write_staged_block().unwrap();
    }
    drop(index);
    Original { values: read_values(directory.path()), fills }
});

fn open_database(directory: &Path) -> Database {
    Database::builder(directory.join("keys")).worker_threads(1).open().unwrap()
}

fn read_values(directory: &Path) -> Vec<(Location, Vec<u8>)> {
    let (database, mut values) = (open_database(directory), Vec::new());
    let mut names = database.list_keyspace_names();
    names.sort();
    for name in names {
        for entry in database.keyspace(&name, KeyspaceCreateOptions::default).unwrap().iter() {
            let (key, value) = entry.into_inner().unwrap();
            let location = Location::Key { keyspace: name.to_string(), key: key.to_vec() };
            values.push((location, value.to_vec()));
        }
    }
    for entry in fs::read_dir(directory.join("fills")).unwrap().flatten() {
        values.push((Location::FillLog(entry.file_name().into()), fs::read(entry.path()).unwrap()));
    }
    values
}

fn write_values(directory: &Path, input: &[u8]) {
    let mut values: Vec<&[u8]> = ORIGINAL.values.iter().map(|(_, value)| &value[..]).collect();
    for (selector, value) in split_items(input).filter_map(<[u8]>::split_first) {
        values[usize::from(*selector) % ORIGINAL.values.len()] = value;
    }
    let database = open_database(directory);
    fs::create_dir(directory.join("fills")).unwrap();
    for ((location, _), value) in ORIGINAL.values.iter().zip(values) {
        match location {
            Location::Key { keyspace, key } => {
                let keyspace = database.keyspace(keyspace, KeyspaceCreateOptions::default);
                keyspace.unwrap().insert(key, value).unwrap();
            }
            Location::FillLog(name) => {
                fs::write(directory.join("fills").join(name), value).unwrap()
            }
        }
    }
}

/// A read may fail or miss a fill, but never returns one that was not written.
fn read_fills(index: &Index) {
    let check_record = |record: &FillRecord| assert!(ORIGINAL.fills.contains(record), "{record:?}");
    for cursor in &ORIGINAL.fills {
        if let Ok(FillLookup::Final(record)) = index.find_fill(cursor.id) {
            check_record(&record);
        }
        for scope in [FillScope::Market(MARKET), FillScope::Account(AccountId(1), Some(MARKET))] {
            for range in [PageRange::After(Some(*cursor)), PageRange::Before(Some(*cursor))] {
                let page = index.list_fills(scope, range, 3);
                page.iter().flat_map(|page| &page.items).for_each(check_record);
            }
        }
    }
}

fn run_input(input: &[u8]) {
    let directory = TempDir::new().unwrap();
    write_values(directory.path(), input);
    let Ok(index) = Index::open(directory.path(), 1) else { return };
    read_fills(&index);
    _ = index.find_receipt_height(MARKET, 1);
    for range in [PageRange::After(None), PageRange::Before(None)] {
        let page = index.list_blocks(range, 9);
        page.iter().flat_map(|page| &page.items).for_each(|it| _ = api::BlockSummary::from(it));
    }
    for interval_s in [1, 15, 60] {
        let candles = index.list_candles(MARKET, interval_s, 0..u64::MAX).unwrap_or_default();
        candles.into_iter().for_each(|candle| _ = api::Candle::from(candle));
    }
    _ = index.summarize_day(MARKET, ORIGINAL.fills[0].log_time.0 / SECOND_US + 60);
}

bexley_fuzz::define_target!(run_input, || {
    let values = ORIGINAL.values.iter().zip(0_u8..);
    values.map(|((_, value), selector)| [&[selector], &value[..]].concat()).collect()
});
