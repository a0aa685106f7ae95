//! Parses a trace. Columns are found by name; letter case, spaces around a value, empty rows and
//! line endings are ignored. The header selects commas, semicolons or tabs. Anything else that is unexpected is an error that names the line.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use bexley_types::{
    AccountId, Action, ClientOrderId, MarketId, NewOrder, SelfTradeMode, Side, TimeInForce,
};
use csv::ByteRecord;

use super::{COLUMN_NAMES, TraceRow};

/// An index into [`COLUMN_NAMES`].
#[derive(Clone, Copy)]
enum Column {
    TimeUs,
    Account,
    Action,
    ClientOrderId,
    Market,
    Side,
    TimeInForce,
    PriceTicks,
    QuantityLots,
}

type ActionParser = fn(&TraceReader) -> Result<Action>;

const ACTIONS: [(&str, ActionParser); 4] = [
    ("place", TraceReader::parse_place),
    ("cancel", TraceReader::parse_cancel),
    ("amend", TraceReader::parse_amend),
    ("cancel_all", TraceReader::parse_cancel_all),
];
const DELIMITERS: [u8; 3] = *b",;\t";
const SIDES: [(&str, Side); 2] = [("buy", Side::Buy), ("sell", Side::Sell)];
const TIMES_IN_FORCE: [(&str, TimeInForce); 4] = [
    ("gtc", TimeInForce::Gtc),
    ("ioc", TimeInForce::Ioc),
    ("fok", TimeInForce::Fok),
    ("post_only", TimeInForce::PostOnly),
];

pub struct TraceReader {
    path: PathBuf,
    byte_count: u64,
    records: csv::Reader<File>,
    record: ByteRecord,
    /// The field index of each of [`COLUMN_NAMES`].
    field_indexes: [usize; COLUMN_NAMES.len()],
    header_field_count: usize,
    previous_time_us: u64,
}

/// Returns the first of `DELIMITERS` that the first line with a value contains.
fn find_delimiter(file: &File) -> io::Result<u8> {
    let mut prefix = [0; 1_024];
    let length = file.read_at(&mut prefix, 0)?;
    let mut lines = prefix[..length].split(|byte| b"\r\n".contains(byte));
    let header = lines.find(|line| line.iter().any(u8::is_ascii_alphabetic)).unwrap_or_default();
    Ok(DELIMITERS.into_iter().find(|delimiter| header.contains(delimiter)).unwrap_or(b','))
}

fn describe_read_failure(path: &Path) -> String {
    format!("cannot read trace {}", path.display())
}

impl TraceReader {
    pub fn open(path: &Path) -> Result<Self> {
        let file =
            File::open(path).with_context(|| format!("cannot open trace {}", path.display()))?;
        let delimiter = find_delimiter(&file).with_context(|| describe_read_failure(path))?;
        let mut reader = Self {
            path: path.to_owned(),
            byte_count: file.metadata()?.len(),
            records: (csv::ReaderBuilder::new().has_headers(false).flexible(true))
                .delimiter(delimiter)
                .buffer_capacity(1 << 20)
                .from_reader(file),
            record: ByteRecord::new(),
            field_indexes: Default::default(),
            header_field_count: 0,
            previous_time_us: 0,
        };
        ensure!(reader.read_record()?, "trace {} has no header row", path.display());
        reader.parse_header().with_context(|| reader.describe_position())?;
        Ok(reader)
    }

    /// Returns `None` at the end of the file.
    pub fn read_row(&mut self) -> Result<Option<TraceRow>> {
        if !self.read_record()? {
            return Ok(None);
        }
        let row = self.parse_row().with_context(|| self.describe_position())?;
        self.previous_time_us = row.time_us;
        Ok(Some(row))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_byte_offset(&self) -> u64 {
        self.records.position().byte()
    }

    /// Names the file and the line of the last row. It rereads the file, because the CSV parser's
    /// own line count excludes the empty lines before a row.
    pub fn describe_position(&self) -> String {
        let last_byte_offset = self.get_byte_offset().saturating_sub(1);
        let line_number = File::open(&self.path).map_or(self.records.position().line(), |file| {
            let prefix = std::io::Read::take(BufReader::new(file), last_byte_offset);
            prefix.split(b'\n').count().max(1) as u64
        });
        format!("trace {} line {line_number}", self.path.display())
    }

    /// Reads the next record that has a value.
    fn read_record(&mut self) -> Result<bool> {
        while (self.records.read_byte_record(&mut self.record))
            .with_context(|| describe_read_failure(&self.path))?
        {
            if !self.record.as_slice().trim_ascii().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn parse_header(&mut self) -> Result<()> {
        for (name, field_index) in COLUMN_NAMES.iter().zip(&mut self.field_indexes) {
            let mut matches = (self.record.iter().enumerate())
                .filter(|(_, field)| field.trim_ascii().eq_ignore_ascii_case(name.as_bytes()));
            (*field_index, _) = matches.next().with_context(|| {
                let header = COLUMN_NAMES.join(",");
                format!("no column {name}; expected UTF-8 with the header {header}")
            })?;
            ensure!(matches.next().is_none(), "the header has two columns named {name}");
        }
        self.header_field_count = self.record.len();
        Ok(())
    }

    fn parse_row(&self) -> Result<TraceRow> {
        let (field_count, expected_count) = (self.record.len(), self.header_field_count);
        ensure!(
            (expected_count..field_count).all(|index| self.record[index].trim_ascii().is_empty()),
            "the row has {field_count} fields, but the header has {expected_count}"
        );
        let (time_us, previous_time_us) =
            (self.parse_integer(Column::TimeUs)?, self.previous_time_us);
        ensure!(
            time_us >= previous_time_us,
            "time_us {time_us} is before the previous row's {previous_time_us}; sort by time_us"
        );
        Ok(TraceRow {
            time_us,
            account: AccountId(self.parse_integer(Column::Account)?),
            action: self.parse_keyword(Column::Action, &ACTIONS)?(self)?,
        })
    }

    fn parse_place(&self) -> Result<Action> {
        Ok(Action::Place(NewOrder {
            client_order_id: ClientOrderId(self.parse_integer(Column::ClientOrderId)?),
            market: MarketId(self.parse_integer(Column::Market)?),
            side: self.parse_keyword(Column::Side, &SIDES)?,
            time_in_force: self.parse_keyword(Column::TimeInForce, &TIMES_IN_FORCE)?,
            self_trade_mode: SelfTradeMode::default(),
            price_ticks: self.parse_integer(Column::PriceTicks)?,
            quantity_lots: self.parse_integer(Column::QuantityLots)?,
        }))
    }

    fn parse_amend(&self) -> Result<Action> {
        Ok(Action::Amend {
            client_order_id: ClientOrderId(self.parse_integer(Column::ClientOrderId)?),
            market: MarketId(self.parse_integer(Column::Market)?),
            price_ticks: self.parse_integer(Column::PriceTicks)?,
            quantity_lots: self.parse_integer(Column::QuantityLots)?,
        })
    }

    fn parse_cancel(&self) -> Result<Action> {
        Ok(Action::Cancel {
            client_order_id: ClientOrderId(self.parse_integer(Column::ClientOrderId)?),
            market: MarketId(self.parse_integer(Column::Market)?),
        })
    }

    fn parse_cancel_all(&self) -> Result<Action> {
        Ok(Action::CancelAll { market: Some(MarketId(self.parse_integer(Column::Market)?)) })
    }

    /// A field past the end of the row is empty.
    fn get_field(&self, column: Column) -> &[u8] {
        self.record.get(self.field_indexes[column as usize]).unwrap_or_default().trim_ascii()
    }

    fn parse_integer<T: TryFrom<u64>>(&self, column: Column) -> Result<T> {
        let field = self.get_field(column);
        // pandas writes an integer column that has empty cells as `25.0`.
        let field = field.strip_suffix(b".0").unwrap_or(field);
        let value = field.iter().try_fold(0u64, |value, byte| {
            value.checked_mul(10)?.checked_add(char::from(*byte).to_digit(10)?.into())
        });
        value.filter(|_| !field.is_empty()).and_then(|value| value.try_into().ok()).ok_or_else(
            || {
                let max_value = u64::MAX >> (64 - 8 * size_of::<T>());
                self.create_field_error(
                    column,
                    &format!("an integer from 0 to {max_value}, in digits"),
                )
            },
        )
    }

    fn parse_keyword<T: Copy>(&self, column: Column, keywords: &[(&str, T)]) -> Result<T> {
        let field = self.get_field(column);
        let entry = keywords.iter().find(|(name, _)| field.eq_ignore_ascii_case(name.as_bytes()));
        entry.map(|(_, value)| *value).ok_or_else(|| {
            let names: Vec<_> = keywords.iter().map(|(name, _)| *name).collect();
            self.create_field_error(column, &format!("one of {}", names.join(", ")))
        })
    }

    #[cold]
    fn create_field_error(&self, column: Column, expected: &str) -> anyhow::Error {
        let value = String::from_utf8_lossy(self.get_field(column));
        anyhow!("{} is {value:?}; expected {expected}", COLUMN_NAMES[column as usize])
    }
}
