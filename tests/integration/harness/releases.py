"""The earlier releases that scripts/test-upgrade has built."""

import os
from pathlib import Path

import pytest

from harness.processes import SIGEDGE

RELEASED_TREE = Path(os.environ.get("SIGEDGE_RELEASED_TREE", ""))
RELEASED_SIGEDGE = RELEASED_TREE / "build/release/bin/sigedge"
OLDEST_PHONE_TREE = Path(os.environ.get("SIGEDGE_OLDEST_PHONE_TREE", RELEASED_TREE))
PHONE_EXECUTABLES = [OLDEST_PHONE_TREE / "build/release/bin/sigedge", RELEASED_SIGEDGE, SIGEDGE]
# The changelog puts gateways before proxies.
UPGRADE_ORDERS = ["store-gateway-proxy", "gateway-store-proxy", "gateway-proxy-store"]


def require_release() -> pytest.MarkDecorator:
    return pytest.mark.skipif(
        "SIGEDGE_RELEASED_TREE" not in os.environ, reason="SIGEDGE_RELEASED_TREE is not set"
    )
