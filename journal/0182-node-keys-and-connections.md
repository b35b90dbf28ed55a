# Each role's keys, and connections that are verified again

## Key rings

Proxies and gateways shared one secret, from which both derived all four keys. New independent
secrets would have ended every flow and registration. Each role's file now has the derived keys that
it uses, so the bytes on the wire are unchanged, and the operator still rotates one file.

## System users

Changing owners when the package is installed would break the nodes that still run as `sigedge`:
etcd reads its key for each connection. systemd's `LoadCredential` copies files only at the start,
which would end rotation by SIGHUP. So each unit assigns its own files, as root, before a start or
reload.

## Open connections

| Option | Verdict |
|---|---|
| Close every connection at a reload | Each rotation step would cut all trunks of a node at once. |
| A registry of channels that a reload notifies | Channels live on many threads, and expiry needs a timer anyway. |
| **Each channel checks once a second** | Chosen. It costs a lock, a comparison and a set lookup; the chain is verified only if the authority file changed. A random phase spreads the closures. |

TLS sending keys are updated every 2^22 records, against a limit of 2^24.5 for AES-GCM.

`RLIMIT_CORE` alone does not stop a dump that `core_pattern` pipes to a program, so processes also
clear their dumpable flag. Attaching a debugger or profiler therefore needs root.
