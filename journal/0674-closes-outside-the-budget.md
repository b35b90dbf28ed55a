# A replaced flow's CLOSEs exceeded P8

**Found by** simulator seed 17612, during the work on 0670 to 0673: 39 control datagrams in 3 intervals, against 38.

**Cause.** A phone spent its flow's budget in an outage, and then its new flow's on blocked UDP and a small MTU. No budget paid for the old flow's three CLOSEs.

**Fix.** A replaced flow pays for them, in C++ and Python. In the seed it then sends one, and passes.

**Cost.** After a long silence, a proxy may keep the old flow until its idle timeout.

**Test.** `FlowTest.ClosesOfAReplacedFlowStayWithinItsBudget`. It calls the new method, so only the seed was seen to fail. The Python change has no test.
