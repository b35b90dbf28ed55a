"""Compares the CPU time of sigedge's flows and listener, Kamailio and HAProxy.

Each result has a load in phones per proxy, the CPU time of the whole edge per proxy, and the delay
that it adds to messages. Below it are each role's cores, packets in plus out, and threads, with
their wake-ups. A system's series ends at the first load that it fails.
"""

import argparse
import functools
import sys
import tempfile
from pathlib import Path

from peer_servers import COMMANDS, measure_listener, measure_peer
from sigedge_cluster import measure_sigedge
from workloads import KEEPALIVE_INTERVAL_S, PRODUCTION_PHONE_COUNT, Result, Settings

SYSTEMS = {**{name: functools.partial(measure_peer, name) for name in COMMANDS},
           "listener": measure_listener, "sigedge": measure_sigedge}
SHORT_DEFAULTS = dict(connection_count=8000, max_flow_count=20_000, duration_s=8,
                      idle_round_count=1, systems=["kamailio", "sigedge"])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("--short", action="store_true", help=f"change the defaults to {SHORT_DEFAULTS}")
    add_option("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add_option("--phones", dest="phone_counts", nargs="+", type=int,
               default=[PRODUCTION_PHONE_COUNT], help="the loads per proxy, in ascending order")
    add_option("--workers", dest="worker_count", type=int, default=8,
               help="of each of sigedge's nodes, whose default is 8 with 8 CPUs or more")
    add_option("--peer-workers", dest="peer_worker_count", type=int, default=1,
               help="of Kamailio and HAProxy; with more, Kamailio 5.6 on OpenSSL 3 can crash")
    add_option("--connections", dest="connection_count", type=int, default=16_000,
               help="a peer's TLS connections, which carry the traffic of all phones")
    add_option("--max-flows", dest="max_flow_count", type=int,
               help="scale sigedge too: this many phones per proxy carry the traffic")
    add_option("--duration-s", type=float, default=KEEPALIVE_INTERVAL_S, help="of each load")
    add_option("--idle-rounds", dest="idle_round_count", type=int, default=3,
               help="how often each TLS connection then gets a keepalive after it has been idle")
    add_option("--moderation-us", dest="moderations_us", nargs="+", type=int, default=[0, 1000],
               help="the intervals of interrupt moderation; sigedge's flows use only the first")
    add_option("--handshake-factor", type=float, default=1,
               help="multiplies the handshakes of the mix, which are 167/s for 500,000 phones")
    add_option("--reconnections-per-s", type=float,
               help="also measure TLS handshakes alone at this rate, with tickets, and in a storm")
    add_option("--set", dest="overrides", action="append", default=[], metavar="TARGET.KEY=VALUE",
               help="change a setting of sigedge's nodes")
    if parser.parse_args().short:
        parser.set_defaults(**SHORT_DEFAULTS)
    return parser.parse_args()


def main() -> int:
    arguments = vars(parse_arguments())
    del arguments["short"]
    results: dict[str, list[Result]] = {name: [] for name in arguments.pop("systems")}
    exit_status = 0
    for name in results:
        with tempfile.TemporaryDirectory() as directory:
            try:
                for result in SYSTEMS[name](Settings(**arguments), Path(directory)):
                    print(name, result.text, flush=True)
                    results[name].append(result)
            except RuntimeError as error:
                print(name, "failed:", error, flush=True)
                exit_status = 1
    for own in results.get("sigedge", []):
        for peer in results.get("kamailio", []):
            if peer.phone_count == own.phone_count:
                print(f"{own.core_count / peer.core_count:.2f} of kamailio's time, {peer.variant}")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
