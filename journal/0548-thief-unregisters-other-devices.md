# A phone's thief could unregister the victim's other devices

**Found** in the project's own records (journal 0441). The victim's devices stayed unreachable until their next refresh, even after the revocation.

**Cause.** The registrar knew only the identity. There were four ways: `Contact: *`, the other device's URI, its `+sip.instance`, and ten new endpoints.

**Fix.** The Path already has a tag of the certificate. A REGISTER now removes or replaces only bindings with its own tag. `save()` matches instance IDs across devices, so a binding whose
ID another certificate uses is stored without it. At eleven devices, the certificate with the most loses its oldest. Evicting always from the sender's certificate was rejected:
a revoked thief's ten bindings would then leave two devices that share a certificate evicting each other.

**What remains.** An endpoint is an identity and an instance name. A thief who uses another device's name *is* that device for the cluster, and replaces its flow and its binding. The
cluster cannot tell that from a device with a renewed certificate, so the name must be hard to guess. Devices that share a certificate and have over five bindings can be evicted down to five.

No rule of the cluster can close the first case. A device that restarts with a new certificate has kept nothing of its previous process: it presents a valid certificate
of the identity, and its name. The thief presents the same two, and the stolen certificate may be the older or the newer. Whatever refuses the thief thus refuses the device, unless the
authority names the device in its certificate, which would change every endpoint. `test_other_certificate_with_the_same_instance_spares_the_binding` is an expected failure.

**Cost.** `Contact: *` no longer logs out a user's devices with other certificates, although RFC 3261 says so. The response lists them.

**Tests.** `test_register_spares_the_bindings_of_another_certificate` (six cases) and `test_devices_of_one_certificate_evict_only_each_other` fail with 0.3.0.
