"""Each check yields the violations of one promise about requests in docs/regions.md."""

import collections
import math
from collections.abc import Iterator
from enum import StrEnum

from promise_audit.call_record import CARRIER_URI, Call, Transaction
from promise_audit.record import MAX_DELAY_S
from region_audit.record import OPERATOR_REGION, Condition, Outage, RegionRecord, get_core_port

# The longest round trip between two parties, with one retransmission.
TRANSIT_S = 1.5
# Gateways and core nodes find each other again within this time.
RECONNECTION_S = 10
# In a dialog, a request for a core node that has fallen silent goes to another within this time.
CORE_FAILOVER_S = 3
# The retransmission timeout of a message that is 4 s old, as it can be when its phone moves.
BACKOFF_TIMEOUT_S = 4
# Two of the recorder's capture intervals.
MAX_CAPTURE_DELAY_S = 0.1
MIN_MESSAGE_SIZE = 300
NOT_SENT_REASONS = {"no-trunk", "no-flow", "queue-full", "overload"}


class Exemption(StrEnum):
    REVOKED = "its sender was revoked"
    LOST_CORE = "it was in progress on a core node that failed"
    NO_ROUTE = "its receiver had not yet noticed its home's loss"
    NO_LISTENER = "a party had lost its listener"
    STALE_CONNECTION = "a listener had a connection that its client had left (a known issue)"
    ACROSS_CUT = "it had to cross a cut"


class CallIndex:
    """Decides which of the manual's exceptions applies to a transaction."""

    def __init__(self, record: RegionRecord) -> None:
        self.calls = {call.call_id: call for call in record.calls}
        self.execution_times = collections.defaultdict(list)
        for entry in record.executions:
            self.execution_times[entry.call_id, entry.cseq].append(entry.time)
        self._record = record
        self._core_ports = {ringing.call_id: ringing.core_port for ringing in record.ringings}

    def get_region(self, uri: str) -> int:
        return OPERATOR_REGION if uri == CARRIER_URI else self._record.phones[uri].region

    def find_exemption(self, entry: Transaction) -> Exemption | None:
        call = self.calls[entry.call_id]
        for revocation in self._record.revocations:
            if revocation.uri == call.caller and revocation.start_time <= entry.end_time:
                return Exemption.REVOKED
        exemptions = (self._apply_outage(outage, call, entry) for outage in self._record.outages)
        return next(filter(None, exemptions), None)

    def _apply_outage(self, outage: Outage, call: Call, entry: Transaction) -> Exemption | None:
        uris = call.caller, call.callee
        parties = [uri for uri in uris if self.get_region(uri) == outage.region]
        is_setup = entry.cseq.startswith("1 ")
        start_time = call.start_time if is_setup else entry.start_time
        if not parties or entry.end_time < outage.start_time:
            return None
        if outage.condition == Condition.NO_REGIONS:
            # A later loss of the region moves its phones to the other side.
            loss_times = [loss.start_time for loss in self._record.get_outages(Condition.LOST)]
            is_during = start_time < min([outage.end_time, *loss_times]) + RECONNECTION_S
            return Exemption.ACROSS_CUT if is_during and len(parties) == 1 else None
        if outage.condition not in (Condition.LOST, Condition.NO_PHONES):
            return None
        age_s = start_time - outage.start_time
        for phone in (self._record.phones[uri] for uri in parties):
            times = [time for time in phone.registration_times if time > outage.start_time]
            return_time = min([outage.end_time + RECONNECTION_S, *times])
            if not phone.has_flow and start_time < return_time:
                return Exemption.NO_LISTENER
            is_stale = outage.condition == Condition.NO_PHONES and call.start_time < return_time
            if not phone.has_flow and is_stale and start_time < outage.end_time:
                return Exemption.STALE_CONNECTION
        core_port = self._core_ports.get(call.call_id, get_core_port(self.get_region(call.caller)))
        if outage.condition == Condition.LOST and core_port == get_core_port(outage.region):
            if age_s < (0 if is_setup else CORE_FAILOVER_S):
                return Exemption.LOST_CORE
        # A BYE waits for the phone, and either party sends a re-INVITE.
        receivers = [call.callee] if is_setup or entry.cseq == "2 INFO" else parties
        may_be_idle = age_s < self._record.keepalive_interval_s + MAX_DELAY_S
        if may_be_idle and set(receivers) & set(parties) and not entry.cseq.endswith("BYE"):
            return Exemption.NO_ROUTE
        return None


def list_promised_transactions(record: RegionRecord) -> list[Transaction]:
    index = CallIndex(record)
    return [entry for entry in record.transactions if not index.find_exemption(entry)]


def compute_delays(record: RegionRecord) -> dict[Transaction, float]:
    """Return the time from each promised request's first transmission to its execution."""
    times = CallIndex(record).execution_times
    return {
        entry: min(times[entry.call_id, entry.cseq], default=math.inf) - entry.start_time
        for entry in list_promised_transactions(record)
        if not entry.cseq.endswith("ACK")
    }


def check_responses(record: RegionRecord) -> Iterator[str]:
    """Established calls survive, guests can call and be called, and other phones lose nothing."""
    for entry in list_promised_transactions(record):
        if entry.status_code != entry.expected_status_code:
            yield f"{entry} failed"


def check_delay(record: RegionRecord) -> Iterator[str]:
    """P2: a sender is served within 5 s, and so is a guest after one more keepalive interval."""
    calls = CallIndex(record).calls

    def has_lost_message(entry: Transaction) -> bool:
        """Return whether a party's link dropped a message after that timeout had started."""
        parties = {calls[entry.call_id].caller, calls[entry.call_id].callee} - {CARRIER_URI}
        return any(
            packet.is_dropped and packet.size > MIN_MESSAGE_SIZE
            and BACKOFF_TIMEOUT_S < packet.time - entry.start_time < MAX_DELAY_S
            for uri in parties for packet in record.links[uri].packets
        )

    for entry, delay_s in compute_delays(record).items():
        may_wait = entry.cseq.endswith("BYE") and any(
            outage.start_time < entry.end_time and entry.start_time < outage.end_time
            for outage in record.outages
        )
        max_delay_s = MAX_DELAY_S + TRANSIT_S + may_wait * record.keepalive_interval_s
        if delay_s > max_delay_s and has_lost_message(entry):
            max_delay_s += BACKOFF_TIMEOUT_S
        if delay_s > max_delay_s:
            yield f"{entry} has delay_s={delay_s:.2f}, expected at most {max_delay_s}"


def check_refusals(record: RegionRecord) -> Iterator[str]:
    """P5: a request fails with "not sent" only if it was not delivered."""
    index, refusals = CallIndex(record), collections.defaultdict(list)
    for refusal in record.gateway_refusals:
        refusals[refusal.call_id, refusal.cseq].append(refusal)
    for entry in record.transactions:
        key = entry.call_id, entry.cseq
        # The core's own timeout gives 480 too, and a copy can be refused after it.
        reasons = {
            refusal.reason for refusal in refusals[key]
            if refusal.time < entry.end_time + MAX_CAPTURE_DELAY_S
        }
        is_refused = entry.status_code in (480, 500) and reasons and not entry.reason
        if is_refused and reasons <= NOT_SENT_REASONS and index.execution_times[key]:
            yield f"{entry} got {reasons}, but was executed"


def check_offline_answers(record: RegionRecord) -> Iterator[str]:
    """All phones have a flow, so only a gateway that is cut off from its partner may deny that."""
    calls = CallIndex(record).calls
    for refusal in record.gateway_refusals:
        call = calls[refusal.call_id]
        phones = [record.phones[uri] for uri in {call.caller, call.callee} - {CARRIER_URI}]
        is_cut_off = refusal.region in record.list_isolated_regions(refusal.time, refusal.time)
        has_flow = all(phone.has_flow for phone in phones)
        if refusal.reason == "no-flow" and has_flow and not is_cut_off:
            yield f"{refusal} is for a phone that has a flow"


def check_executions(record: RegionRecord) -> Iterator[str]:
    """P5: a request executes once, unless it timed out in one cell and no agent filters copies."""
    index = CallIndex(record)
    receivers = {(entry.call_id, entry.cseq): entry.receiver for entry in record.executions}
    for (call_id, cseq), times in index.execution_times.items():
        receiver, call = receivers[call_id, cseq], index.calls[call_id]
        # Each core node that got the INVITE sends a CANCEL of its own.
        is_cancel = cseq.endswith("CANCEL")
        has_filter = receiver != CARRIER_URI and record.phones[receiver].has_flow and not is_cancel
        send_times = [times[0], call.start_time] if is_cancel else times[:1]
        may_repeat = not has_filter and any(
            outage.region in map(index.get_region, (call.caller, call.callee))
            and -TRANSIT_S < time - outage.start_time < record.keepalive_interval_s + MAX_DELAY_S
            for outage in record.get_outages(Condition.LOST, Condition.NO_PHONES)
            for time in send_times
        )
        if len(times) > 1 + may_repeat:
            yield f"{cseq} of {call} was executed {len(times)} times"


def check_replays(record: RegionRecord) -> Iterator[str]:
    """P4: no cell forwards a library phone's request after the end of its transaction."""
    end_times = {
        f"{entry.call_id} {entry.cseq} request": entry.end_time
        for entry in record.transactions
        if entry.status_code and not entry.cseq.endswith("ACK")
    }
    for arrival in record.arrivals:
        if arrival.time > end_times.get(arrival.audit_id.rpartition(" ")[0], math.inf) + TRANSIT_S:
            yield f"{arrival} followed its final response"
