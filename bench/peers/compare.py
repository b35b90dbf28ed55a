"""Compares the CPU time and memory of a sigedge proxy, Kamailio, HAProxy and a bare UDP echo."""

import argparse
import logging
import sys
import tempfile
from pathlib import Path

from peer_servers import COMMANDS, measure_peer
from sigedge_proxy import measure_sigedge
from workloads import MESSAGE_SIZE, WORKLOADS, Measurement, Settings

SYSTEMS = [*COMMANDS, "sigedge"]


def print_table(settings: Settings, measurements: list[Measurement]) -> None:
    print(
        "Server CPU microseconds per operation (user + kernel) @ operations/s; "
        f"{settings.connection_count} connections, {MESSAGE_SIZE}-byte messages"
    )
    titles = [name + ("" if rate else ", max") for name, rate in settings.workloads]
    rows = [["", *titles, "bytes/connection"]]
    for measurement in measurements:
        cells = [str(measurement.samples.get(workload, "-")) for workload in settings.workloads]
        rows.append([measurement.name, *cells, str(measurement.bytes_per_connection or "-")])
    for name, *cells in rows:
        print(name.ljust(10) + "".join(cell.rjust(18) for cell in cells))


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/peers/run", description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--connections", type=int, default=8000, help="default: %(default)s")
    parser.add_argument("--duration-s", type=float, default=5, help="of each workload; default: 5")
    parser.add_argument("--no-saturation", action="store_true", help="run only the fixed rates")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%T")
    workloads = [entry for entry in WORKLOADS if entry.rate_per_s or not arguments.no_saturation]
    settings = Settings(arguments.connections, arguments.duration_s, workloads)

    measurements: list[Measurement] = []
    for name in arguments.systems:
        logging.info("measuring %s", name)
        with tempfile.TemporaryDirectory() as directory:
            try:
                if name == "sigedge":
                    measurements += measure_sigedge(settings, Path(directory))
                else:
                    measurements.append(measure_peer(name, settings, Path(directory)))
            except RuntimeError as error:
                logging.error("cannot measure %s: %s", name, error)
                measurements.append(Measurement(name, has_failed=True))
    print_table(settings, measurements)
    return int(any(measurement.has_failed for measurement in measurements))


if __name__ == "__main__":
    sys.exit(main())
