"""The builds of examples/session_bridge.c and its Java counterpart."""

from pathlib import Path

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT, run_command

PLATFORM_DIRECTORY = REPOSITORY_ROOT / "build/platforms"
# scripts/test-platforms builds all but the first.
PLATFORMS: list[object] = [
    "native",
    *(pytest.param(name, marks=pytest.mark.slow) for name in ("arm64", "armhf", "java", "windows")),
]


def is_bridge_built(platform: str) -> bool:
    return (PLATFORM_DIRECTORY / platform / "command").exists()


def make_wine_prefix() -> Path:
    """A prefix's wineserver opens all of its sockets, so each network namespace needs its own."""
    namespace_id = Path("/proc/thread-self/ns/net").stat().st_ino
    prefix = PLATFORM_DIRECTORY / f"windows/wine-{namespace_id}"
    if not prefix.exists():
        run_command("cp", "--archive", "--link", prefix.with_name("wine"), prefix)
    return prefix


def get_bridge_command(platform: str) -> list[str]:
    """Skip the test unless the bridge is built for `platform`."""
    if platform == "native":
        return [str(BINARY_DIRECTORY / "session_bridge")]
    if not is_bridge_built(platform):
        pytest.skip(f"run scripts/test-platforms {platform}")
    command = (PLATFORM_DIRECTORY / platform / "command").read_text().splitlines()
    if platform == "windows":
        return ["env", f"WINEPREFIX={make_wine_prefix()}", *command]
    return command
