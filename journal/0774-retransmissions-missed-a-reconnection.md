# A request timed out although its phone had reconnected

**Found by** simulator seed 31423, in one of 15,000 seeds, during the work on 0773.

A phone on TCP lost one proxy, and its other connection in a radio gap of 3 s. A request was retransmitted at an age of 4.2 s, 16 ms before the new connection opened.
The phone then had two routes for over 5 s, but no further copy reached it, and the core got 480.

**Traced and fixed later** (0820). Our guess at the time: the gateway waits 4 s from then on, and that one copy probably went through a third proxy. We did not trace that, tried no fix, and have no test, because a seed's history changes with the code.
