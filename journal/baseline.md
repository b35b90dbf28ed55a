# Baselines

| Commit | What it is |
|---|---|
| `64d0f04`, tagged `baseline` | The first at which `scripts/demo` passes: takeover delay 104 ms on loopback, 0 handshakes, 0 registrations, 0 store writes (2 busy cores). |
| `af040ee` | The first that `sigedge-load` can measure, before any tuning of the data path. `scenarios/faults/proxy-kill.toml` passes: uplink takeover p50 162 ms, maximum 192 ms (500 phones, 2 busy cores). |
