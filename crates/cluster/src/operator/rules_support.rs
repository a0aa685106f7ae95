//! Checks that both committees can execute a rules version, before governance activates it, and
//! that a set which is scheduled until it starts can too.
//!
//! A node exits at the first block whose rules it lacks, and an activation cannot be undone.

use anyhow::{Context, Result, ensure};
use bexley_client::{Client, ClientError};
use bexley_types::{
    GovernanceOperation, GovernanceProposal, Member, RulesVersion, ValidatorSet,
    client_protocol::{CallError, LedgerView, Query, Response},
    compute_quorum_size,
};
use clap::Args;
use futures_util::{StreamExt, stream};

use crate::status::{MAX_CONCURRENT_QUERIES, STATUS_TIMEOUT};

const MAX_LISTED_ADDRESS_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, Args)]
pub struct RulesSupportOptions {
    /// Activate rules although running members lack them, and will exit. A quorum of each committee must have them
    #[arg(long)]
    pub allow_outdated_members: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RulesSupport {
    Confirmed,
    Outdated,
    Unknown,
}

async fn query_support(client: &Client, member: &Member, version: RulesVersion) -> RulesSupport {
    let node = client.open_connection(member.into());
    match node.run_with_timeout(2 * STATUS_TIMEOUT, node.query(Query::GetNewestRulesVersion)).await
    {
        Ok(Response::NewestRulesVersion(newest)) if newest >= version => RulesSupport::Confirmed,
        // Release 0.4.0 and older ones cannot decode the query.
        Ok(_) | Err(ClientError::Call(CallError::Malformed { .. })) => RulesSupport::Outdated,
        Err(_) => RulesSupport::Unknown,
    }
}

impl RulesSupportOptions {
    /// Fails if `proposal` could make rules start on a committee that lacks them.
    pub async fn check_proposal(
        self,
        client: &Client,
        ledger: &LedgerView,
        proposal: &GovernanceProposal,
    ) -> Result<()> {
        let (operation, next_nonce) = (&proposal.operation, ledger.next_governance_nonce);
        let needs_check = matches!(operation, GovernanceOperation::ActivateRules(_))
            || operation.get_matcher_set().is_some()
            || operation.get_validator_change().is_some();
        if !needs_check || ledger.rules_version >= RulesVersion::NEWEST {
            return Ok(());
        }
        // A validator would keep it, and execute it after a proposal that no check has seen.
        ensure!(
            proposal.nonce <= next_nonce,
            "nothing was submitted: its nonce is {}, and the next is {next_nonce}. The earlier \
             proposals may change the rules or a committee, so submit those first",
            proposal.nonce
        );
        match operation {
            GovernanceOperation::ActivateRules(activation) => {
                self.check_committees(client, ledger, activation.version).await
            }
            _ => self.check_new_members(client, ledger, operation).await,
        }
    }

    /// Passes for the version in force, whose activation only cancels a schedule.
    pub async fn check_committees(
        self,
        client: &Client,
        ledger: &LedgerView,
        version: RulesVersion,
    ) -> Result<()> {
        if version <= ledger.rules_version {
            return Ok(());
        }
        let validators = client.get_verifier().get_validators();
        self.check_members(client, "validators", validators.get_members(), version).await?;
        let last_epoch = ledger.epochs.last().map(|epoch| &epoch.matcher_set.members[..]);
        self.check_members(client, "matchers", last_epoch.unwrap_or_default(), version).await?;
        // Either scheduled set can take over before the rules start.
        if let Some(set) = &ledger.scheduled_set {
            self.check_members(client, "scheduled matchers", &set.members, version).await?;
        }
        // The ledger's view does not list the scheduled validators.
        ensure!(
            ledger.scheduled_validators.is_none(),
            "nothing was submitted: a change of the validators is scheduled, and its members may \
             lack rules version {version}. Complete or cancel it first"
        );
        Ok(())
    }

    /// Checks the set that `operation` schedules, if rules are scheduled too. Once those are in force,
    /// a member without them exits before it can take over.
    pub async fn check_new_members(
        self,
        client: &Client,
        ledger: &LedgerView,
        operation: &GovernanceOperation,
    ) -> Result<()> {
        let activation = ledger.scheduled_rules.filter(|it| it.version > ledger.rules_version);
        let Some(activation) = activation else { return Ok(()) };
        let (role_name, members) = if let Some(set) = operation.get_matcher_set() {
            ("proposed matchers", set.members.clone())
        } else if let Some(change) = operation.get_validator_change() {
            let current = client.get_verifier().get_validators();
            let mut set =
                ValidatorSet { epoch: current.get_epoch(), members: current.get_members().into() };
            change.apply_to(&mut set).context(
                "nothing was submitted: while rules are scheduled, --epoch must be the next \
                 validator epoch, so that its members can be checked",
            )?;
            ("proposed validators", set.members)
        } else {
            return Ok(());
        };
        let (version, height) = (activation.version, activation.height);
        (self.check_members(client, role_name, &members, version).await)
            .with_context(|| format!("rules version {version} starts at height {height}"))
    }

    async fn check_members(
        self,
        client: &Client,
        role_name: &str,
        members: &[Member],
        version: RulesVersion,
    ) -> Result<()> {
        let queries = Vec::from_iter(members.iter().map(|it| query_support(client, it, version)));
        let answers: Vec<_> =
            stream::iter(queries).buffered(MAX_CONCURRENT_QUERIES).collect().await;
        let count_members = |support| answers.iter().filter(|it| **it == support).count();
        let describe_members = |support| {
            let selected = members.iter().zip(&answers).filter(|(_, it)| **it == support);
            let addresses = selected.map(|(member, _)| &member.client_address);
            let listed = Vec::from_iter(addresses.take(MAX_LISTED_ADDRESS_COUNT));
            format!("{} {listed:?}", count_members(support))
        };
        let (confirmed_count, quorum_size) =
            (count_members(RulesSupport::Confirmed), compute_quorum_size(members.len()));
        let report = format!(
            "nothing was submitted: {confirmed_count} of {} {role_name} confirm rules version \
             {version}; with an older release: {}; without an answer: {}",
            members.len(),
            describe_members(RulesSupport::Outdated),
            describe_members(RulesSupport::Unknown),
        );
        ensure!(
            confirmed_count >= quorum_size,
            "{report}. A quorum is {quorum_size}, so upgrade or start the others first"
        );
        ensure!(
            self.allow_outdated_members || count_members(RulesSupport::Outdated) == 0,
            "{report}. Upgrade them first, or pass --allow-outdated-members to let them exit"
        );
        Ok(())
    }
}
