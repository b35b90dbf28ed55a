"""The shipped Kamailio configuration delivers a MESSAGE to every device of a user."""

import contextlib

import pytest

from harness.kamailio import DOMAIN
from harness.waiting import wait_until

URI = f"sip:caller@{DOMAIN}"
IDENTITY_HEADERS = [f"P-Asserted-Identity: <{URI}>"]


@pytest.mark.parametrize("isolated_host", ["first", "second"])
@pytest.mark.parametrize("body_size", [10, 20_000])
def test_branch_fails_over_after_another_devices_200(pool, isolated_host, body_size):
    for host in ("first", "second"):
        pool.register_contact(0, "caller", host, device=host)
    request = pool.gateway.make_request("MESSAGE", URI, IDENTITY_HEADERS, b"x" * body_size)
    pool.gateway.send_message(request)
    copies_by_gateway = {}

    def answer_for_reachable_device():
        for gateway in (pool.gateway, pool.other_gateway):
            with contextlib.suppress(TimeoutError):
                message = gateway.receive_message(request, timeout_s=0.02)
                if f"@{isolated_host}" in message.start_line:
                    copies_by_gateway[gateway.address] = message.data
                elif not message.status_code:
                    response = message.make_response(200, IDENTITY_HEADERS)
                    gateway.send_message(response, gateway.last_source)
        return len(copies_by_gateway) == 2

    wait_until(answer_for_reachable_device, "both gateways have the other branch", timeout_s=15)
    (copy,) = set(copies_by_gateway.values())
    assert b"Sigedge-Fork" not in copy
