"""The figures that the audit prints."""

import collections

from promise_audit.checks import compute_bounded_delays, count_acceptances
from promise_audit.record import Record


def format_summary(record: Record) -> str:
    delays = compute_bounded_delays(record)
    lines = [f"{'start_time':>10} {'duration_s':>10} {'messages':>8} {'max_delay_ms':>12}  fault"]
    for fault in sorted(record.faults, key=lambda fault: fault.start_time):
        fault_delays = [
            delay_s
            for message, delay_s in delays.items()
            if fault.start_time - 1 <= message.time <= fault.end_time + 1
        ]
        max_delay_ms = 1000 * max(fault_delays, default=0)
        lines.append(
            f"{fault.start_time:10.1f} {fault.end_time - fault.start_time:10.1f} "
            f"{len(fault_delays):8} {max_delay_ms:12.0f}  {fault.description}"
        )
    delivered_count = len({delivery.message_id for delivery in record.deliveries})
    figures = {
        "recorder's maximum lag in ms": round(1000 * record.max_send_lag_s),
        "sent messages": len(record.sent_messages),
        "exempt from P2": len(record.sent_messages) - len(delays),
        "undelivered": len(record.sent_messages) - delivered_count,
        "duplicated": len(record.deliveries) - delivered_count,
        **collections.Counter(f"refused with {entry.reason}" for entry in record.refusals),
        "acknowledgements": len(record.acknowledged_message_ids),
        "datagram headers": len(record.datagrams),
        "grants": sum(bool(handshake.flow_id) for handshake in record.handshakes),
        "flood refusals": sum(not verdict.is_admitted for verdict in record.flood_verdicts),
        "largest record in bytes": max(record.record_sizes, default=0),
        **collections.Counter(f"{probe.kind} keepalives" for probe in record.probes),
        "accepted keepalives": count_acceptances(record).total(),
    }
    return "\n".join([*lines, *(f"{name}: {value}" for name, value in figures.items())])
