# 0091 The Spin model, fuzzers and sanitizers

## Spin model

The network is a set that only grows, and any receiver may take any element at any time. That one rule replaces channels for loss,
reordering, replay and pauses. With 2 datagrams in each direction and 2 faults there are 1,531,072 states, and all nine
counterexamples fit within those bounds. We have not run larger bounds.

Removing the phone's single counter first produced a P4 counterexample, not the expected P3 one, because the minimum echo of I6 comes
from the same counter. Each removal is now checked against only the property that it should break.

The model found no bug, and it missed one that the simulator found: the replayed discovery resync of entry 0090. The model lets a
dropped route return through a route list, which sets a minimum echo. The code had a second way to add a route.

## Fuzzers

- **One program with 18 targets,** selected by the name of the corpus directory, so that there is one link and one set of fixtures.
- **The `asan` preset also has libFuzzer's coverage.** A separate preset would mean a third full build. The price is a slow one:
  several unity files take over a minute each, and on a busy 2-core machine the whole preset did not finish in 20 minutes.
- **Mutated bytes never pass an AEAD tag,** so the targets for `Worker`, `Relay` and `Client` read their input as operations, and seal
  hostile frames with the real keys. They reuse challenge tokens and sender instances from the output, which mutation would not guess.
- **The same targets are RapidCheck properties.** The store protocol, partition map, records, datagrams, SIP messages, STUN and
  control records had no property test. One 40-line driver covers them all, and keeps the targets compiling in CI.

One bug: a trunk that named another proxy ID in a later heartbeat left its first ID in the gateway's placement forever, pointing to
a closed trunk. A seed input found it before any mutation. The gateway now closes such a trunk.

At first each target had only 5 to 14 s under libFuzzer, on a busy machine: 8,000 to 180,000 inputs for a parser, and 700 to 1,800 for a
state machine. That found nothing more, and was too short to mean much.

Three minutes a target gave 0.8 to 16 million inputs for a parser, and 165,000 to 370,000 for a state machine. That found one more bug
after 40,000 inputs: a revocation time of 1.86e22 in etcd reached the JSON library's cast to an integer, which is undefined. The record is
now rejected, and the target then passed 976,000 inputs.

## Sanitizers

TSan found no race in our code, in the unit tests or in a cluster with two workers per node. Our first suppression,
`called_from_lib:librocksdb.so`, caused 13 false reports, because it also hides RocksDB's mutexes. With none, there were 4, all on
RocksDB's static objects, whose initialization guards TSan cannot see. `race:librocksdb.so` removes those.

ASan and UBSan reported nothing for the nodes of the same scenario. That run failed its timing checks, though: all 1,238 messages
arrived, but one took 5.2 s, and a store drain had not finished. The machine's load average was 56 on 2 cores, and the generator
lagged by 0.9 s, so starvation is the likely cause. On an idle machine, `scripts/sanitize asan` then passed: all unit tests, 200 seeds
and that scenario, with no report.
