"""The builds of examples/session_bridge.c and its Java counterpart."""

import pytest

from harness.processes import BINARY_DIRECTORY, REPOSITORY_ROOT

# scripts/test-platforms builds all but the first.
PLATFORMS: list[object] = [
    "native",
    *(pytest.param(name, marks=pytest.mark.slow) for name in ("arm64", "armhf", "java", "windows")),
]


def get_bridge_command(platform: str) -> list[str]:
    """Skip the test unless the bridge is built for `platform`."""
    if platform == "native":
        return [str(BINARY_DIRECTORY / "session_bridge")]
    path = REPOSITORY_ROOT / "build/platforms" / platform / "command"
    if not path.exists():
        pytest.skip(f"run scripts/test-platforms {platform}")
    return path.read_text().splitlines()
