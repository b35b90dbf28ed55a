"""SIPp, running one of the files in sipp_scenarios/."""

import csv
from pathlib import Path

from harness.ports import Address
from harness.processes import ChildProcess

SCENARIO_DIRECTORY = Path(__file__).parent / "sipp_scenarios"


class Sipp(ChildProcess):
    """Listens on the port of `address`, and uses some of the next 15 for media and control."""

    def __init__(self, directory: Path, scenario: str, address: Address, *flags: object) -> None:
        self._statistics_path = directory / f"sipp-{scenario}.csv"
        super().__init__(
            ["sipp", "-sf", SCENARIO_DIRECTORY / f"{scenario}.xml", "-nostdin",
             "-i", address.host, "-p", address.port, "-bind_local", "-buff_size", 4 << 20,
             "-ci", address.host, "-cp", address.port + 1, "-mp", address.port + 2,
             "-trace_stat", "-stf", self._statistics_path, "-trace_err", *flags],
            directory / f"sipp-{scenario}.log",
        )

    def wait_for_call_counts(self) -> dict[str, int]:
        """Wait for SIPp to exit, and return the numbers of successful and failed calls."""
        self.wait(timeout=120)
        with self._statistics_path.open() as statistics_file:
            totals = list(csv.DictReader(statistics_file, delimiter=";"))[-1]
        return {
            "successful": int(totals["SuccessfulCall(C)"]),
            "failed": int(totals["FailedCall(C)"]),
        }
