//! The false answers of Byzantine mock nodes.

use bexley_types::{
    BlockHeight, Ed25519PublicKey, EpochStart, ErrorCode, LedgerTime, RulesVersion, Timestamp,
    TransactionError,
    client_protocol::{CallError, Response},
};

use super::{ClusterState, FALSE_HEIGHT, Fault};

pub fn forge_response(state: &ClusterState, fault: Fault, response: &mut Response) {
    match (fault, response) {
        (Fault::ForgesHeaders, Response::FinalHeader(tip)) => tip.header.height = FALSE_HEIGHT,
        (Fault::InflatesHeights | Fault::ForgesHeaders, response) => inflate_heights(response),
        (Fault::ForgesMatcherSet, Response::Ledger(view)) => {
            let members = state.chain.genesis.matchers.set.members.clone();
            view.epochs.last_mut().unwrap().matcher_set.members = members;
        }
        (Fault::AbandonsRequests, response @ Response::Request(_)) => {
            *response = Response::Error(CallError::Unavailable { reason: "no quorum".into() });
        }
        (Fault::ForgesTimestamps, Response::FinalHeader(tip)) => {
            tip.header.timestamp = Timestamp::MAX;
        }
        (Fault::ForgesTimestamps, Response::Status(status)) => {
            status.log_position.iter_mut().for_each(|it| it.log_time = Timestamp::MAX);
        }
        (Fault::Stale | Fault::HaltsAtFirstBlock, Response::Status(status)) => {
            status.is_ready = false
        }
        (Fault::HaltsAtFirstBlock, response) => {
            forge_response(state, Fault::ReplaysFirstHeader, response)
        }
        (Fault::ForgesGeneration, Response::Ledger(view)) => view.book_generation.0 += 1,
        (Fault::HidesRotation, Response::Ledger(view)) => {
            **view = state.chain.genesis.create_ledger().get_view();
        }
        (
            Fault::InventsRefusal | Fault::InventsFailure,
            Response::Transaction { height, outcome },
        ) => {
            *height = height.filter(|_| fault == Fault::InventsFailure);
            *outcome = Err(TransactionError::SupplyOverflow);
        }
        (Fault::ClaimsExpiry, Response::Transaction { outcome, .. }) => {
            *outcome = Err(ErrorCode::TransactionExpired.into());
        }
        (Fault::UnderstatesLedger, Response::Ledger(view)) => {
            view.next_governance_nonce = 0;
            view.rules_version = RulesVersion::V1;
            let start = &mut view.epochs.last_mut().unwrap().start;
            if let EpochStart::EmptyBooks { settlement_height, .. } = start {
                *settlement_height = BlockHeight(1);
            }
        }
        (Fault::ReplaysFirstHeader, Response::FinalHeader(tip)) => {
            let first = &state.blocks[0];
            (tip.header, tip.proof) = (first.block.get_header().clone(), first.proof.clone());
        }
        (Fault::UnderstatesHeight | Fault::ReplaysFirstHeader, Response::Ledger(view)) => {
            view.height = BlockHeight(1)
        }
        (Fault::HidesAccounts, Response::Account { account, .. }) => *account = None,
        (Fault::ForgesViews, response) => forge_view(response),
        _ => {}
    }
}

fn inflate_heights(response: &mut Response) {
    match response {
        Response::Request(Ok(ack)) => ack.log_height = FALSE_HEIGHT,
        Response::Transaction { height: Some(height), .. } | Response::Account { height, .. } => {
            *height = FALSE_HEIGHT;
        }
        Response::Ledger(view) => view.height = FALSE_HEIGHT,
        Response::Order { position, .. } => {
            (position.log_height, position.settlement_height) = (FALSE_HEIGHT, FALSE_HEIGHT);
        }
        _ => {}
    }
}

fn forge_view(response: &mut Response) {
    match response {
        Response::Account { account: Some(view), .. } => {
            (view.owner_key, view.next_nonce) = (Ed25519PublicKey::ZERO, 9);
        }
        Response::Ledger(view) => {
            (view.ledger_clock, view.assets[0].next_deposit_sequence) = (LedgerTime::MAX, 9);
            view.rules_version = RulesVersion::V1;
        }
        Response::Order { position, .. } => position.log_time = Timestamp::MAX,
        _ => {}
    }
}
