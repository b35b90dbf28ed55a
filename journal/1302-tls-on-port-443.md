# TLS on port 443

## Problem

A connection began with 46 cleartext bytes, and the fallback had no TLS at all. Guest and corporate networks that pass only TLS to port 443 blocked both.
The preamble exists so that a proxy can refuse, or prefer a renewal, before any public-key work, and that had to stay.

## Options

| Option | Result |
|---|---|
| A TLS tunnel around the existing bytes | Two TLS handshakes for each flow, one more round trip, and the first signature precedes admission. Not built. |
| The preamble in a TLS extension of its own | It needs an API that Python's and Java's TLS lack, and the same parser in the proxy. Not built. |
| The preamble as a further ALPN protocol (chosen) | One TLS handshake and no further round trip. The I/O thread reads it from the first record, in 25 lines, and admits as before. |

A refusal has no TLS keys yet, so it is an alert with the verdict behind it. A firewall that cuts the connection at the alert costs the phone only the hint.
An admission check cannot rely on that record, so the alert's code carries its answer.

A stream's handshake runs on the handshake threads under the same admission, and the worker gets the established session. It asks for no client certificate:
the datagrams authenticate the phone, and a keystore should not sign for every route. A sealed record cannot be dropped as a datagram could, so the worker checks its
queue before it seals. A client's driver that discards a write ends that connection, which is then opened again.

## Always, not as a further fallback

A client with `tls_port` never uses the plain form. Trying that first would cost 3 s at each start on such a network, and add a third transport to the search.
The price is one TLS handshake and one round trip for each fallback connection, which only phones without UDP open.

## Not done

The grant does not name the port, so proxies that share an IP address cannot each have one. Nothing was tested against a commercial firewall: the test's
own checks the record types, their order and the server name.
