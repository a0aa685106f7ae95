//! Reads final fills from the fill log and from the staged blocks.

use bexley_types::{AccountId, BlockHeight, BookGeneration, FillId, MarketId};

use super::{
    FillRecord, FillRun, Index, IndexError, IndexState, RunOwner,
    fill_log::FillReader,
    reads::{Page, PageRange, collect_page},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillScope {
    Market(MarketId),
    /// With an optional filter.
    Account(AccountId, Option<MarketId>),
}

impl FillScope {
    pub fn contains(self, record: &FillRecord) -> bool {
        let (owner, market) = self.split_filter();
        let is_owned = match owner {
            RunOwner::Market(market) => record.id.market == market,
            RunOwner::Account(account) => record.iter_accounts().any(|party| party == account),
            RunOwner::Repeats | RunOwner::Receipts(_) => false,
        };
        is_owned && market.is_none_or(|market| record.id.market == market)
    }

    fn split_filter(self) -> (RunOwner, Option<MarketId>) {
        match self {
            Self::Market(market) => (RunOwner::Market(market), None),
            Self::Account(account, market) => (RunOwner::Account(account), market),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillLookup {
    Final(FillRecord),
    /// It was final, in a block that is no longer retained.
    Pruned,
    /// Its book generation ended before it was final.
    Void,
    /// It may still become final.
    Unknown,
}

pub type BlockFills = (BlockHeight, Vec<FillRecord>);

/// A page's item, before its record is read.
#[derive(Clone, Copy)]
enum Candidate<'a> {
    Written { height: BlockHeight, offset: u64, market: MarketId },
    Staged(&'a FillRecord),
}

impl Candidate<'_> {
    fn read_record(self, reader: &mut FillReader<'_>) -> Result<FillRecord, IndexError> {
        match self {
            Self::Written { height, offset, .. } => reader.read_record(height, offset),
            Self::Staged(record) => Ok(*record),
        }
    }
}

impl Index {
    pub fn find_fill(&self, id: FillId) -> Result<FillLookup, IndexError> {
        let state = self.get_state();
        let last_sequence = state.written.last_fill_sequences.get(&(id.market, id.book_generation));
        Ok(if id.fill_sequence == 0 {
            FillLookup::Unknown
        } else if last_sequence.is_some_and(|last| id.fill_sequence <= *last) {
            self.find_written_fill(&state, id)?.map_or(FillLookup::Pruned, FillLookup::Final)
        } else if let Some(record) = state.iter_staged_fills().find(|record| record.id == id) {
            FillLookup::Final(*record)
        } else if id.book_generation < state.get_book_generation() {
            FillLookup::Void
        } else {
            FillLookup::Unknown
        })
    }

    /// Returns the sequence of the market's last final fill in `generation`, or 0, once that has ended.
    pub fn find_closing_fill_sequence(
        &self,
        market: MarketId,
        generation: BookGeneration,
    ) -> Option<u64> {
        (generation < self.get_book_generation()).then(|| {
            self.staged_fill_sequences.lock().get(&(market, generation)).copied().unwrap_or(0)
        })
    }

    fn find_written_fill(
        &self,
        state: &IndexState,
        id: FillId,
    ) -> Result<Option<FillRecord>, IndexError> {
        // A market's IDs ascend, but a dishonest matcher quorum may have skipped some.
        let is_earlier = |record: &FillRecord| {
            (record.id.book_generation, record.id.fill_sequence)
                < (id.book_generation, id.fill_sequence)
        };
        let mut reader = self.create_reader(state);
        let is_reached = |height, offset| Ok(!is_earlier(&reader.read_record(height, offset)?));
        let Some((height, run)) =
            self.search_runs(state, RunOwner::Market(id.market), is_reached)?
        else {
            return Ok(None);
        };
        let entry = run.get(find_partition(&mut reader, height, &run, is_earlier)?);
        let record = entry.map(|(offset, _)| reader.read_record(height, *offset)).transpose()?;
        Ok(record.filter(|record| record.id == id))
    }

    /// Returns the last retained fill of `scope`, which has no filter, in the blocks up to `height`.
    pub fn find_last_fill(
        &self,
        scope: FillScope,
        height: BlockHeight,
    ) -> Result<Option<FillRecord>, IndexError> {
        let state = self.get_state();
        let is_selected = |it: &&FillRecord| scope.contains(it) && it.get_final_height() <= height;
        if let Some(record) = state.iter_staged_fills().rfind(is_selected) {
            return Ok(Some(*record));
        }
        let mut runs = self.scan_runs(&state, scope.split_filter().0, BlockHeight(0)..=height);
        let Some((height, run)) = runs.next_back().transpose()? else { return Ok(None) };
        let mut reader = self.create_reader(&state);
        run.last().map(|(offset, _)| reader.read_record(height, *offset)).transpose()
    }

    /// A cursor must be a final fill.
    pub fn list_fills(
        &self,
        scope: FillScope,
        range: PageRange<FillRecord>,
        limit: usize,
    ) -> Result<Page<FillRecord, FillId>, IndexError> {
        let (state, (owner, market_filter)) = (self.get_state(), scope.split_filter());
        let positions = range.map_cursor(|cursor| cursor.position);
        let staged = (state.iter_staged_fills())
            .filter(|record| scope.contains(record) && positions.contains(&record.position))
            .map(|record| Ok(Candidate::Staged(record)));
        let candidates = self.scan_candidates(&state, owner, range).chain(staged);
        let is_selected = |candidate: &Candidate<'_>| match candidate {
            Candidate::Written { market, .. } => market_filter.is_none_or(|only| only == *market),
            Candidate::Staged(_) => true,
        };
        let page = collect_page(candidates, &range, limit, |candidate| *candidate, is_selected)?;
        let mut reader = self.create_reader(&state);
        let mut read_record = |candidate: Candidate<'_>| candidate.read_record(&mut reader);
        Ok(Page {
            items: page.items.into_iter().map(&mut read_record).collect::<Result<_, _>>()?,
            next_cursor: page.next_cursor.map(read_record).transpose()?.map(|record| record.id),
        })
    }

    /// Returns the fills of `market` in each block above `after` that has any, up to the block that
    /// reaches `fill_count`. It returns `None` if such a block may be pruned.
    pub fn list_market_blocks(
        &self,
        market: MarketId,
        after: BlockHeight,
        fill_count: usize,
    ) -> Result<Option<Page<BlockFills, BlockHeight>>, IndexError> {
        let (state, first_height) = (self.get_state(), BlockHeight(after.0.saturating_add(1)));
        if first_height < state.written.segments.get_first_height() {
            return Ok(None);
        }
        let mut reader = self.create_reader(&state);
        let runs =
            self.scan_runs(&state, RunOwner::Market(market), first_height..=BlockHeight(u64::MAX));
        let written = runs.map(|run| {
            let (height, run) = run?;
            let records = run.into_iter().map(|(offset, _)| reader.read_record(height, offset));
            Ok::<BlockFills, IndexError>((height, records.collect::<Result<_, _>>()?))
        });
        let staged = state.staged.iter().filter(|entries| entries.block.height > after).map(|it| {
            let records = it.fills.iter().filter(|record| record.id.market == market);
            Ok((it.block.height, records.copied().collect()))
        });
        let (mut page, mut total_count) = (Page { items: Vec::new(), next_cursor: None }, 0);
        for block in written.chain(staged) {
            let (height, records) = block?;
            total_count += records.len();
            page.items.push((height, records));
            if total_count >= fill_count {
                page.next_cursor = Some(height);
                break;
            }
        }
        Ok(Some(page))
    }

    /// Yields the written fills of `owner` in `range`, ascending.
    fn scan_candidates<'a>(
        &'a self,
        state: &'a IndexState,
        owner: RunOwner,
        range: PageRange<FillRecord>,
    ) -> impl DoubleEndedIterator<Item = Result<Candidate<'a>, IndexError>> {
        let heights = match range.map_cursor(|cursor| cursor.get_final_height()) {
            PageRange::After(height) => height.unwrap_or_default()..=BlockHeight(u64::MAX),
            PageRange::Before(height) => BlockHeight(0)..=height.unwrap_or(BlockHeight(u64::MAX)),
        };
        let mut reader = self.create_reader(state);
        self.scan_runs(state, owner, heights).flat_map(move |entry| {
            let trimmed = entry
                .and_then(|(height, run)| Ok((height, trim_run(&mut reader, height, run, range)?)));
            let ((height, run), error) = match trimmed {
                Ok(entry) => (entry, None),
                Err(error) => (Default::default(), Some(Err(error))),
            };
            let create_candidate =
                move |(offset, market)| Ok(Candidate::Written { height, offset, market });
            run.into_iter().map(create_candidate).chain(error)
        })
    }

    pub(super) fn create_reader<'a>(&'a self, state: &'a IndexState) -> FillReader<'a> {
        FillReader::new(&self.fill_directory, &state.written.segments)
    }
}

impl IndexState {
    fn iter_staged_fills(&self) -> impl DoubleEndedIterator<Item = &FillRecord> {
        self.staged.iter().flat_map(|entries| &entries.fills)
    }
}

/// Removes the fills outside `range`, which only the run of the cursor's block can have.
fn trim_run(
    reader: &mut FillReader<'_>,
    height: BlockHeight,
    mut run: FillRun,
    range: PageRange<FillRecord>,
) -> Result<FillRun, IndexError> {
    match range {
        PageRange::After(Some(cursor)) if cursor.get_final_height() == height => {
            let is_excluded = |record: &FillRecord| record.position <= cursor.position;
            run.drain(..find_partition(reader, height, &run, is_excluded)?);
        }
        PageRange::Before(Some(cursor)) if cursor.get_final_height() == height => {
            let is_included = |record: &FillRecord| record.position < cursor.position;
            run.truncate(find_partition(reader, height, &run, is_included)?);
        }
        _ => {}
    }
    Ok(run)
}

/// Returns the length of the prefix of `run` whose records `is_in_prefix` accepts.
fn find_partition(
    reader: &mut FillReader<'_>,
    height: BlockHeight,
    run: &FillRun,
    is_in_prefix: impl Fn(&FillRecord) -> bool,
) -> Result<usize, IndexError> {
    let mut failure = None;
    let length = run.partition_point(|(offset, _)| {
        let record = reader.read_record(height, *offset).map_err(|error| failure = Some(error));
        record.is_ok_and(|record| is_in_prefix(&record))
    });
    failure.map_or(Ok(length), Err)
}
