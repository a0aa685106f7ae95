//! Starts and signals node processes.
//!
//! A PID file also records the boot and the process's start time, and signals go through a pidfd
//! that is opened before those are compared. So a recycled PID is never signalled.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{PipeReader, Read, Seek, SeekFrom},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{fs::MetadataExt, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
pub use rustix::process::Signal;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid},
};

use super::manifest::{CONFIG_FILE, LOG_FILE, PID_FILE};

const HUGE_PAGE_VARIABLE: &str = "MIMALLOC_ALLOW_THP";
const LOG_TAIL_BYTES: u64 = 4_096;
const LOG_TAIL_LINE_COUNT: usize = 5;

/// How to run a node.
#[derive(Debug)]
pub struct Launcher {
    /// It is run as `EXECUTABLE node --config FILE`.
    pub executable: PathBuf,
    /// If set, each node exits when every write end of this pipe is closed, which the kernel does
    /// even for an owner that is killed.
    pub parent_pipe: Option<PipeReader>,
    /// Further options of `node`.
    pub options: Vec<String>,
}

impl Launcher {
    pub fn for_current_executable() -> Result<Self> {
        let executable = std::env::current_exe().context("cannot find this executable")?;
        Ok(Self { executable, parent_pipe: None, options: Vec::new() })
    }

    /// Starts the node in its own process group, with its output appended to its log.
    pub fn spawn_node(&self, node_directory: &Path, needs_huge_pages: bool) -> Result<NodeProcess> {
        let arguments = ["node".into(), "--config".into(), node_directory.join(CONFIG_FILE).into()];
        let arguments = arguments.into_iter().chain(self.options.iter().map(OsString::from));
        self.spawn_process(node_directory, &Vec::from_iter(arguments), needs_huge_pages)
    }

    pub(crate) fn spawn_process(
        &self,
        node_directory: &Path,
        arguments: &[OsString],
        needs_huge_pages: bool,
    ) -> Result<NodeProcess> {
        let log_path = node_directory.join(LOG_FILE);
        let log = (File::options().create(true).append(true).open(&log_path))
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&self.executable);
        command.args(arguments);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        if !needs_huge_pages && std::env::var_os(HUGE_PAGE_VARIABLE).is_none() {
            command.env(HUGE_PAGE_VARIABLE, "0");
        }
        if let Some(pipe) = &self.parent_pipe {
            command.arg("--exit-on-stdin-close").stdin(pipe.try_clone()?);
        }
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", self.executable.display()))?;
        NodeProcess::record_child(Pid::from_child(&child), node_directory).inspect_err(|_| {
            // Without a PID file, nothing could stop the node later.
            let _ = child.kill().and_then(|()| child.wait());
        })
    }
}

#[derive(Debug)]
pub struct NodeProcess {
    pid: Pid,
    pidfd: OwnedFd,
}

impl NodeProcess {
    fn record_child(pid: Pid, node_directory: &Path) -> Result<Self> {
        let pidfd = pidfd_open(pid, PidfdFlags::empty()).context("cannot open a pidfd")?;
        let record = format_pid_record(pid, node_directory).context("cannot read /proc")?;
        let path = node_directory.join(PID_FILE);
        fs::write(&path, record).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { pid, pidfd })
    }

    /// Returns the process that the node's PID file names, if it is still running.
    pub fn find(node_directory: &Path) -> Option<Self> {
        let record = fs::read_to_string(node_directory.join(PID_FILE)).ok()?;
        let raw_pid = record.lines().next()?.parse().ok().filter(|raw_pid| *raw_pid > 0)?;
        let pid = Pid::from_raw(raw_pid)?;
        let process = Self { pid, pidfd: pidfd_open(pid, PidfdFlags::empty()).ok()? };
        (format_pid_record(pid, node_directory)? == record && !process.has_exited())
            .then_some(process)
    }

    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot signal process {}", self.get_pid())),
        }
    }

    pub fn has_exited(&self) -> bool {
        self.wait_for_exit(Instant::now())
    }

    /// Returns whether all of the process's threads exited by `deadline`.
    pub fn wait_for_exit(&self, deadline: Instant) -> bool {
        let poll_exit = || {
            let timeout: Duration = deadline.saturating_duration_since(Instant::now());
            let descriptors = &mut [PollFd::new(&self.pidfd, PollFlags::IN)];
            poll(descriptors, Timespec::try_from(timeout).ok().as_ref())
        };
        let has_exited = rustix::io::retry_on_intr(poll_exit) == Ok(1);
        if has_exited {
            // Reaps a child of this process, and fails harmlessly for any other.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
            let _ = waitid(WaitId::PidFd(self.pidfd.as_fd()), options);
        }
        has_exited
    }
}

/// The first line is the PID. The directory's inode keeps a copied PID file from naming the
/// original's process.
fn format_pid_record(pid: Pid, node_directory: &Path) -> Option<String> {
    let pid = pid.as_raw_pid();
    let statistics = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The start time is field 22. Field 2, the command name, may contain spaces.
    let start_time = statistics.rsplit_once(')')?.1.split_whitespace().nth(19)?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let inode = fs::metadata(node_directory).ok()?.ino();
    Some(format!("{pid}\n{} {start_time} {inode}\n", boot_id.trim()))
}

/// Returns the last lines of a node's log, or nothing if it cannot be read.
pub fn read_log_tail(node_directory: &Path) -> String {
    let mut bytes = Vec::new();
    let _ = File::open(node_directory.join(LOG_FILE)).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        file.read_to_end(&mut bytes)
    });
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}
