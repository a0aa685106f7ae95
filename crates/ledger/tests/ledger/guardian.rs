//! The guardian's pauses, their budget, and governance's precedence.

use bexley_ledger::fixtures::{TestChain, TestConfig};
use bexley_types::{
    GovernanceOperation::*, MarketStatus::*, TransactionError::*, client_protocol::IdRange, *,
};

use crate::support::*;

const MINUTE_US: u64 = 60 * SECOND_US;
const BUDGET_US: u64 = 64 * MINUTE_US;

/// It has three markets, and a block can advance its clock by any time.
fn create_guarded_chain() -> TestChain {
    let mut config = TestConfig { market_count: 3, ..create_config() };
    config.parameters.max_clock_step_us = u64::MAX;
    let mut chain = TestChain::new(create_crypto(), config);
    assert_eq!(pause_markets(&mut chain, None, MINUTE_US), Err(Unauthorized));
    let operation = chain.genesis.create_guardian_operation(BUDGET_US);
    assert_eq!(run_proposal(&mut chain, operation), APPLIED);
    chain
}

/// Returns the granted duration. It continues on a restored ledger.
fn pause_markets(
    chain: &mut TestChain,
    market: Option<u16>,
    duration_us: u64,
) -> Result<u64, TransactionError> {
    let outcome = chain
        .commit_transaction(chain.create_pause(market.map(|it| vec![MarketId(it)]), duration_us));
    chain.ledger = chain.genesis.restore_ledger(encode_state(&chain.ledger)).unwrap();
    let TransactionEffect::Paused { ends_at } = outcome? else { panic!("expected a pause") };
    Ok(ends_at.get_us_since(chain.ledger.get_clock()))
}

fn list_market_statuses(chain: &TestChain) -> Vec<MarketStatus> {
    chain.ledger.get_markets().iter().map(|market| market.status).collect()
}

#[test]
fn a_pause_ends_by_itself_and_never_shortens_another() {
    let mut chain = create_guarded_chain();
    assert_eq!(pause_markets(&mut chain, Some(1), 2 * MINUTE_US), Ok(2 * MINUTE_US));
    assert_eq!(pause_markets(&mut chain, None, MINUTE_US), Ok(MINUTE_US));
    let view = chain.ledger.create_finalized_head().get_market_controls(IdRange::from_id(1));
    assert_eq!(view.pauses, [(MarketId(1), LedgerTime(2 * MINUTE_US))]);
    assert_eq!(settle_receipts(&mut chain, &[create_trade(0)]), [ReceiptOutcome::Settled]);
    for (elapsed_us, expected) in
        [(MINUTE_US, [CancelOnly; 3]), (1, [Open, CancelOnly, Open]), (MINUTE_US, [Open; 3])]
    {
        chain.advance_clock(elapsed_us);
        assert_eq!(list_market_statuses(&chain), expected);
    }
}

#[test]
fn no_pause_changes_a_status_that_governance_has_set() {
    let mut chain = create_guarded_chain();
    let set_status = |id, status| SetMarketStatus { market: MarketId(id), status };
    assert_eq!(run_proposal(&mut chain, set_status(0, Halted)), APPLIED);
    pause_markets(&mut chain, None, MINUTE_US).unwrap();
    assert_eq!(run_proposal(&mut chain, set_status(1, CancelOnly)), APPLIED);
    assert_eq!(run_proposal(&mut chain, DelistMarket { market: MarketId(2) }), APPLIED);
    for market in [None, Some(0), Some(1)] {
        let expected = Err(ErrorCode::NoMarketToPause.into());
        assert_eq!(pause_markets(&mut chain, market, MINUTE_US), expected);
    }
    chain.advance_clock(2 * MINUTE_US);
    assert_eq!(list_market_statuses(&chain), [Halted, CancelOnly, Halted]);
}

#[test]
fn a_stolen_key_stays_within_its_budget_and_its_removal_reopens_the_markets() {
    let mut chain = create_guarded_chain();
    assert_eq!(pause_markets(&mut chain, Some(0), MAX_PAUSE_US), Ok(BUDGET_US));
    assert_eq!(pause_markets(&mut chain, Some(1), MAX_PAUSE_US), Ok(BUDGET_US));
    chain.advance_clock(BUDGET_US + 1);
    assert_eq!(
        pause_markets(&mut chain, None, SECOND_US),
        Err(ErrorCode::PauseBudgetExhausted.into())
    );
    chain.advance_clock(PAUSE_BUDGET_PERIOD_US / 2 - BUDGET_US - 1);
    assert_eq!(pause_markets(&mut chain, None, MAX_PAUSE_US), Ok(BUDGET_US / 2));
    assert_eq!(run_proposal(&mut chain, SetGuardian { guardian: None }), APPLIED);
    assert_eq!(list_market_statuses(&chain), [Open; 3]);

    let mut chain = create_guarded_chain();
    let pause_briefly = |_: &u32| {
        chain.advance_clock(2 * SECOND_US);
        pause_markets(&mut chain, None, SECOND_US).is_ok()
    };
    assert_eq!((0..100).filter(pause_briefly).count(), 16);
}

#[test]
fn a_command_has_its_own_nonce_and_executes_once() {
    let mut chain = create_guarded_chain();
    let signed_in_advance = chain.create_pause(None, MINUTE_US);
    assert_eq!(run_proposal(&mut chain, SetFeeAccount { account: BUYER }), APPLIED);
    let second = chain.genesis.sign_pause(PauseCommand {
        nonce: 1,
        expires_at: None,
        markets: None,
        duration_us: BUDGET_US,
    });
    let block = chain
        .commit_block(0, &[signed_in_advance.clone(), second, signed_in_advance], &[])
        .unwrap();
    let outcomes =
        Vec::from_iter(block.block.get_transactions().iter().map(|it| it.outcome.clone()));
    let effect = TransactionEffect::Paused { ends_at: LedgerTime(MINUTE_US) };
    assert_eq!(
        outcomes,
        [Ok(effect), Err(ErrorCode::PauseTooFrequent.into()), Err(SequenceUsed { expected: 2 })]
    );
    assert_eq!(
        pause_markets(&mut chain, Some(3), MINUTE_US),
        Err(UnknownMarket { market: MarketId(3) })
    );
    assert_eq!(pause_markets(&mut chain, None, 0), Err(ErrorCode::InvalidPauseDuration.into()));

    let Transaction::Pause { mut command, guardian_key, signature } =
        chain.create_pause(None, MINUTE_US)
    else {
        unreachable!()
    };
    command.duration_us += 1;
    assert!(
        chain
            .commit_block(0, &[Transaction::Pause { command, guardian_key, signature }], &[])
            .is_err()
    );
}
