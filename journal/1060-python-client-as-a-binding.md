# The Python client became a binding of libsigedge

## Problem

The Python package was a second implementation of the whole client: 4,000 lines, with its own path model,
retransmission and SIP rules. Every change to the path model had to be made twice, and the copy had bugs of its own
(0512, 0534, 0665, 0951). It also lacked the TCP fallback, host names and the NAT64 lookup.

## Options

| Option | Result |
|---|---|
| ctypes on `sigedge_client` (chosen) | 450 lines, no compiler and no dependency. The library's one descriptor goes into `loop.add_reader`. |
| ctypes on `sigedge_session` | Portable, but repeats sockets, DNS, NAT64 discovery and the network monitor in Python. Not built: the package was documented for Linux only. |
| A compiled extension | A build for each Python version, for nine functions. Not built. |

## What the C API lacked

The documented Python API had five things that C applications could not get. Each is now in `sigedge.h`.

| Python | C | Why it cannot be dropped |
|---|---|---|
| `instance_id`, 16 bytes sent as they are | `instance_id` | `instance` is hashed. Passing the ID as text would make an upgraded device another endpoint, and its bindings would be dead. |
| `MessageRefusedError`, `HandshakeDeniedError` | `is_refused` | They separate "certainly not delivered" from "unknown", and a denial from a failure that is worth retrying. |
| `route_addresses`, `answering_addresses`, `dropped_fragment_count` | `routes`, `dropped_fragment_count` | Documented members. |
| At most 256 unread messages | `sigedge_set_receive_paused` | Not calling `sigedge_process` would also stop keepalives and sends, so a program that sends 300 requests before it reads would hang. |

Exposing `is_refused` showed that the session reported a superseded REGISTER as refused, although an earlier copy may have
been delivered. It now reports a plain failure. Reporting it as a timeout would have made the agent resubmit it every 100 ms.

## Finding the library

`clients/python/sigedge/libsigedge.so.0` is a symbolic link into `build/release`. It makes both documented installations work
with no build script: `PYTHONPATH` follows it, and `pip install` copies its target. The Debian package omits it and uses `libsigedge0`.

## What was lost

The second implementation was also evidence that `docs/protocol.md` is complete (0029). `tests/integration/wire_client` keeps that for the
handshake, keys, datagrams and frames, against the test vectors and a running cluster. Nothing independent checks the document's path rules now.
The unit tests of the Python internals went with them. The rules that they covered are tested in `tests/unit` and, for every kind of client, in
`test_client_rules.py`, `test_request_copies.py` and `test_registration_renewal.py`.
