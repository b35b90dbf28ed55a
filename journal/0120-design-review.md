# Review of the code's design

**Problem.** Tests find what their authors thought of. All of `src/` was therefore read once from
start to end, independently of its writing. `scripts/` and parts of `tools/` and `tests/` were
skimmed. Scripts over the whole tree listed repeated code, unused declarations, the includes between
directories, and the first word of each function name.

## Defects fixed

All were found by reading; none had failed a test.

| Defect | Fix |
|---|---|
| `PathValidator` queued an expiry entry again whenever its flow had a live validation, even if the entry belonged to a cancelled one. A phone that alternated between UDP and TCP could grow the queue without limit. | One entry per challenge, never queued again, so the queue holds 3 s of challenges. |
| Three functions tested for `sip:`, `sips:` and `tel:`. Two ignored letter case. The third turned `SIP:alice@example.net` into the asserted identity `sip:SIP%3Aalice@example.net`. | One function, `has_phone_uri_scheme`. |
| `cluster up` wrote `agent.toml` before any node had started. | The supervisor writes it when all are ready, before `cluster.json`. A plan for other hosts still has it from the start. |
| A second `cluster up --core` with the same `--data-dir` started new nodes on the old partition map, which has other ports. | It is refused. |
| A mistyped `--core` moved the previous cluster's files away before it failed. | Arguments are resolved first. |
| A plan that failed while issuing certificates left files that blocked the corrected command. | `create_plan` removes them. |
| `sigedge_open` accepted a null callback, and called it at the first event. | It returns an error. |

## When a systemd unit is active

| `READY=1` is sent | Consequence |
|---|---|
| When the main loop starts, as before | A proxy that cannot reach etcd looks active. |
| When `/ready` succeeds | A gateway needs a proxy's trunk, a proxy a gateway's, and a store another store's time. Starting units one by one would block on the first. |
| **A proxy: when it has an epoch. Other roles: when the main loop starts.** | A proxy waits only for etcd, and etcd for no sigedge node, so there is no cycle. |

The main loop now also sends watchdog notifications, and the units have `WatchdogSec=60`. That
detects a stalled main loop, not a stalled worker. The test reads the notifications from a socket;
the units still have not run under systemd.

## Found and left

- A close frame evicts a flow together with its rate limiter. A phone that keeps closing and
  returning gets a fresh burst, and causes a store read, once per store round trip.
- A record that arrives when the flow table is full is marked unusable. For up to 5 s its datagrams
  are dropped as `unknown_flow`, even if there is room again.
- `flow restore` dates the restoration by the administrator's wall clock. If that is behind cluster
  time by more than the revocation lasted, flows from just before the revocation become valid again.
- `drain --lost` refuses a ready node, but accepts a store that is running and still catching up.
- `EventLoop` aborts if it cannot create its descriptors, also inside `libsigedge`.
- The limit of 64 workers is defined three times, and the conversion of a `timespec` twice.

## Structure

- No include in `src/` points against the order in `docs/architecture.md`.
- Of the 19 pairs that the duplicate search reported, 18 match only in shape; the other is two
  classes overriding `SenderLink`. The repeated logic that mattered, the scheme test, was too short
  for it to find.
- `Node::get_config` and an `SO_KEEPALIVE` call on an inheriting socket were unused, and are removed.
- `cli/main.cc` and `proxy/handshake/handshake_service.cc` exceed 400 lines, but each has one job.
