//! Runs the `sh` blocks of the README and of `docs/` that need only the binary, and checks that
//! `tests/tool_examples` or another test runs every other example.

mod runner;

use std::{env, fs, path::Path};

use runner::{expand_includes, parse_include, read_blocks, run_in_directory};

use crate::support::{TIMEOUT, Workspace};

pub const ROLLING_RESTART: &str = "# include operations.md: until echo";
/// The tests in `clients` read these blocks and run them.
const CLIENT_SELECTORS: [&str; 3] =
    ["adapter.md: bexley adapter", "quoting-bot.md: bot.py", "typescript.md: npm pack"];
/// `.ci/run` runs this block's command itself.
const TEST_SELECTOR: &str = "README.md: cargo test --workspace";
/// The pages whose blocks in another language a test reads, compiles or runs.
const OTHER_EXAMPLES: [(&str, &str); 8] = [
    ("adapter.md", "python"),
    ("benchmarking.md", "csv"),
    ("configuration.md", "toml"),
    ("monitoring.md", "promql"),
    ("python.md", "python"),
    ("quoting-bot.md", "python"),
    ("sdk.md", "rust,no_run"),
    ("typescript.md", "ts"),
];
const COMMAND_PREFIXES: [&str; 6] = ["bexley ", "cargo ", "curl ", "pip ", "scripts/", "tests/"];

pub fn run_script(workspace: &Workspace, script: &str) {
    run_in_directory(&workspace.get_path(""), script, 3 * TIMEOUT, |command| {
        command.env_clear().env("PATH", env::var_os("PATH").unwrap())
    });
}

fn read_scripts() -> String {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let entries = ["cli/examples", "tool_examples"].map(|name| fs::read_dir(tests.join(name)));
    let paths = entries.into_iter().flat_map(Result::unwrap).map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "bash"));
    paths.map(|path| fs::read_to_string(path).unwrap()).chain([ROLLING_RESTART.into()]).collect()
}

#[test]
fn some_test_runs_every_example() {
    let scripts = read_scripts();
    // It fails on a selector that matches no block.
    expand_includes(&scripts);
    let included = scripts.lines().filter_map(parse_include);
    let selectors: Vec<_> = included.chain(CLIENT_SELECTORS).chain([TEST_SELECTOR]).collect();
    let mut blocks = read_blocks();
    blocks.retain(|block| match block.language.as_str() {
        "sh" => !selectors.iter().any(|selector| block.matches_selector(selector)),
        "" | "text" => COMMAND_PREFIXES.iter().any(|prefix| block.text.starts_with(prefix)),
        language => !OTHER_EXAMPLES.contains(&(&block.page, language)),
    });
    assert!(blocks.is_empty(), "tag these blocks `sh`, and include them in a script: {blocks:#?}");
}

#[test]
#[should_panic(expected = "is not a cluster directory")]
fn fails_on_a_failed_command() {
    run_script(&Workspace::new(), "bexley cluster status --directory absent\ntrue");
}

#[test]
fn runs_the_benchmarking_examples() {
    run_script(&Workspace::new(), include_str!("benchmarking.bash"));
}

#[test]
fn runs_the_cluster_and_gateway_examples() {
    run_script(&Workspace::new(), include_str!("clusters.bash"));
}

#[test]
fn runs_the_governance_and_proof_examples() {
    run_script(&Workspace::new(), include_str!("governance.bash"));
}

#[test]
fn runs_the_issuer_examples() {
    run_script(&Workspace::new(), include_str!("issuers.bash"));
}

#[test]
fn runs_the_operations_examples() {
    run_script(&Workspace::new(), include_str!("operations.bash"));
}

#[test]
fn runs_the_examples_for_several_hosts() {
    run_script(&Workspace::new(), include_str!("hosts.bash"));
}
