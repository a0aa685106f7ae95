//! One-line summaries of consensus inputs and outputs, for the `trace` log level.

use bexley_consensus::{Broadcast, Input, Message, Output};
use bexley_types::Vote;

fn describe_vote(vote: &Vote) -> String {
    let kind = match vote {
        Vote::Notarize(_) => "notarize",
        Vote::Nullify(_) => "nullify",
        Vote::Finalize(_) => "finalize",
    };
    format!("{kind} {}", vote.get_view())
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Broadcast { hop, content: Broadcast::Proposal(proposal) } => {
            format!("proposal {} {hop:?}", proposal.block.get_header().view)
        }
        Message::Broadcast { hop, content: Broadcast::Certificate(certificate) } => {
            format!("certificate {} {hop:?}", describe_vote(&certificate.vote))
        }
        Message::Broadcast { hop, content: Broadcast::NullifyRequest { view, .. } } => {
            format!("nullify_request {view} {hop:?}")
        }
        Message::Vote(signed) => format!("vote {}", describe_vote(&signed.vote)),
        Message::VoteSum { vote, signers, .. } => {
            format!("sum {} signers={}", describe_vote(vote), signers.count_signers())
        }
        Message::Refusal(view) => format!("refusal {view}"),
        Message::SumRejected(vote) => format!("sum_rejected {}", describe_vote(vote)),
        Message::PrepareRelay { .. } => "prepare_relay".into(),
        Message::SyncRequest(_) => "sync_request".into(),
        Message::SyncResponse { .. } => "sync_response".into(),
        _ => "recovery".into(),
    }
}

pub(super) fn describe_input(input: &Input) -> String {
    match input {
        Input::MessageReceived { sender, message } => {
            format!("received {} from {sender}", describe_message(message))
        }
        Input::LinkChanged { member, is_connected } => format!("link {member} {is_connected}"),
        Input::BlockBuilt(block) => {
            let header = block.get_header();
            format!("built {} payloads={}", header.view, header.payload_digests.len())
        }
        Input::BlockLogged(block) => format!("logged {}", block.view),
        Input::BlockVerified { block, is_valid } => format!("verified {} {is_valid}", block.view),
        Input::CertificateVerified { certificate, is_valid } => {
            format!("checked {} {is_valid}", describe_vote(&certificate.vote))
        }
        Input::RecordsSynced { .. } => "synced".into(),
        Input::BlockCommitted { header, .. } => format!("committed {}", header.view),
        Input::MatcherRegionChanged(region) => format!("matcher_region {region:?}"),
    }
}

pub(super) fn describe_output(output: &Output) -> String {
    match output {
        Output::Send { recipients, message } => {
            format!("sent {} recipients={}", describe_message(message), recipients.len())
        }
        Output::Persist(_) => "persist".into(),
        Output::BuildBlock { view, .. } => format!("build {view}"),
        Output::BlockReceived(block) => format!("store {}", block.get_header().view),
        Output::VerifyBlock(block) => format!("verify {}", block.get_header().view),
        Output::VerifyCertificate { certificate, .. } => {
            format!("check {}", describe_vote(&certificate.vote))
        }
        Output::Finalized(certificate) => format!("finalized {}", certificate.vote.get_view()),
    }
}
