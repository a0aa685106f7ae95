//! An immutable file of the orders that closed in a range of blocks, sorted by account and `OrderId`.
//!
//! Its frames are the record pages, the filter pages, the `Footer`, and the footer's offset.

use std::{
    fs::{self, File},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bexley_types::encode_value;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    codec::Codec,
    decode_stored_value,
    files::{FRAME_HEADER_BYTES, FileBuilder, create_path, describe_damage, read_frame_at},
    filter::{FILTER_PAGE_BYTES, FilterKey, build_filter},
    records::{Gap, OrderKey, OrderRecord},
};
use crate::index::IndexError;

pub const TABLE_EXTENSION: &str = "table";
const RECORD_PAGE_BYTES: usize = 8 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    blocks: Gap,
    /// The first key and the offset of each record page.
    pages: Vec<(OrderKey, u64)>,
    filter_offset: u64,
    filter_page_count: usize,
}

pub struct Table {
    path: PathBuf,
    footer: Footer,
    pub byte_count: u64,
    is_deleted: AtomicBool,
    /// Whether a read has skipped a page.
    is_damaged: AtomicBool,
}

impl Table {
    /// `records` ascend by key, and closed in `blocks`.
    pub fn create(
        directory: &Path,
        blocks: Gap,
        records: impl Iterator<Item = OrderRecord>,
    ) -> Result<Self, IndexError> {
        let path = create_path(directory, blocks.to.0.0, TABLE_EXTENSION);
        let (mut builder, mut records) = (FileBuilder::new(path.clone())?, records.peekable());
        let (mut pages, mut keys, mut last_account) = (Vec::new(), Vec::new(), None);
        while let Some(first) = records.peek() {
            pages.push((first.get_order_key(), builder.get_offset()));
            let (mut codec, mut page) = (Codec::default(), Vec::new());
            while let Some(record) = records.next_if(|_| page.len() < RECORD_PAGE_BYTES) {
                codec.encode_record(&record, &mut page);
                let (account, id) = record.get_client_key();
                if last_account.replace(account) != Some(account) {
                    keys.push(FilterKey(account, None));
                }
                keys.push(FilterKey(account, Some((id, record.get_rank()))));
            }
            builder.write_frame(&page)?;
        }
        let (filter_offset, filter) = (builder.get_offset(), build_filter(&keys));
        filter.iter().try_for_each(|page| builder.write_frame(page))?;
        let footer = Footer { blocks, pages, filter_offset, filter_page_count: filter.len() };
        let footer_offset = builder.get_offset();
        builder.write_frame(&encode_value(&footer))?;
        builder.write_frame(&encode_value(&footer_offset))?;
        Ok(Self::new(path, footer, builder.finish_file()?))
    }

    pub fn open(path: PathBuf) -> Result<Self, IndexError> {
        let file = File::open(&path)?;
        let byte_count = file.metadata()?.len();
        let end = byte_count.checked_sub((FRAME_HEADER_BYTES + size_of::<u64>()) as u64);
        let end = end.ok_or_else(|| describe_damage(&path))?;
        let start = decode_stored_value(&read_frame_at(&file, &path, [end, byte_count])?)?;
        let footer = decode_stored_value(&read_frame_at(&file, &path, [start, end])?)?;
        Ok(Self::new(path, footer, byte_count))
    }

    fn new(path: PathBuf, footer: Footer, byte_count: u64) -> Self {
        Self { path, footer, byte_count, is_deleted: false.into(), is_damaged: false.into() }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    fn record_damage(&self, error: &IndexError) {
        if !self.is_damaged.swap(true, Relaxed) {
            let path = self.path.display();
            tracing::error!(%error, %path, "the order history continues without a damaged page");
        }
    }

    pub fn get_blocks(&self) -> Gap {
        self.footer.blocks
    }

    /// The file stays until the last reader has dropped the table.
    pub fn delete_on_drop(&self) {
        self.is_deleted.store(true, Relaxed);
    }

    /// Returns the pages that can hold a record in `keys` that matches one of `filter_keys`. An
    /// unreadable page is empty, and sets `is_damaged`.
    pub fn read_pages(
        &self,
        keys: RangeInclusive<OrderKey>,
        filter_keys: &[FilterKey],
    ) -> Result<impl DoubleEndedIterator<Item = Vec<OrderRecord>>, IndexError> {
        let (file, Footer { pages, filter_offset, .. }) = (File::open(&self.path)?, &self.footer);
        let may_contain = |key: &FilterKey| {
            let frame_bytes = (FRAME_HEADER_BYTES + FILTER_PAGE_BYTES) as u64;
            let page_index = key.get_page_index(self.footer.filter_page_count) as u64;
            let start = filter_offset + page_index * frame_bytes;
            let page = read_frame_at(&file, &self.path, [start, start + frame_bytes]);
            page.ok().is_none_or(|page| key.may_be_in(&page))
        };
        let count_pages = |key| pages.partition_point(|(first, _)| first <= key);
        let indexes = match filter_keys.iter().any(may_contain) {
            true => count_pages(keys.start()).saturating_sub(1)..count_pages(keys.end()),
            false => 0..0,
        };
        Ok(indexes.map(move |index| {
            let end = pages.get(index + 1).map_or(*filter_offset, |(_, offset)| *offset);
            let mut records = Vec::new();
            let result = read_frame_at(&file, &self.path, [pages[index].1, end]).and_then(|page| {
                Codec::default().decode_records(&page, |record| {
                    records.extend(keys.contains(&record.get_order_key()).then_some(record));
                })
            });
            result.unwrap_or_else(|error| self.record_damage(&error));
            records
        }))
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        if *self.is_deleted.get_mut()
            && let Err(error) = fs::remove_file(&self.path)
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot delete a table");
        }
    }
}
