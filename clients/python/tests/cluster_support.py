"""The cluster that these tests share, and the manual's examples."""

import contextlib
from pathlib import Path

from harness import create_cluster

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def read_code_blocks(page, language):
    sections = (DOCS_DIRECTORY / page).read_text().split(f"```{language}\n")[1:]
    assert sections, f"{page} has no {language} block"
    return [section.split("```")[0] for section in sections]


@contextlib.contextmanager
def run_cluster(directory, extra_arguments=""):
    """Each test takes its own market from `unused_markets`."""
    with create_cluster(directory, f"--accounts 64 --markets 32 {extra_arguments}") as cluster:
        cluster.unused_markets = iter(range(10, 32))
        cluster.start()
        yield cluster
