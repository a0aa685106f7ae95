//! Handovers in which a whole set is absent or crashes.

use anyhow::Result;
use bexley_node::NodeRole;

use super::{create_backlog, finish_rotation};
use crate::{harness::Harness, node::HandoverStep};

#[derive(Clone, Copy, Debug)]
enum CrashTargets {
    OldSet,
    NewSet,
    BothSets,
    Validators,
}

const CRASHES: [(HandoverStep, CrashTargets); 7] = [
    (HandoverStep::CaughtUp, CrashTargets::NewSet),
    (HandoverStep::LogEnded, CrashTargets::BothSets),
    (HandoverStep::ReadyForSeal, CrashTargets::NewSet),
    (HandoverStep::SealSigned, CrashTargets::OldSet),
    (HandoverStep::SealSubmitted, CrashTargets::OldSet),
    (HandoverStep::SealFinalized, CrashTargets::BothSets),
    (HandoverStep::SealFinalized, CrashTargets::Validators),
];

/// Governance replaces a set that never starts, and one that dies after the old log has ended.
pub async fn check_absent_sets(harness: &Harness) -> Result<()> {
    let set = harness.get_active_set().await?;
    let (members, absent_nodes) = harness.split_matchers(&set);
    harness.kill_nodes(&absent_nodes)?;
    harness.schedule_set(&absent_nodes).await?;
    harness.wait_for_blocks(5).await?;
    harness.wait_for_fill(harness.create_probe_fill().await?).await?;
    let claim = "the old set keeps trading while the scheduled set is down";
    harness.report.check_claim(harness.get_active_set().await? == set, claim);
    let set = harness.rotate_matchers(&members).await?;
    harness.wait_for_settlement_of(&set).await?;
    harness.report.print_note("governance replaced the set that never came up");

    harness.start_nodes(&absent_nodes).await?;
    create_backlog(harness).await?;
    harness.arm_crash(&absent_nodes, HandoverStep::LogEnded).await?;
    harness.schedule_set(&absent_nodes).await?;
    harness.complete_crash(&absent_nodes).await?;
    let set = harness.rotate_matchers(&members).await?;
    harness.report.print_note("governance replaced a set that died after the old log had ended");
    harness.start_nodes(&absent_nodes).await?;
    finish_rotation(harness, &set, 1).await
}

/// Each handover is to a disjoint set, and has a backlog that only the targets' disks preserve.
pub async fn check_each_step(harness: &Harness) -> Result<()> {
    for (step, targets) in CRASHES {
        let (old_nodes, mut new_nodes) = harness.split_matchers(&harness.get_active_set().await?);
        new_nodes.truncate(old_nodes.len());
        let target_nodes = match targets {
            CrashTargets::OldSet => old_nodes,
            CrashTargets::NewSet => new_nodes.clone(),
            CrashTargets::BothSets => [old_nodes, new_nodes.clone()].concat(),
            CrashTargets::Validators => harness.list_nodes(NodeRole::Validator),
        };
        create_backlog(harness).await?;
        harness.arm_crash(&target_nodes, step).await?;
        let crash_and_restart = async {
            harness.complete_crash(&target_nodes).await?;
            harness.start_nodes(&target_nodes).await
        };
        let (set, ()) = tokio::try_join!(harness.schedule_set(&new_nodes), crash_and_restart)?;
        harness.wait_for_set(&set).await?;
        harness.report.print_note(format_args!(
            "epoch {} trades after kill -9 of {targets:?} at step {step:?}",
            set.epoch
        ));
        finish_rotation(harness, &set, 1).await?;
    }
    Ok(())
}
