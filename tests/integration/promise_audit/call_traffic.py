"""Calls between phones behind agents, and from those phones to a carrier."""

import asyncio
import collections
import itertools
import random
import socket
import time
from collections.abc import Callable, Mapping, Sequence

from harness.kamailio import DOMAIN
from harness.ports import Address
from promise_audit.call_record import CARRIER_URI, INITIAL_CSEQ, Call, CallRecord, Outcome
from promise_audit.sip_wire import CoreConnection
from promise_audit.user_agent import (
    TRANSACTION_TIMEOUT_S, ClientTransaction, Dialog, UserAgent, get_branch, wait_for_event,
)

CALLS_PER_S = 40
RING_RANGE_S = (2, 10)
TALK_RANGE_S = (10, 20)
OUTCOME_WEIGHTS = {Outcome.ANSWERED: 60, Outcome.CANCELLED: 30, Outcome.BUSY: 10}


class CallTraffic:
    """`tasks` ends once every call has ended."""

    def __init__(self, record: CallRecord, tasks: asyncio.TaskGroup) -> None:
        self._record = record
        self._tasks = tasks
        self._random = random.Random(4)
        self._calls: dict[str, Call] = {}
        self.phones: dict[str, UserAgent] = {}
        self.carrier = UserAgent(CARRIER_URI, "udp", record, self._calls, tasks)

    def add_phone(self, uri: str, transport: str) -> UserAgent:
        self.phones[uri] = UserAgent(uri, transport, self._record, self._calls, self._tasks)
        return self.phones[uri]

    async def run_carrier(self, address: Address, select_core: Callable[[], Address]) -> None:
        cores_by_branch: dict[str, Address] = collections.defaultdict(select_core)
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind(address)
            self.carrier.host_port = str(address)
            self.carrier.send_bytes = lambda request: udp_socket.sendto(
                request, cores_by_branch[get_branch(request)]
            )
            await _receive_datagrams(self.carrier, udp_socket)

    async def register_phones(self, cseq_number: int = 1) -> None:
        await asyncio.gather(*(register_phone(item, cseq_number) for item in self.phones.values()))

    async def renew_registrations(self, interval_s: float) -> None:
        """Without this, every call depends on the first bindings."""
        for cseq_number in itertools.count(2):
            await asyncio.sleep(interval_s)
            await self.register_phones(cseq_number)

    async def place_calls(
        self,
        callers: Sequence[UserAgent],
        calls_per_s: float = CALLS_PER_S,
        outcome_weights: Mapping[Outcome, int] = OUTCOME_WEIGHTS,
    ) -> None:
        """Call at Poisson times. The callees, `callers` and the carrier, are Zipf-distributed."""
        callees = list(dict.fromkeys([self.carrier, *callers]))
        weights = [1 / (index + 1) for index in range(len(callees))]
        start_time = time.monotonic()
        while True:
            start_time += self._random.expovariate(calls_per_s)
            if (delay_s := start_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            (callee,) = self._random.choices(callees, weights)
            caller = self._random.choice([party for party in callers if party is not callee])
            (outcome,) = self._random.choices(list(outcome_weights), list(outcome_weights.values()))
            self.start_call(caller, callee, outcome, start_time)

    def start_call(
        self, caller: UserAgent, callee: UserAgent, outcome: Outcome, scheduled_time: float,
        private_party: str = "",
    ) -> None:
        number = len(self._calls)
        call = Call(
            f"call-{number}", time.monotonic(), caller.uri, callee.uri, outcome,
            self._random.uniform(*RING_RANGE_S), self._random.uniform(*TALK_RANGE_S),
            lag_s=time.monotonic() - scheduled_time, private_party=private_party,
        )
        self._calls[call.call_id] = call
        self._record.calls.append(call)
        ending_party = callee if number % 2 and callee is not self.carrier else caller
        self._tasks.create_task(self._run_call(call, caller, ending_party))

    async def _run_call(self, call: Call, caller: UserAgent, ending_party: UserAgent) -> None:
        dialog = Dialog(call.call_id, f"<{call.caller}>;tag=1", f"<{call.callee}>", call.callee)
        if call.outcome == Outcome.ACCEPTED:
            await caller.run_transaction(ClientTransaction(dialog, "1 MESSAGE"), call.outcome)
            return
        invite = ClientTransaction(dialog, INITIAL_CSEQ)
        if call.outcome == Outcome.CANCELLED:
            self._tasks.create_task(_cancel_call(call, caller, invite))
        await caller.run_transaction(invite, call.outcome)
        if invite.status_code != 200:
            return
        for party, cseq, delay_s in (
            (caller, "2 INFO", call.talk_s / 2),
            (ending_party, "3 INVITE", call.talk_s / 2),
            (ending_party, "4 BYE", 1),
        ):
            await asyncio.sleep(delay_s)
            await party.run_transaction(ClientTransaction(party.dialogs[call.call_id], cseq))


def connect_to_agent(agent_address: Address, transport: str) -> socket.socket:
    socket_type = socket.SOCK_DGRAM if transport == "udp" else socket.SOCK_STREAM
    phone_socket = socket.socket(type=socket_type)
    phone_socket.connect(agent_address)
    return phone_socket


async def run_agent_phone(phone: UserAgent, phone_socket: socket.socket) -> None:
    with phone_socket:
        phone.host_port = str(Address(*phone_socket.getsockname()))
        if phone.transport == "udp":
            phone.send_bytes = phone_socket.send
            await _receive_datagrams(phone, phone_socket)
        connection = CoreConnection(phone_socket)
        phone.send_bytes = connection.send_message
        await connection.run_transfers(
            lambda message, _: phone.handle_message(message, connection.send_message)
        )
        raise ConnectionError(f"the agent of {phone.uri} has closed its connection")


async def register_phone(phone: UserAgent, cseq_number: int) -> None:
    dialog = Dialog(phone.uri, f"<{phone.uri}>;tag=1", f"<{phone.uri}>", f"sip:{DOMAIN}")
    client = ClientTransaction(dialog, f"{cseq_number} REGISTER")
    await phone.run_transaction(client)
    assert client.status_code == 200, f"REGISTER of {phone.uri} got {client.status_code}"


async def _cancel_call(call: Call, caller: UserAgent, invite: ClientTransaction) -> None:
    await asyncio.sleep(call.ring_s)
    has_response = await wait_for_event(invite.has_response, TRANSACTION_TIMEOUT_S)
    if has_response and not invite.is_complete.is_set():
        await caller.run_transaction(ClientTransaction(invite.dialog, "1 CANCEL", invite.branch))


async def _receive_datagrams(party: UserAgent, udp_socket: socket.socket) -> None:
    udp_socket.setblocking(False)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)

    def handle_datagram(message: bytes, source: tuple[str, int]) -> None:
        party.handle_message(message, lambda response: udp_socket.sendto(response, source))

    while True:
        handle_datagram(*await asyncio.get_running_loop().sock_recvfrom(udp_socket, 65536))
        await asyncio.sleep(0)  # Otherwise, a burst of input delays the scheduled sends.
