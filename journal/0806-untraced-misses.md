# Four rare misses, not traced at first

**Found by** simulator seeds and a scenario, on a47ac63's client.

- Of the 100,000 new seeds from 11000001, two exceed P8 by one datagram (11034959 and 11041024), and 11039850 does not deliver a downlink message within 5 s. They are expected failures in `test_strict_simulation.py`.
- `radio-gaps/gaps-gateway-drain` reported three violations of P8 in one run. Five further runs passed, and so did five of d379757, so it is unknown whether that is a regression.

**A suspect** for P8, by reading only: a phone now answers one more challenge a round outside its budget if its token is new. That guess was wrong: see 0920 and 0924.

**Also seen.** On an overloaded machine, where load generators lagged by up to 23 s, the rolling upgrade from 0.3.0 lost messages in two runs. It passed on CPUs of its own. The records of the failures were not kept.
