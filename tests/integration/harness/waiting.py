"""Waits on conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def wait_until(
    condition: Callable[[], T | None],
    description: str,
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> T:
    """Return the first true value of `condition`, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after timeout_s={timeout_s}: {description}")
        time.sleep(interval_s)
    return value
