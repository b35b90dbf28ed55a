"""The builds of examples/session_bridge.c and its Java counterpart."""

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT

PLATFORM_DIRECTORY = REPOSITORY_ROOT / "build/platforms"
# scripts/test-platforms builds all but the first.
PLATFORMS: list[object] = [
    "native",
    *(pytest.param(name, marks=pytest.mark.slow) for name in ("arm64", "armhf", "java", "windows")),
]


def is_bridge_built(platform: str) -> bool:
    return (PLATFORM_DIRECTORY / platform / "command").exists()


def get_bridge_command(platform: str) -> list[str]:
    """Skip the test unless the bridge is built for `platform`."""
    if platform == "native":
        return [str(BINARY_DIRECTORY / "session_bridge")]
    if not is_bridge_built(platform):
        pytest.skip(f"run scripts/test-platforms {platform}")
    return (PLATFORM_DIRECTORY / platform / "command").read_text().splitlines()
