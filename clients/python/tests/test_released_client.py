"""The client of release 0.1.0 trades and verifies proofs on a cluster with the newest defaults."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

RELEASE_COMMIT = "a800f50"
REPOSITORY = Path(__file__).parents[3]


def test_released_client_passes_its_cluster_and_proof_tests(tmp_path: Path) -> None:
    command = ["git", "archive", RELEASE_COMMIT, "clients/python", "docs"]
    archive = subprocess.run(command, cwd=REPOSITORY, capture_output=True)
    if archive.returncode != 0:
        pytest.skip(f"this checkout lacks commit {RELEASE_COMMIT}")
    subprocess.run(["tar", "-x"], cwd=tmp_path, input=archive.stdout, check=True)
    directory = tmp_path / "clients/python"
    # The release verified BLS signatures with a library that the client no longer needs.
    requirements = ["--constraint", "requirements.txt", "py-ecc"]
    environment = os.environ | {"PYTHONPATH": f"{directory}/src:{tmp_path}/libraries"}

    def run_python(*arguments: str) -> None:
        subprocess.run([sys.executable, *arguments], cwd=directory, env=environment, check=True)

    run_python("-m", "pip", "install", "--quiet", f"--target={tmp_path}/libraries", *requirements)
    run_python("-c", f"import bexley; assert bexley.__file__.startswith({str(directory)!r})")
    run_python("-m", "pytest", "--quiet", "tests/test_cluster.py", "tests/test_proofs.py")
