//! Runs the documentation's examples that need Cargo, Python, Prometheus or systemd. They build for
//! minutes, so `cargo test` omits them; `.ci/run` passes `--test tool_examples`.

#[path = "../cli/examples/runner.rs"]
mod runner;

use std::{env, process::Command, sync::LazyLock, time::Duration};

use runner::{REPOSITORY, run_in_directory};
use tempfile::TempDir;

/// Only ends a script that would otherwise hang, after its builds on two cores.
const TIMEOUT: Duration = Duration::from_secs(3_600);
/// These shorten the builds, and change no command.
const BUILD_SETTINGS: [(&str, &str); 4] = [
    ("CARGO_PROFILE_RELEASE_LTO", "off"),
    ("CARGO_PROFILE_RELEASE_DEBUG", "false"),
    ("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1"),
    ("CARGO_PROFILE_DEV_OPT_LEVEL", "1"),
];

/// A Git repository with a copy of the working tree. It keeps its builds between runs.
static CHECKOUT: LazyLock<String> = LazyLock::new(|| {
    let directory = format!("{}/checkout", env!("CARGO_TARGET_TMPDIR"));
    let arguments = ["-c", include_str!("checkout.bash"), "checkout.bash", REPOSITORY, &directory];
    assert!(Command::new("bash").args(arguments).status().unwrap().success());
    directory
});

fn run_script(script: &str) {
    run_in_directory(TempDir::new().unwrap().path(), script, TIMEOUT, |command| {
        // Some build scripts run again whenever one of this package's variables changes.
        let prefixes = ["BEXLEY_", "CARGO_MANIFEST_", "CARGO_PKG_", "CARGO_TARGET_DIR"];
        for (name, _) in env::vars() {
            if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                command.env_remove(name);
            }
        }
        command.envs(BUILD_SETTINGS).env("CHECKOUT", &*CHECKOUT)
    });
}

macro_rules! define_tests {
    ($($name:ident: $script:literal,)*) => {$(
        #[test]
        fn $name() {
            run_script(include_str!($script));
        }
    )*};
}

define_tests! {
    runs_the_component_benchmarks: "benchmarks.bash",
    runs_the_connection_limit_probe: "connection_limits.bash",
    runs_the_fault_test_examples: "faults.bash",
    runs_the_fuzzing_examples: "fuzzing.bash",
    runs_the_installation_examples: "installation.bash",
    runs_the_matching_comparison: "matching_peers.bash",
    runs_the_monitoring_files: "monitoring.bash",
    runs_the_scenario_examples: "scenarios.bash",
    runs_the_session_fault_example: "session_faults.bash",
    runs_the_simulator_examples: "simulator.bash",
}
