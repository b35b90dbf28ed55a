# An intermittent test of the alert rate

**Found by** `RouteRepairTest.RateOfAlertsFollowsConfirmations`, which failed at least 4 of 300 runs at d379757 with one unexpected datagram.

**Cause.** Its 16,000 flows had one endpoint and one creation time, so each started a liveness check (0771). If the last flow to confirm happened to have a pending check,
the test counted that challenge as an alert.

**Fix.** Each of the test's flows is newer than the previous one. No expectation changed.
