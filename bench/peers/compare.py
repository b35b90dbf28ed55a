"""Compares the phones per core of sigedge's flows and listener, Kamailio, HAProxy and a UDP echo.

Each line has a load in phones per proxy, the user and kernel CPU time of the whole edge per proxy,
and the delay that it adds to messages. A system's series ends at the first load that it fails.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from peer_servers import COMMANDS, measure_listener, measure_peer
from sigedge_cluster import measure_sigedge
from workloads import HANDSHAKES_PER_S, KEEPALIVE_INTERVAL_S, PRODUCTION_PHONE_COUNT, Settings

SYSTEMS = [*COMMANDS, "listener", "sigedge"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--phones", nargs="+", type=int, default=[PRODUCTION_PHONE_COUNT],
                        help="the loads, in phones per proxy, in ascending order")
    parser.add_argument("--workers", type=int, default=1, help="of each proxy; the echo has one")
    parser.add_argument("--connections", type=int, default=8000,
                        help="a peer's TLS connections, which carry the traffic of all phones, and "
                             "the sockets of the echo's clients")
    parser.add_argument("--max-flows", type=int,
                        help="scale sigedge too: this many phones per proxy carry the traffic")
    parser.add_argument("--duration-s", type=float, default=KEEPALIVE_INTERVAL_S,
                        help="of each load")
    parser.add_argument("--handshakes", action="store_true",
                        help="also measure handshakes, and reconnections with a ticket")
    parser.add_argument("--reconnections-per-s", type=float, default=HANDSHAKES_PER_S,
                        help="the rate of the handshakes of TLS phones")
    parser.add_argument("--set", dest="overrides", action="append", default=[],
                        metavar="TARGET.KEY=VALUE", help="change a setting of sigedge's nodes")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    settings = Settings(arguments.phones, arguments.workers, arguments.connections,
                        arguments.max_flows, arguments.duration_s, arguments.handshakes,
                        arguments.reconnections_per_s, arguments.overrides)
    exit_status = 0
    for name in arguments.systems:
        with tempfile.TemporaryDirectory() as directory:
            if name == "sigedge":
                results = measure_sigedge(settings, Path(directory))
            elif name == "listener":
                results = measure_listener(settings, Path(directory))
            else:
                results = measure_peer(name, settings, Path(directory))
            try:
                for result in results:
                    print(name, result, flush=True)
            except RuntimeError as error:
                print(name, "failed:", error, flush=True)
                exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
