"""Cluster time while stores of release 0.4.0 run. Run scripts/test-upgrade."""

import pytest

from harness.node import restart_together
from harness.preload import build_clock_prefix
from harness.processes import SIGEDGE
from harness.releases import RELEASED_SIGEDGE, require_release
from store.test_wall_clock import check_correction_reaches_paused_nodes, resume_and_wait_for_offsets

pytestmark = [pytest.mark.slow, require_release()]


@pytest.fixture(params=[[0], [1], [2], [0, 1]], ids=str)
def mixed_cluster(request, start_cluster):
    """The parameter lists the indexes of the upgraded stores."""
    cluster = start_cluster(executable=RELEASED_SIGEDGE, proxies=1)
    for index in request.param:
        cluster.stores[index].command[0] = str(SIGEDGE)
        cluster.stores[index].restart()
    return cluster


def test_running_store_outranks_two_that_restart_with_wrong_clocks(mixed_cluster, tmp_path):
    *stores, running_store = mixed_cluster.stores
    mixed_cluster.proxies[0].kill()
    running_store.pause()
    restart_together(stores, build_clock_prefix(tmp_path, offset_s=7200))
    resume_and_wait_for_offsets(mixed_cluster, [running_store], [-7200, -7200, 0])


def test_nodes_that_missed_a_correction_take_it(mixed_cluster, tmp_path):
    check_correction_reaches_paused_nodes(mixed_cluster, tmp_path)
