//! The topic `balances:ACCOUNT`. Each message has the engine's balances after one block, so it needs no
//! history. The publisher reads an account again after each block that may have changed it.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bexley_api::{AccountBalances, ApiResult, MessageBody, Topic};
use bexley_matching::BookEvent;
use bexley_replica::Event;
use bexley_types::{
    AccountId, BlockHeight, LedgerTime, ReceiptBody, SECOND_US, SettlementBlock,
    client_protocol::{BalancesView, LogPosition, Query, Response},
};
use foldhash::{HashMap, HashSet};
use futures_util::{StreamExt, stream};
use tokio::{
    sync::broadcast::{Receiver, error::RecvError},
    time::{MissedTickBehavior, interval},
};

use super::item::Item;
use crate::state::{GatewayState, SharedState, query_follower};

const PUBLISH_INTERVAL: Duration = Duration::from_millis(50);
/// A read visits each open order and asset, for about a two-hundredth of this time.
const DELAY_PER_ENTRY: Duration = Duration::from_micros(20);
const MAX_CONCURRENT_READS: usize = 256;
/// A minute of settlement blocks without an order log block. Every account is read after more.
const MAX_WAITING_BLOCK_COUNT: usize = 2_048;
/// The engine can apply a settlement block before its event arrives. Every account is read after more.
const MAX_LATE_BLOCK_COUNT: u64 = 16;

/// The `lock_deadline` of each account that was read. Funds become available then, without any event.
pub type LockDeadlines = HashMap<AccountId, LedgerTime>;

/// Returns the view too, unless the matchers' ledger lacks `account`.
pub async fn read_balances(
    state: &GatewayState,
    account: AccountId,
    min_log_height: BlockHeight,
) -> ApiResult<(Item, Option<Box<BalancesView>>)> {
    let query = Query::GetBalances { account, min_log_height };
    let (position, view) = query_follower!(state, query, Response::Balances { position, balances } => (position, balances));
    if let Some(view) = &view
        && view.funds.iter().any(|funds| funds.locked.0 > 0)
    {
        state.feeds.lock_deadlines.lock().insert(account, view.lock_deadline);
    }
    let body =
        MessageBody::BalancesSnapshot(AccountBalances::new(account, position, view.as_deref()));
    Ok((Item::for_height(Topic::Balances(account), position.log_height.0, body), view))
}

pub async fn follow_balances(state: SharedState, mut events: Receiver<Event>) {
    let mut publisher = Publisher::default();
    let mut timer = interval(PUBLISH_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            event = events.recv() => match event {
                Ok(Event::OrderLogExecuted { position, book_events, .. }) => {
                    publisher.apply_log_block(&state, position, &book_events);
                }
                Ok(Event::SettlementFinalized(block)) => publisher.waiting_blocks.push_back(block),
                // A lost block shows as a gap in the heights.
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            },
            _ = timer.tick() => {
                publisher.apply_settlement_blocks(&state);
                publisher.publish_changes(&state).await;
            }
        }
    }
}

#[derive(Default)]
struct Publisher {
    position: LogPosition,
    /// The settlement blocks after `settlement_height`. The engine's ledger may still lack them.
    waiting_blocks: VecDeque<Arc<SettlementBlock>>,
    settlement_height: BlockHeight,
    next_expiry_check: LedgerTime,
    changed_accounts: HashSet<AccountId>,
    /// The large accounts that were read recently.
    next_read_times: HashMap<AccountId, Instant>,
}

/// Yields each account whose balances `block` may change, apart from the fee account.
fn iter_touched_accounts(block: &SettlementBlock) -> impl Iterator<Item = AccountId> {
    let from_transactions = block.block.get_transactions().iter().flat_map(|executed| {
        let owner = executed.transaction.get_owner_operation().map(|(account, _)| account);
        executed.list_balance_changes().into_iter().map(|change| change.account).chain(owner)
    });
    let from_receipts = block.iter_receipts().flat_map(|(_, receipt, _)| match receipt.body {
        ReceiptBody::Fills { fills, .. } => {
            fills.iter().flat_map(|fill| [fill.maker_account, fill.taker_account]).collect()
        }
        ReceiptBody::Unlock { account, .. } => vec![account],
        ReceiptBody::Move { account, recipient, .. } => vec![account, recipient],
        ReceiptBody::Safeguard { .. } => Vec::new(),
    });
    from_transactions.chain(from_receipts)
}

impl Publisher {
    fn mark_accounts(&mut self, state: &GatewayState, accounts: impl Iterator<Item = AccountId>) {
        let entries = accounts.map(|account| (Topic::Balances(account), ()));
        let topics = state.feeds.hub.group_by_topic(entries).into_keys();
        self.changed_accounts.extend(topics.map(|topic| AccountId(topic.get_subject())));
    }

    fn mark_all_accounts(&mut self, state: &GatewayState) {
        let topics = state.feeds.hub.list_topics(|topic| matches!(topic, Topic::Balances(_)));
        self.changed_accounts.extend(topics.iter().map(|topic| AccountId(topic.get_subject())));
    }

    fn apply_log_block(
        &mut self,
        state: &GatewayState,
        position: LogPosition,
        events: &[BookEvent],
    ) {
        let previous = std::mem::replace(&mut self.position, position);
        if previous.log_height.next() != position.log_height {
            self.mark_all_accounts(state);
        } else {
            let accounts = events.iter().filter_map(|event| match *event {
                BookEvent::OrderChanged(event) => Some(event.account),
                BookEvent::ClaimChanged { account } => Some(account),
                _ => None,
            });
            self.mark_accounts(state, accounts);
        }
    }

    /// Marks the accounts of the blocks that the engine's ledger has applied.
    fn apply_settlement_blocks(&mut self, state: &GatewayState) {
        let log_height = self.position.settlement_height;
        let get_height = |block: &SettlementBlock| block.block.get_header().height;
        let fee_account = state.backend.get_genesis().parameters.fee_account;
        while let Some(block) = self.waiting_blocks.pop_front_if(|it| get_height(it) <= log_height)
        {
            let header = block.block.get_header();
            if header.height > self.settlement_height.next() {
                self.mark_all_accounts(state);
            }
            self.settlement_height = self.settlement_height.max(header.height);
            let fee_account = (!block.payloads.is_empty()).then_some(fee_account);
            self.mark_accounts(state, iter_touched_accounts(&block).chain(fee_account));
            header.as_settlement().inspect(|it| self.mark_expired_locks(state, it.ledger_clock));
        }
        if log_height.0 > self.settlement_height.0 + MAX_LATE_BLOCK_COUNT {
            self.settlement_height = log_height;
            self.mark_all_accounts(state);
        }
        self.waiting_blocks.truncate(MAX_WAITING_BLOCK_COUNT);
    }

    fn mark_expired_locks(&mut self, state: &GatewayState, clock: LedgerTime) {
        if clock < self.next_expiry_check {
            return;
        }
        self.next_expiry_check = clock.add_us(SECOND_US);
        state.feeds.lock_deadlines.lock().retain(|&account, deadline| {
            let is_subscribed = state.feeds.hub.is_subscribed(Topic::Balances(account));
            self.changed_accounts.extend((is_subscribed && *deadline < clock).then_some(account));
            is_subscribed && *deadline >= clock
        });
    }

    async fn publish_changes(&mut self, state: &GatewayState) {
        let (now, min_log_height) = (Instant::now(), self.position.log_height);
        self.next_read_times.retain(|_, time| *time > now);
        let is_due = |account: &AccountId| !self.next_read_times.contains_key(account);
        let accounts = Vec::from_iter(self.changed_accounts.extract_if(is_due));
        let read_account =
            async |account| (account, read_balances(state, account, min_log_height).await);
        let mut reads = stream::iter(accounts).map(read_account).buffered(MAX_CONCURRENT_READS);
        while let Some((account, result)) = reads.next().await {
            let topic = Topic::Balances(account);
            let Ok((item, view)) = result else {
                self.changed_accounts
                    .extend(state.feeds.hub.is_subscribed(topic).then_some(account));
                continue;
            };
            state.feeds.hub.publish_items(topic, [item].into());
            let entry_count = view.map_or(0, |it| it.open_order_count + it.funds.len() as u32);
            if DELAY_PER_ENTRY * entry_count > PUBLISH_INTERVAL {
                self.next_read_times.insert(account, now + DELAY_PER_ENTRY * entry_count);
            }
        }
    }
}
