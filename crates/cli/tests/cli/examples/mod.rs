//! Runs the `sh` blocks of `docs/`. In a script of this directory, the line `# include PAGE: TEXT`
//! stands for the one block of `PAGE` that contains `TEXT`. Every block is included or excluded.

use std::{env, fs, os::unix::fs::symlink, path::Path, process::Command};

use bexley::cluster::reserve_ports;

use crate::support::{EXECUTABLE, TIMEOUT, Workspace};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const INCLUDE_PREFIX: &str = "# include ";
const BENCHMARKING: &str = include_str!("benchmarking.bash");
const CLUSTERS: &str = include_str!("clusters.bash");
const GOVERNANCE: &str = include_str!("governance.bash");
const OPERATIONS: &str = include_str!("operations.bash");
pub const ROLLING_RESTART: &str = "# include operations.md: for node in";

/// `PAGE: TEXT` selects every block of the page that contains the text. The reason follows.
const EXCLUDED_BLOCKS: &[(&str, &str)] = &[
    ("adapter.md: bexley adapter", "clients/python/tests/test_adapter_rest.py runs it"),
    ("configuration.md: systemctl", "needs root and systemd"),
    ("failure-testing.md: tests/faults/run", "a separate suite; full sizes and several hosts"),
    ("fuzzing.md: fuzz", "needs a nightly toolchain or a release build"),
    ("ledger.md: cargo run --release", "a benchmark that needs a release build"),
    ("protocol.md: cargo test", "a test of bexley-client"),
    ("scenarios.md: scripts/scenario", "the tests of bexley-scenarios run the small sizes"),
    ("scenarios.md: --hosts", "needs several hosts"),
    ("simulator.md: ", "long runs that need a release build"),
    ("trading-rules.md: cargo run --release", "a benchmark outside the workspace"),
];

/// Returns the page name and the text of each `sh` block.
fn read_blocks() -> Vec<(String, String)> {
    let mut blocks = Vec::new();
    for entry in fs::read_dir(format!("{REPOSITORY}/docs")).unwrap() {
        let page = entry.unwrap().file_name().into_string().unwrap();
        if page.ends_with(".md") {
            let text = fs::read_to_string(format!("{REPOSITORY}/docs/{page}")).unwrap();
            for section in text.split("```sh\n").skip(1) {
                blocks.push((page.clone(), section.split_once("```").unwrap().0.to_owned()));
            }
        }
    }
    blocks
}

fn is_selected(selector: &str, (page, text): &(String, String)) -> bool {
    let (expected_page, expected_text) = selector.split_once(": ").unwrap();
    page == expected_page && text.contains(expected_text)
}

fn parse_include(line: &str) -> Option<&str> {
    line.trim_start().strip_prefix(INCLUDE_PREFIX)
}

fn expand_includes(script: &str) -> String {
    let blocks = read_blocks();
    let expand_line = |line| {
        let Some(selector) = parse_include(line) else { return line };
        let selected: Vec<_> = blocks.iter().filter(|block| is_selected(selector, block)).collect();
        assert_eq!(selected.len(), 1, "{selector:?} must select one block");
        selected[0].1.as_str()
    };
    script.lines().map(expand_line).collect::<Vec<_>>().join("\n")
}

/// Runs `script` after `prelude.bash`, and fails at its first failed command.
pub fn run_script(workspace: &Workspace, script: &str) {
    let ports = reserve_ports(14).unwrap();
    let source = format!("{}\n{}", include_str!("prelude.bash"), expand_includes(script));
    let directory = workspace.get_path("");
    for name in ["deploy", "scripts"] {
        symlink(Path::new(REPOSITORY).join(name), directory.join(name)).unwrap();
    }
    fs::write(directory.join("example.bash"), source).unwrap();
    let log = fs::File::create(directory.join("example.log")).unwrap();
    let status = Command::new("timeout")
        .args([&(3 * TIMEOUT).as_secs().to_string(), "bash", "example.bash"])
        .current_dir(&directory)
        .env_clear()
        .env("PATH", env::var_os("PATH").unwrap())
        .env("TMPDIR", &directory)
        .env("BEXLEY", EXECUTABLE)
        .env("BASE_PORT", ports.base_port.to_string())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .status()
        .unwrap();
    let log = fs::read_to_string(directory.join("example.log")).unwrap();
    assert!(status.success(), "{log}\nthe script ended with {status}");
}

#[test]
fn includes_or_excludes_every_block() {
    let scripts = [BENCHMARKING, CLUSTERS, GOVERNANCE, OPERATIONS, ROLLING_RESTART];
    let included = scripts.into_iter().flat_map(str::lines).filter_map(parse_include);
    let selectors: Vec<_> = included.chain(EXCLUDED_BLOCKS.iter().map(|entry| entry.0)).collect();
    let mut blocks = read_blocks();
    for selector in &selectors {
        assert!(blocks.iter().any(|block| is_selected(selector, block)), "{selector:?} is stale");
    }
    blocks.retain(|block| !selectors.iter().any(|selector| is_selected(selector, block)));
    assert!(blocks.is_empty(), "include these blocks, or add them to EXCLUDED_BLOCKS: {blocks:#?}");
}

#[test]
#[should_panic(expected = "is not a cluster directory")]
fn fails_on_a_failed_command() {
    run_script(&Workspace::new(), "bexley cluster status --directory absent\ntrue");
}

#[test]
fn runs_the_benchmarking_examples() {
    run_script(&Workspace::new(), BENCHMARKING);
}

#[test]
fn runs_the_cluster_and_gateway_examples() {
    run_script(&Workspace::new(), CLUSTERS);
}

#[test]
fn runs_the_governance_and_proof_examples() {
    run_script(&Workspace::new(), GOVERNANCE);
}

#[test]
fn runs_the_operations_examples() {
    run_script(&Workspace::new(), OPERATIONS);
}
