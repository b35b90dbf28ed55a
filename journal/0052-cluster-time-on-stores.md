# Where cluster time comes from

**Problem.** Records and message deadlines are dated in cluster time. One wrong or stepped wall clock must neither expire
records nor stop service.

A store reads its wall clock once. If any peer has cluster time it adopts that, and afterwards follows the median of
itself and its peers. Two choices differ from the plan:

- **Stores step to the median, and only clients slew.** A store that slews at 10% would stay wrong for 10 hours after an
  error of one hour, and a new client sets its clock from the first store that answers.
- **A sample is an interval,** from request to reply, and a store takes the value nearest to its own. With midpoints, any
  asymmetry of the delays would make every store see the others ahead: 0.1 ms at each 250 ms heartbeat is 35 s a day.

When all stores start together, the first by name chooses and the others adopt, so that they cannot choose differently.
It takes the median wall clock, or the time that running proxies send in their status requests if that is later.
(Always preferring a proxy's time was wrong: in simulator seed 1829 the only such proxy had been frozen for 15 s.)

**Wrong guess.** With two stores whose clocks disagree, the first version waited 3 s for the third and then took the
earlier clock, on the grounds that a late clock expires nothing. The simulator (seed 4292) showed the cost: gateways and
phones kept running with the old time and rejected every message as expired, for ten times the error. Now two such clocks
decide only with evidence: a proxy's time, a third store, or a record on disk that is newer than the earlier clock.
Without any, they wait 60 s and `/ready` reports the difference. Waiting for ever was rejected, because one wrong clock
and one dead store would then keep a new cluster from starting.
