"""Finds a running proxy on TCP, without spending the budget on discoveries to dead addresses."""

import asyncio

from sigedge.flow import Flow
from sigedge.handshake import RetryAfterError, check_admission
from sigedge.wire import Address

SCAN_PAUSE_S = 10
# The proxy may have to read the flow's record first.
DISCOVERY_TIMEOUT_S = 2
VERDICT_MARGIN_S = 0.5


async def scan_unlisted_addresses(flow: Flow) -> None:
    """Check each configured address that is not a route's, while `flow` needs a scan."""
    addresses = flow.schedule.list_unlisted_addresses()
    if not addresses or (search := flow.schedule.search) is None:
        return
    search.scan_count += 1
    best_route = flow.table.rank_routes()[0]
    timeout_s = 2 * best_route.message_timeout_s + VERDICT_MARGIN_S
    error = await _request_verdict(flow.get_address(best_route), timeout_s)
    # Only a refusal rules out an outage and congestion, to which a scan would add. Hosts without
    # power refuse nothing, so the second scan, which few phones reach, also follows a timeout.
    if error is not None and (not isinstance(error, TimeoutError) or search.scan_count == 2):
        for address in addresses:
            if flow.needs_scan() and await _request_verdict(address, timeout_s) is None:
                flow.handle_verdict(address)
                await asyncio.sleep(DISCOVERY_TIMEOUT_S)
    if flow.needs_scan():
        await asyncio.sleep(SCAN_PAUSE_S)
    if not flow.needs_scan():
        search.scan_count = 0


async def _request_verdict(address: Address, timeout_s: float) -> OSError | None:
    """Return None if the proxy at `address` sends any verdict, and otherwise the error."""
    try:
        async with asyncio.timeout(timeout_s):
            await check_admission(address)
    except OSError as error:
        return None if isinstance(error, RetryAfterError) else error
    return None
