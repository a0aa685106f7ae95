//! A MinIO server on loopback, with the bucket `history`.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use bexley_cluster::{PortReservation, reserve_ports};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::wait_until;

const ACCESS_KEY_ID: &str = "test-user";
const SECRET_ACCESS_KEY: &str = "test-secret";

pub struct Server {
    process: Option<Child>,
    directory: TempDir,
    ports: PortReservation,
}

impl Server {
    pub fn start() -> Self {
        let directory = TempDir::new().unwrap();
        fs::create_dir_all(directory.path().join("data/history")).unwrap();
        let credentials = format!(
            "access_key_id = {ACCESS_KEY_ID:?}\nsecret_access_key = {SECRET_ACCESS_KEY:?}\n"
        );
        fs::write(directory.path().join("credentials.toml"), credentials).unwrap();
        let mut server = Self { process: None, directory, ports: reserve_ports(1).unwrap() };
        server.start_process();
        server
    }

    fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.base_port)
    }

    pub fn format_history_table(&self) -> String {
        format!(
            "\n[history.s3]\nendpoint = \"http://{}\"\nregion = \"us-east-1\"\nbucket = \"history\"\n\
             credentials_file = {:?}\n",
            self.get_address(),
            self.directory.path().join("credentials.toml")
        )
    }

    pub fn start_process(&mut self) {
        let process = Command::new("minio")
            .args(["server", "--address", &self.get_address(), "data"])
            .current_dir(&self.directory)
            .env("HOME", self.directory.path())
            .envs([("MINIO_ROOT_USER", ACCESS_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")])
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        self.process = Some(process.expect("minio is on the PATH; see docs/history.md"));
        let url = format!("http://{}/minio/health/cluster", self.get_address());
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        wait_until("the server is ready", || agent.get(&url).call().is_ok());
    }

    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    /// Returns the server's directory of each object under `prefix`, in the order of their names.
    pub fn list_objects(&self, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("data/history").join(prefix));
        let mut paths: Vec<_> = entries.unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.sort();
        paths
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill_process();
    }
}
