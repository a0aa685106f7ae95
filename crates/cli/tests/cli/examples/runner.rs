//! Runs a script of documentation examples. In a script, the line `# include PAGE: TEXT` stands for
//! the one `sh` block of `PAGE` that contains `TEXT`.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command, time::Duration};

use bexley_cluster::reserve_ports;

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const INCLUDE_PREFIX: &str = "# include ";

#[derive(Debug)]
pub struct CodeBlock {
    pub page: String,
    pub language: String,
    pub text: String,
}

impl CodeBlock {
    pub fn matches_selector(&self, selector: &str) -> bool {
        let (page, text) = selector.split_once(": ").unwrap();
        self.language == "sh" && self.page == page && self.text.contains(text)
    }
}

/// Returns the fenced blocks of the README and of `docs/`.
pub fn read_blocks() -> Vec<CodeBlock> {
    let pages = fs::read_dir(format!("{REPOSITORY}/docs")).unwrap();
    let paths = pages.map(|entry| entry.unwrap().path());
    let mut blocks = Vec::new();
    for path in paths.chain([Path::new(REPOSITORY).join("README.md")]) {
        let page = path.file_name().unwrap().to_str().unwrap();
        if page.ends_with(".md") {
            for section in fs::read_to_string(&path).unwrap().split("```").skip(1).step_by(2) {
                let (language, text) = section.split_once('\n').unwrap();
                let [page, language, text] = [page, language, text].map(str::to_owned);
                blocks.push(CodeBlock { page, language, text });
            }
        }
    }
    blocks
}

pub fn parse_include(line: &str) -> Option<&str> {
    line.trim_start().strip_prefix(INCLUDE_PREFIX)
}

pub fn expand_includes(script: &str) -> String {
    let blocks = read_blocks();
    let expand_line = |line| {
        let Some(selector) = parse_include(line) else { return line };
        let selected: Vec<_> =
            blocks.iter().filter(|block| block.matches_selector(selector)).collect();
        assert_eq!(selected.len(), 1, "{selector:?} must select one block");
        selected[0].text.as_str()
    };
    script.lines().map(expand_line).collect::<Vec<_>>().join("\n")
}

/// Runs `script` after `prelude.bash` in the empty `directory`, and fails at its first failed
/// command.
pub fn run_in_directory(
    directory: &Path,
    script: &str,
    timeout: Duration,
    set_environment: impl FnOnce(&mut Command) -> &mut Command,
) {
    let ports = reserve_ports(16).unwrap();
    let source = format!("{}\n{}", include_str!("prelude.bash"), expand_includes(script));
    for name in ["deploy", "scripts", "tests"] {
        symlink(Path::new(REPOSITORY).join(name), directory.join(name)).unwrap();
    }
    fs::write(directory.join("example.bash"), source).unwrap();
    let log = fs::File::create(directory.join("example.log")).unwrap();
    let status = set_environment(&mut Command::new("timeout"))
        .args([&timeout.as_secs().to_string(), "bash", "example.bash"])
        .current_dir(directory)
        .env("TMPDIR", directory)
        .env("BEXLEY", env!("CARGO_BIN_EXE_bexley"))
        .env("BASE_PORT", ports.base_port.to_string())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .status()
        .unwrap();
    let log = fs::read(directory.join("example.log")).unwrap();
    // The cause comes first, so that a shortened report still has it.
    println!("The output ends with:\n{}\nAll of it:", get_last_lines(&log));
    println!("{}", String::from_utf8_lossy(&log));
    assert!(status.success(), "{}\nthe script ended with {status}", get_last_lines(&log));
}

fn get_last_lines(log: &[u8]) -> String {
    String::from_utf8_lossy(&log[log.len().saturating_sub(2_000)..]).into_owned()
}
