# Retry hints of 12 to 15 s after a pause

**Found by** `takeover/successive-faults.toml` ([0421](0421-takeover-runs.md)): new phones waited over 15 s because of a resumed proxy's hint, while the others admitted.

**Cause.** The hint follows the refusals of about the last second. A resumed proxy's workers are overloaded, so it refuses its whole listen queue at once. At 83 to 167 handshakes a second for each proxy,
a pause of 7 s leaves 580 or more, which looks like that many a second, and gives 12 s. We derived this from the code, and it matches the observed hints; we did not rerun the large scenario.

**Fix.** A hint is at most 1 s plus three times the time for which refusals have exceeded the capacity. Skipping connections whose phone has given up would have left the last 3 s of the queue, and other bursts.

**Cost.** In a lasting flood, the hint reaches 30 s after 10 s instead of at once, so each phone is refused about twice more.

**Test.** `AdmissionTest.ListenQueueOfAPauseCausesNoLongRetryHint`.
