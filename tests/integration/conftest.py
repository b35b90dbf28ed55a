import contextlib
import gc
import os
import shutil

import pytest

from harness.cluster import Cluster
from harness.kamailio_network import KamailioNetwork
from harness.network_namespace import enter_network_namespace, enter_user_namespace
from harness.ports import PortAllocator
from harness.token_issuer import TokenIssuer


def pytest_configure():
    os.environ["PATH"] += ":/usr/sbin"
    # Runs before xdist starts threads and workers, which inherit the namespace.
    if os.geteuid() != 0:
        enter_user_namespace()


@pytest.fixture(scope="module", autouse=True)
def isolate_network():
    """Gives the module all ports, and the kernel's default range of ephemeral ones."""
    enter_network_namespace()


@contextlib.contextmanager
def open_cluster_factory(tmp_path_factory, port_allocator):
    with contextlib.ExitStack() as cleanup:

        def start_cluster(**options):
            directory = tmp_path_factory.mktemp("cluster")
            # etcd and RocksDB preallocate hundreds of megabytes. The logs stay.
            cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
            cluster = Cluster(directory, port_allocator, **options)
            cleanup.callback(cluster.close)
            print(f"cluster logs: {directory / 'logs'}")
            cluster.wait_until_started()
            return cluster

        yield start_cluster


@pytest.fixture
def ports():
    with contextlib.closing(PortAllocator()) as allocator:
        yield allocator


@pytest.fixture(scope="module")
def module_ports():
    with contextlib.closing(PortAllocator()) as allocator:
        yield allocator


@pytest.fixture
def start_cluster(tmp_path_factory, ports):
    """A function that takes the options of Cluster, and returns a ready cluster."""
    with open_cluster_factory(tmp_path_factory, ports) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, module_ports):
    """Like start_cluster, for a cluster that the tests of a module share."""
    with open_cluster_factory(tmp_path_factory, module_ports) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """3 proxies, 3 stores, a gateway and etcd. The test may listen on cluster.core_address."""
    return start_cluster()


@pytest.fixture(scope="module")
def issuer(tmp_path_factory):
    return TokenIssuer(tmp_path_factory.mktemp("issuer"))


@pytest.fixture(scope="module")
def network(start_module_cluster, module_ports):
    """Two Kamailio nodes behind two gateways, which the tests of a module share."""
    with KamailioNetwork(start_module_cluster, module_ports) as started_network:
        yield started_network


@pytest.fixture
def start_phone(network, ports):
    with network.open_phone_factory(ports) as factory:
        yield factory


@pytest.fixture
def disable_garbage_collection():
    """A full collection would pause an audit's recorder for longer than SIP's timers allow."""
    gc.disable()
    yield
    gc.enable()


@pytest.fixture
def run_path(tmp_path_factory):
    """Like tmp_path, but short enough for the path of Kamailio's control socket."""
    return tmp_path_factory.mktemp("run")
