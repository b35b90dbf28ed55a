import pytest

from harness.library_phone import open_tcp_core


@pytest.fixture(scope="module")
def core(cluster):
    """A scripted core on TCP. The module must define a `cluster` of its own scope."""
    with open_tcp_core(cluster) as core:
        yield core
