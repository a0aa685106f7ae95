"""Builds and drives sdk_driver.rs against the SDK in `$BEXLEY_SOURCE`.

The first build takes about two minutes. Set `$CARGO_TARGET_DIR` to reuse it.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

from support import require

MANIFEST = """\
[package]
name = "sdk-driver"
version = "0.0.0"
edition = "2024"

[[bin]]
name = "sdk-driver"
path = "{driver_path}"

[dependencies]
bexley-client = {{ path = "{source}/crates/client" }}
bexley-crypto = {{ path = "{source}/crates/crypto" }}
bexley-types = {{ path = "{source}/crates/types" }}
serde_json = "1"
tokio = {{ version = "1", features = ["full"] }}

[profile.release]
debug = false
opt-level = 1

[workspace]
"""


def build_driver(cluster):
    source = Path(os.environ["BEXLEY_SOURCE"]).resolve()
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", cluster.root_directory / "target"))
    package_directory = target_directory.resolve() / "sdk-driver-package"
    package_directory.mkdir(parents=True, exist_ok=True)
    manifest_path = package_directory / "Cargo.toml"
    manifest = MANIFEST.format(source=source, driver_path=Path(__file__).resolve().with_name("sdk_driver.rs"))
    if not manifest_path.exists() or manifest_path.read_text() != manifest:
        manifest_path.write_text(manifest)
        shutil.copy(source / "Cargo.lock", package_directory)
    subprocess.run(
        [
            "cargo",
            "build",
            "--quiet",
            "--release",
            "-j",
            "4",
            "--manifest-path",
            manifest_path,
            "--target-dir",
            target_directory,
        ],
        check=True,
    )
    return shutil.copy(target_directory / "release/sdk-driver", cluster.root_directory)


class SdkDriver:
    """One process with one `Client` and one `Trader`. A result is `{"ok": ...}` or `{"error": ...}`."""

    def __init__(self, cluster, binary_path, account):
        command = [binary_path, cluster.genesis_path, cluster.manifest["account_seed"], account]
        self.process = cluster.spawn_process(command, stdin=subprocess.PIPE, stderr=None)
        self.read_result()

    def send_call(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def read_result(self):
        line = self.process.stdout.readline()
        require(line, "sdk-driver exited")
        return json.loads(line)

    def execute_call(self, *words):
        self.send_call(*words)
        return self.read_result()
