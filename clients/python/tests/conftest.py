"""The shared fixtures."""

import json

import pytest
from adapter_support import Adapter
from cluster_support import DOCS_DIRECTORY, run_cluster

from bexley import GenesisHeader
from bexley.codec import decode_json


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The tests of several modules would exhaust its `unused_markets`."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def vectors():
    return json.loads((DOCS_DIRECTORY / "protocol-vectors.json").read_text())


@pytest.fixture(scope="session")
def vector_genesis(vectors):
    return decode_json(GenesisHeader, vectors["genesis"]["value"])


@pytest.fixture
def adapter(cluster, tmp_path):
    with Adapter(cluster, tmp_path, next(cluster.unused_markets)) as adapter:
        yield adapter
