"""Runs real clusters on loopback, for the system tests and the Python client's tests."""

import os

from .cluster import ACCOUNT_SEED, Cluster, create_cluster, derive_owner_key, list_names
from .polling import TIMEOUT_S, HarnessError, call_http, require, wait_until

__all__ = [
    "ACCOUNT_SEED",
    "TIMEOUT_S",
    "Cluster",
    "HarnessError",
    "call_http",
    "create_cluster",
    "derive_owner_key",
    "list_names",
    "require",
    "wait_until",
]

# A proxy from the environment would take the tests' traffic off loopback.
os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
