"""The earlier release that scripts/test-upgrade has built."""

import os
from pathlib import Path

import pytest

from harness.processes import run_command

RELEASED_TREE = Path(os.environ.get("SIGEDGE_RELEASED_TREE", ""))
RELEASED_SIGEDGE = RELEASED_TREE / "build/release/bin/sigedge"


def require_release(min_version: tuple[int, ...] = ()) -> pytest.MarkDecorator:
    if "SIGEDGE_RELEASED_TREE" not in os.environ:
        return pytest.mark.skip(reason="SIGEDGE_RELEASED_TREE is not set")
    text = run_command(RELEASED_SIGEDGE, "--version").stdout.split()[-1]
    version = tuple(map(int, text.split(".")))
    return pytest.mark.skipif(version < min_version, reason=f"release {text} lacks the feature")
