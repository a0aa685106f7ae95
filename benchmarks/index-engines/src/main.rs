//! Compares stores for the gateway's fills: `index-engines fjall[-sorted|-nofilter|-small]|redb|files FILL_COUNT DIRECTORY`.

use std::{fs::File, io::Write, os::unix::fs::FileExt, path::Path, time::Instant};

use rand::Rng;
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNT_COUNT: u64 = 2_000_000;
const PAGE_SIZE: usize = 100;
const RECORD_BYTES: usize = 104;

struct Fill {
    position: u64,
    id: u64,
    accounts: [u64; 2],
    record: [u8; RECORD_BYTES],
}

trait Store {
    fn append_block(&mut self, fills: &[Fill]);
    /// Reads the newest records of `account`, and returns their count.
    fn read_page(&self, account: u64) -> usize;
}

fn create_key(account: u64, position: u64) -> u128 {
    u128::from(account) << 64 | u128::from(position)
}

struct Fjall(fjall::Database, [fjall::Keyspace; 2], bool);

impl Store for Fjall {
    fn append_block(&mut self, fills: &[Fill]) {
        let mut batch = self.0.batch();
        for fill in fills {
            batch.insert(&self.1[0], fill.id.to_be_bytes(), fill.record);
        }
        let list_entries =
            |fill: &Fill| fill.accounts.map(|id| (create_key(id, fill.position), fill.id));
        let mut entries: Vec<_> = fills.iter().flat_map(list_entries).collect();
        if self.2 {
            entries.sort_unstable();
        }
        for (key, id) in entries {
            batch.insert(&self.1[1], key.to_be_bytes(), id.to_be_bytes());
        }
        batch.commit().unwrap();
    }

    fn read_page(&self, account: u64) -> usize {
        let ids = self.1[1].prefix(account.to_be_bytes()).rev().take(PAGE_SIZE);
        ids.filter_map(|id| self.1[0].get(id.value().unwrap()).unwrap()).count()
    }
}

struct Redb(redb::Database, u64);
const FILLS: TableDefinition<u64, &[u8; RECORD_BYTES]> = TableDefinition::new("fills");
const ACCOUNTS: TableDefinition<u128, u64> = TableDefinition::new("accounts");

impl Store for Redb {
    fn append_block(&mut self, fills: &[Fill]) {
        let mut transaction = self.0.begin_write().unwrap();
        self.1 += 1;
        // One durable commit per second of load.
        if self.1 % 40 != 0 {
            transaction.set_durability(redb::Durability::None).unwrap();
        }
        let mut records = transaction.open_table(FILLS).unwrap();
        let mut accounts = transaction.open_table(ACCOUNTS).unwrap();
        for fill in fills {
            records.insert(fill.id, &fill.record).unwrap();
            for account in fill.accounts {
                accounts.insert(create_key(account, fill.position), fill.id).unwrap();
            }
        }
        drop((records, accounts));
        transaction.commit().unwrap();
    }

    fn read_page(&self, account: u64) -> usize {
        let transaction = self.0.begin_read().unwrap();
        let records = transaction.open_table(FILLS).unwrap();
        let accounts = transaction.open_table(ACCOUNTS).unwrap();
        let ids = accounts.range(create_key(account, 0)..create_key(account + 1, 0)).unwrap();
        ids.rev()
            .take(PAGE_SIZE)
            .filter_map(|id| records.get(id.unwrap().1.value()).unwrap())
            .count()
    }
}

/// Fixed-size records, and each account's and market's record numbers in memory.
struct Files(File, Vec<Vec<u32>>, Vec<Vec<u32>>);

impl Store for Files {
    fn append_block(&mut self, fills: &[Fill]) {
        for fill in fills {
            fill.accounts.iter().for_each(|&id| self.1[id as usize].push(fill.position as u32));
            self.2[(fill.id >> 48) as usize].push(fill.position as u32);
        }
        self.0.write_all(&fills.iter().flat_map(|fill| fill.record).collect::<Vec<_>>()).unwrap();
    }

    fn read_page(&self, account: u64) -> usize {
        let offsets = self.1[account as usize].iter().map(|&n| n as u64 * RECORD_BYTES as u64);
        let read_record = |offset| self.0.read_exact_at(&mut [0; RECORD_BYTES], offset).ok();
        offsets.rev().take(PAGE_SIZE).filter_map(read_record).count()
    }
}

fn open_store(name: &str, directory: &Path) -> Box<dyn Store> {
    let path = directory.join(name);
    match name {
        _ if name.starts_with("fjall") => {
            let builder = fjall::Database::builder(path).cache_size(256 << 20).worker_threads(2);
            let database = builder.open().unwrap();
            let keyspaces = ["fills", "accounts"].map(|keyspace_name| {
                let mut options = fjall::KeyspaceCreateOptions::default();
                if name.contains("nofilter") && keyspace_name == "accounts" {
                    options = options.filter_policy(fjall::config::FilterPolicy::disabled());
                }
                if name.contains("small") {
                    options = options.max_memtable_size(16 << 20);
                }
                database.keyspace(keyspace_name, || options).unwrap()
            });
            Box::new(Fjall(database, keyspaces, name.contains("sorted")))
        }
        "redb" => {
            Box::new(Redb(redb::Builder::new().set_cache_size(256 << 20).create(path).unwrap(), 0))
        }
        _ => {
            let lists = |count| vec![Vec::new(); count];
            Box::new(Files(
                File::create_new(path).unwrap(),
                lists(ACCOUNT_COUNT as usize),
                lists(301),
            ))
        }
    }
}

fn draw_rank(count: u64) -> u64 {
    rand::rng().sample(rand_distr::Zipf::new(count as f64, 1.0).unwrap()) as u64
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let mut store = open_store(&arguments[1], arguments[3].as_ref());
    let draw_account = || draw_rank(ACCOUNT_COUNT) * 1_000_003 % ACCOUNT_COUNT;
    let (mut fill_counts, mut write_times) = ([0; 301], Vec::new());
    for block in 0..arguments[2].parse::<u64>().unwrap() / 1_500 {
        let create_fill = |position| {
            let (market, mut record) = (draw_rank(300), [0; RECORD_BYTES]);
            fill_counts[market as usize] += 1;
            rand::fill(&mut record[..32]);
            let id = market << 48 | fill_counts[market as usize];
            Fill { position, id, accounts: [draw_account(), draw_account()], record }
        };
        let fills: Vec<_> = (block * 1_500..(block + 1) * 1_500).map(create_fill).collect();
        let start_time = Instant::now();
        store.append_block(&fills);
        write_times.push(start_time.elapsed().as_secs_f64());
    }
    let time_read = |_| {
        let (account, start_time) = (draw_account(), Instant::now());
        assert!(store.read_page(account) <= PAGE_SIZE);
        start_time.elapsed().as_secs_f64()
    };
    let read_times: Vec<_> = (0..5_000).map(time_read).collect();
    let rate = 1_500.0 * write_times.len() as f64 / write_times.iter().sum::<f64>();
    let [write_ms, read_ms] = [write_times, read_times].map(|mut times| {
        times.sort_by(f64::total_cmp);
        [50, 99].map(|percentile| times[times.len() * percentile / 100] * 1e3)
    });
    println!("{}: {rate:.0} fills/s, block ms {write_ms:.1?}, page ms {read_ms:.2?}", arguments[1]);
}
