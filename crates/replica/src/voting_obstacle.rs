//! Why a member of a committee does not vote.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VotingObstacle {
    MissingKey,
    CatchingUp,
    IncompleteVoteLog,
    AwaitingQuorum,
    /// Only the driver detects it.
    VoteLogHung,
}

impl VotingObstacle {
    /// Returns the label in the metrics and in `/health`.
    pub fn get_cause(self) -> &'static str {
        match self {
            Self::MissingKey => "missing_key",
            Self::CatchingUp => "catching_up",
            Self::IncompleteVoteLog => "incomplete_vote_log",
            Self::AwaitingQuorum => "awaiting_quorum",
            Self::VoteLogHung => "vote_log_hung",
        }
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::MissingKey => {
                "the key directory lacks this member's BLS key of the current epoch"
            }
            Self::CatchingUp => "this member has not reached the state from which it can vote",
            Self::IncompleteVoteLog => {
                "the vote log in data_directory is new, damaged or old, so this member votes only after \
                 a quorum of voting members has answered it; if over f members report this, as on a new \
                 network that lacks the data directories of `admin create-member`, the chain cannot run"
            }
            Self::AwaitingQuorum => "fewer than a quorum of the members have answered this member",
            Self::VoteLogHung => "a sync of the vote log has not finished",
        }
    }
}
