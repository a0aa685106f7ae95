//! `bexley demo`.

use std::{
    fs,
    process::{Child, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Workspace, wait_until};

/// Counts the live processes whose command line names a file in `workspace`.
fn count_nodes(workspace: &Workspace) -> usize {
    let prefix = workspace.get_path("").canonicalize().unwrap();
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let command_lines =
        processes.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    command_lines.filter(|text| text.contains(prefix.to_str().unwrap())).count()
}

fn spawn_demo(workspace: &Workspace) -> Child {
    workspace.create_command("demo").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

fn assert_nothing_remains(workspace: &Workspace) {
    assert_eq!(count_nodes(workspace), 0);
    assert_eq!(fs::read_dir(workspace.get_path("")).unwrap().count(), 0);
}

#[test]
fn prints_a_verified_fill_and_cleans_up() {
    let workspace = Workspace::new();
    let proof = workspace.run_json("demo --exit");
    assert_eq!(proof["outcome"], "settled");
    assert_eq!(proof["fill"]["quantity_lots"], 10);
    assert!(proof["signer_count"].as_u64().unwrap() >= 9);
    assert_nothing_remains(&workspace);
}

#[test]
fn cleans_up_after_sigint_during_startup() {
    let workspace = Workspace::new();
    let mut demo = spawn_demo(&workspace);
    wait_until("a node runs", || count_nodes(&workspace) > 0);
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    demo.wait().unwrap();
    assert_nothing_remains(&workspace);
}

#[test]
fn leaves_no_node_after_sigkill() {
    let workspace = Workspace::new();
    let mut demo = spawn_demo(&workspace);
    wait_until("every node runs", || count_nodes(&workspace) >= 16);
    demo.kill().and_then(|()| demo.wait()).unwrap();
    wait_until("every node has exited", || count_nodes(&workspace) == 0);
}
