import pytest

from harness.kamailio_network import KamailioNetwork
from harness.kamailio_pool import CorePool


@pytest.fixture(scope="module")
def pool(tmp_path_factory, module_ports):
    """Three Kamailio nodes behind two scripted gateways."""
    with CorePool(tmp_path_factory.mktemp("plan"), module_ports) as started_pool:
        yield started_pool


@pytest.fixture
def new_network(start_cluster, ports):
    """Like `network`, for a test that needs nodes that have had no fault."""
    with KamailioNetwork(start_cluster, ports) as started_network:
        yield started_network


@pytest.fixture
def start_new_phone(new_network, ports):
    with new_network.open_phone_factory(ports) as factory:
        yield factory
