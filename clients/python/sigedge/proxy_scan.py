"""Finds a running proxy on TCP, without spending the budget on discoveries to dead addresses."""

import asyncio
import contextlib

from sigedge.flow import Flow
from sigedge.handshake import RetryAfterError, check_admission
from sigedge.wire import Address

SCAN_PAUSE_S = 10
# The proxy may have to read the flow's record first.
DISCOVERY_TIMEOUT_S = 2
VERDICT_MARGIN_S = 0.5


async def scan_unlisted_addresses(flow: Flow) -> None:
    """Check each configured address that is not a route's, while `flow` needs a scan."""
    for address in flow.schedule.list_unlisted_addresses():
        if not flow.needs_scan():
            return
        timeout_s = 2 * flow.table.rank_routes()[0].message_timeout_s + VERDICT_MARGIN_S
        if await _is_proxy_running(address, timeout_s):
            flow.handle_verdict(address)
            await asyncio.sleep(DISCOVERY_TIMEOUT_S)
    if flow.needs_scan():
        await asyncio.sleep(SCAN_PAUSE_S)


async def _is_proxy_running(address: Address, timeout_s: float) -> bool:
    try:
        with contextlib.suppress(RetryAfterError):
            async with asyncio.timeout(timeout_s):
                await check_admission(address)
    except OSError:
        return False
    return True
