# Four seeds that missed P2 or P8

**Found by** simulator seeds 25319, 26018, 59496 and 84773 at 599be4f. Each was traced there, and they have four different causes.

| Seed | History | Cause | Fix |
|---|---|---|---|
| 25319 | A keepalive waited in a TCP connection during a radio gap, and arrived after two newer ones. The phone then got no alert when its other proxy died. | The proxy took the phone's other route from whichever keepalive arrived last. | The flow remembers which datagram its status came from, and ignores an older one. |
| 26018 | A phone had validated its third route. That proxy restarted, the second paused, and the phone took the third for working. | An unused route gets no keepalives and no alerts, but kept its evidence. | A route needs validation again once it is neither active nor in use, in C++ and Python. |
| 84773 | A replay made an unlisted proxy send a resync, which the phone dropped. 43 s later a discovery found the same epoch, and the phone added 3 to its budget. | The protocol credits only an epoch that no earlier datagram had; dropped resyncs were not recorded. | They are recorded, and add nothing. |
| 59496 | After an outage, a phone on TCP moved to UDP, which it knew to be too small. 5 s later a large message stalled. | Nothing tried TCP again before a round with a nearly full budget. In the scripted case the message was lost altogether. | Moving to such a UDP requests the check that leads back to TCP. |

**Wrong first idea for 25319.** Taking the status only from the flow's newest datagram needs no state, but would ignore a keepalive that an
acknowledgement has overtaken, with the same result.

**Seed 59496 still failed after this change:** the check's keepalive went into the stalled connection, which ended 0.2 s later, and the budget was too low for another.
Now the loss of a large message on such a UDP may spend the budget's last datagram on TCP. With both changes applied to 599be4f, the seed passes. Its scripted form
still failed: with no other traffic, the lost fragment made the flow silent, and a silent flow runs no size check. So its search now starts with TCP.

**Cost.** 2 bytes per flow, and one keepalive when a route that is still open returns to use.

**Tests,** each seen to fail first: `RouteRepairTest.AlertsAboutTheRouteOfTheNewestStatusWhateverTheOrderOfArrival`, `StaleEvidenceTest`,
`FlowTest.EpochOfADroppedResyncAddsNothingToTheBudget`, and
`test_unused_route_is_validated_before_the_flow_relies_on_it`.
