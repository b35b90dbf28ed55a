# Clients misread which binding a 200 confirmed

**Found by** a tester (a model) that tried to break the fix of entry 0509. No release had these two bugs.

| How it showed | Cause | Fix |
|---|---|---|
| A renewal cut a binding of 3600 s to the 60 s that another device with an equal Contact had left. | The last equal Contact of the 200 set the lifetime. | The one nearest to the expected expiry does. The longest would be wrong for the other device. |
| A phone registered a new Contact, and removed the old one before the 200. The new one was never renewed. | The renewer kept only the latest transaction, as RFC 3261 section 10.2 tells phones to wait. | It keeps 8 per address of record. A response does not change what a later request's response has confirmed. |

**Cost.** The memory of those transactions, for at most 32 s. A 200 does not say whose Contact is whose, so the nearest expiry can be another device's if the registrar has shortened the lifetime.

**Tests.** `IgnoresTheLifetimesOfOtherDevicesWithAnEqualContact` and `OverlappingRegistersAreConfirmedInEitherOrder`, and the same cases in Python's `test_registrations.py`.
