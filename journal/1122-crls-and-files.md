# Many revocations at once

## A CRL names no identity

A flow remembered 31 bits of its certificate's serial number, which sufficed beside an identity. Against a list of a million serial numbers, one innocent phone in 2,000 would match, and
two authorities that both count from 1 would revoke each other's phones.

| Option | Verdict |
|---|---|
| OpenSSL's own check in the handshake | It ends no flow, needs a list for every issuer, refuses everyone once a list expires, and keeps about 150 bytes per entry. |
| Match the tag only for flows from before the list | A proxy that reloads late would grant a flow that stays valid everywhere. |
| **31 more bits, of the issuer and the serial number** | Chosen. They take the record's 4 unused bytes, and 4 bytes of a resident flow. |

0.4.0 ignores a record's certificate fields if those bytes are not 0, so only a proxy with a list writes them. A flow without them matches by its tag alone, and an innocent phone then handshakes once more.
The trunk and the Path keep the short tag, so gateways cannot check a list: a listed phone's binding lasts until it expires, and can get pushes. `flow revoke` has neither limit, and is why `--file` wants an identity on every line.

A million entries take 1.5 to 2.0 s to load, which the main thread waits for. jemalloc kept OpenSSL's freed blocks in some runs (13 or 169 bytes per entry; `malloc_trim` had no effect on it). Parsing on a thread that then exits gives 21 to 35.

## Found by another engineer (a model)

Each of these admitted a listed phone or blocked the right list, and has a case in `test_phone_crl.py` or `test_revocation_lists.py`:

- An older list was refused at a reload, but took effect at the next start. Editions are now saved in `state_directory/phone-crl`. To go back on purpose, stop the node and delete that file.
- A list of authorities only, or one partition, replaced the full list. Editions are now by issuer and scope.
- A list dated next year made every right one "older".
- `alice # stolen`, `alice;bob` and `- alice` in a file are valid common names, so the command succeeded and revoked nobody. The first parser listed the layouts to reject; it now lists the characters to accept, and other names need `<NAME>`.
