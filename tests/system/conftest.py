"""Gives each test its own namespaces, directory and cluster."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import Cluster, create_cluster
from harness.firewall import Firewall

# `cluster init` would otherwise create more than the tests use.
DEFAULT_ACCOUNTS = "--accounts 16"


@pytest.fixture(autouse=True)
def firewall() -> Firewall:
    return Firewall()


@pytest.fixture
def init_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Takes the arguments of `cluster init`, and returns a cluster that has not started."""
    with contextlib.ExitStack() as stack:

        def init(arguments: str = "") -> Cluster:
            accounts = "" if "--accounts" in arguments else DEFAULT_ACCOUNTS
            return stack.enter_context(create_cluster(tmp_path, f"{accounts} {arguments}"))

        yield init


@pytest.fixture
def start_cluster(init_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Like `init_cluster`, but starts it. Keyword arguments set options of every gateway."""

    def start(arguments: str = "", **gateway_options: object) -> Cluster:
        cluster = init_cluster(arguments)
        for index in range(len(cluster.gateway_urls)):
            for key, value in gateway_options.items():
                cluster.set_option(f"gateway-{index}", key, value)
        cluster.start()
        return cluster

    return start


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest tests start first, so that none of them ends the run alone."""
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)
