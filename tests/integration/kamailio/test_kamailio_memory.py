"""The script of deploy/kamailio fits into the private memory that a process has by default."""

import re

from harness.kamailio import CoreNode

# Parsing and relaying a message of 65 kB takes several copies of it.
MIN_FREE_BYTES = 600_000


def test_script_fits_with_the_default_allocator_and_size(start_cluster, ports):
    address = ports.allocate_address()
    directory = start_cluster(core=str(address)).directory
    (directory / "kamailio/core-0/systemd.conf").unlink()
    with CoreNode(directory, 0, address) as core:
        core.wait_until_ready()
        sizes = re.findall(r"free: (\d+)", core.run_rpc("pkg.stats", "index", 1))
        assert int(sizes[0]) >= MIN_FREE_BYTES
