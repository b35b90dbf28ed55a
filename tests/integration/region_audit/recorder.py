"""Runs calls between the phones of three regions and a carrier while a case's faults occur."""

import asyncio
import contextlib
import itertools
import random
import socket
import time
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from harness.kamailio import DOMAIN
from promise_audit.access_network import HEADERS, AccessNetwork
from promise_audit.call_record import Outcome
from promise_audit.call_traffic import CallTraffic
from promise_audit.deployment import CARRIER_ADDRESS
from promise_audit.record import TIMESTAMP_ERROR_S
from promise_audit.sip_wire import get_header
from promise_audit.user_agent import get_status_code
from region_audit.deployment import REGIONS, RegionDeployment
from region_audit.operations import Operator
from region_audit.phones import PhoneKind, RegionPhone
from region_audit.record import OPERATOR_REGION, Arrival, GatewayRefusal, RegionRecord
from region_audit.wide_area_network import WideAreaNetwork

CALLS_PER_S = 10
OUTCOME_WEIGHTS = {Outcome.ANSWERED: 5, Outcome.CANCELLED: 2, Outcome.BUSY: 1, Outcome.ACCEPTED: 8}
IDLE_CALL_INTERVAL_S = 1.5
VICTIM_MESSAGE_INTERVAL_S = 0.5
LOSS_PROBABILITY = 0.01
WARM_UP_S = 15
CONNECT_TIMEOUT_S = 60
CAPTURE_INTERVAL_S = 0.05

KINDS = list(PhoneKind.__members__.values())
FLOW_KINDS = [kind for kind in KINDS if kind != PhoneKind.LISTENER]
# The regions and kinds of each group's phones.
GROUPS: dict[str, list[tuple[int, PhoneKind]]] = {
    "busy": [*itertools.product(REGIONS, KINDS), *itertools.product([0], FLOW_KINDS)],
    "idle": [*itertools.product([0, 0, 1], FLOW_KINDS)],  # They only get calls.
    "victim": [(0, PhoneKind.C_LIBRARY), (0, PhoneKind.TOKEN), (1, PhoneKind.RESUMED)],
    # A case starts these two.
    "young": [*itertools.product([0], [PhoneKind.C_LIBRARY] * 6)],
    "late": [*itertools.product([0], FLOW_KINDS)],
}


def format_uri(group: str, index: int) -> str:
    return f"sip:{group}{index}@{DOMAIN}"


@dataclass(frozen=True)
class RegionCase:
    run_faults: Callable[[Operator], None]
    # The return of a region's phones takes 16 intervals.
    keepalive_interval_s: float = 3
    clock_offsets_s: dict[int, int] = field(default_factory=dict)  # By region.
    blocks_udp: bool = False


def record_case(case: RegionCase, directory: Path) -> RegionRecord:
    """Also writes the record to record.json in `directory`, which keeps the logs."""
    record = RegionRecord(keepalive_interval_s=case.keepalive_interval_s)
    with RegionDeployment(directory) as deployment:
        asyncio.run(_record_events(case, deployment, record))
    record.write_json(directory / "record.json")
    return record


async def _record_events(
    case: RegionCase, deployment: RegionDeployment, record: RegionRecord
) -> None:
    loop = asyncio.get_running_loop()
    async with contextlib.AsyncExitStack() as resources:
        network = WideAreaNetwork(record, deployment.router, deployment.hosts)
        resources.enter_context(network)
        access = resources.enter_context(AccessNetwork(record, loss_probability=0))
        await asyncio.to_thread(
            deployment.start_nodes, case.keepalive_interval_s, case.clock_offsets_s
        )
        record.allowed_crossing_ports = deployment.list_crossing_ports()
        background = await resources.enter_async_context(asyncio.TaskGroup())

        def start_tasks(coroutines: Iterable[Coroutine[None, None, None]]) -> None:
            for coroutine in coroutines:
                resources.callback(background.create_task(coroutine).cancel)

        def start_phones(group: str) -> None:
            start_tasks(phone.run_client() for phone in groups[group])

        async with asyncio.TaskGroup() as calls:
            traffic = CallTraffic(record, calls)
            groups: dict[str, list[RegionPhone]] = {}
            for group, members in GROUPS.items():
                for index, (region, kind) in enumerate(members):
                    uri = format_uri(group, index)
                    link = access.add_link(uri)
                    network.phone_regions[link.ip] = region
                    party = traffic.add_phone(uri, _get_transport(kind))
                    phone = await asyncio.to_thread(
                        RegionPhone, deployment, record, party, link, kind, region
                    )
                    groups.setdefault(group, []).append(phone)
                    record.phones[uri] = phone.record
            record.idle_phones = [phone.party.uri for phone in groups["idle"]]
            carrier_core = deployment.cores[OPERATOR_REGION].address
            start_tasks([traffic.run_carrier(CARRIER_ADDRESS, lambda: carrier_core)])
            start_tasks(_capture_arrivals(deployment, region, record) for region in REGIONS)
            access.set_filter(blocks_udp=case.blocks_udp)
            await _connect_phones(groups, start_phones)

            # A phone that loses both of its home's SYNs takes another region, as the manual says.
            access.loss_probability = LOSS_PROBABILITY
            network.max_lag_s = 0
            senders = [
                calls.create_task(coroutine)
                for coroutine in (
                    _place_calls(traffic, groups["busy"] + groups["young"] + groups["late"]),
                    _call_idle_phones(traffic, groups["idle"]),
                    _send_from_victims(traffic, groups["victim"]),
                )
            ]
            await asyncio.sleep(WARM_UP_S)
            operator = Operator(
                deployment, network, record,
                lambda group: loop.call_soon_threadsafe(start_phones, group),
            )
            await asyncio.to_thread(case.run_faults, operator)
            for task in senders:
                task.cancel()
        await asyncio.sleep(TIMESTAMP_ERROR_S)  # The captures read the last segments.
        record.end_time = time.monotonic()
        record.max_relay_lag_s = network.max_lag_s
        operator.record_exits()
    record.core_received_ids = [arrival.audit_id for arrival in record.arrivals]


def _get_transport(kind: PhoneKind) -> str:
    return {PhoneKind.UDP_AGENT: "udp", PhoneKind.LISTENER: "tls"}.get(kind, "tcp")


async def _connect_phones(
    groups: dict[str, list[RegionPhone]], start_phones: Callable[[str], None]
) -> None:
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        phones = itertools.chain(*groups.values())
        await asyncio.gather(*(phone.save_flow() for phone in phones if phone.record.was_resumed))
        for group in ("busy", "idle", "victim"):
            start_phones(group)
            await asyncio.gather(*(phone.is_registered.wait() for phone in groups[group]))


async def _place_calls(traffic: CallTraffic, phones: list[RegionPhone]) -> None:
    """Call at Poisson times. The callees are Zipf-distributed."""
    generator = random.Random(8)
    phones = generator.sample(phones, len(phones))
    start_time = time.monotonic()
    while True:
        start_time += generator.expovariate(CALLS_PER_S)
        await asyncio.sleep(start_time - time.monotonic())
        parties = [traffic.carrier, *(p.party for p in phones if p.is_registered.is_set())]
        (callee,) = generator.choices(parties, [(i + 1) ** -0.7 for i in range(len(parties))])
        caller = generator.choice([party for party in parties if party is not callee])
        (outcome,) = generator.choices(list(OUTCOME_WEIGHTS), list(OUTCOME_WEIGHTS.values()))
        traffic.start_call(caller, callee, outcome, start_time)


async def _call_idle_phones(traffic: CallTraffic, phones: list[RegionPhone]) -> None:
    for phone in itertools.cycle(phones):
        traffic.start_call(traffic.carrier, phone.party, Outcome.BUSY, time.monotonic())
        await asyncio.sleep(IDLE_CALL_INTERVAL_S)


async def _send_from_victims(traffic: CallTraffic, phones: list[RegionPhone]) -> None:
    while True:
        for phone in phones:
            traffic.start_call(phone.party, traffic.carrier, Outcome.ACCEPTED, time.monotonic())
        await asyncio.sleep(VICTIM_MESSAGE_INTERVAL_S)


async def _capture_arrivals(
    deployment: RegionDeployment, region: int, record: RegionRecord
) -> None:
    """Record the messages in the TCP segments from the region's gateways to its core node."""
    with deployment.hosts[region].enter_thread():
        capture = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
    gateway_ports = {node.address.port for node in deployment.list_nodes(region, "gateway")}
    core_port = deployment.cores[region].address.port
    with capture:
        capture.setblocking(False)
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        while True:
            await asyncio.sleep(CAPTURE_INTERVAL_S)
            with contextlib.suppress(BlockingIOError):
                while packet := capture.recv(65536):
                    _, source_ip, destination_ip, source_port, port = HEADERS.unpack_from(packet)
                    is_to_core = source_port in gateway_ports or port == core_port
                    if source_ip == destination_ip and is_to_core:
                        _record_messages(packet[20 + 4 * (packet[32] >> 4):], region, record)


def _record_messages(segment: bytes, region: int, record: RegionRecord) -> None:
    """No message has a body, and the loopback interface splits none."""
    now = time.monotonic()
    for text in filter(None, segment.split(b"\r\n\r\n")):
        message = text + b"\r\n\r\n"
        if audit_id := get_header(message, "Audit-Id"):
            record.arrivals.append(Arrival(now, audit_id, region))
        if message.startswith(b"REGISTER "):
            record.register_arrivals.append((now, get_header(message, "To").strip("<>")))
        if (reason := get_header(message, "Sigedge-Reason")) and get_status_code(message) >= 400:
            call_id, cseq = get_header(message, "Call-ID"), get_header(message, "CSeq")
            record.gateway_refusals.append(GatewayRefusal(now, call_id, cseq, reason, region))
