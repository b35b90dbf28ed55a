import pytest

from harness.kamailio_pool import CorePool


@pytest.fixture(scope="module")
def pool(tmp_path_factory, module_ports):
    """Three Kamailio nodes behind two scripted gateways."""
    with CorePool(tmp_path_factory.mktemp("plan"), module_ports) as started_pool:
        yield started_pool
