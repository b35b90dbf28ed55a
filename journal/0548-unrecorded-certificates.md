# Certificates that 0.2.0 replaced escape `exclude` at etcd (open)

Known from journal 0351. Nodes reject an excluded name, but etcd rejects only serial numbers, and 0.2.0 kept none
of a certificate that it replaced. Until it expires, the holder of such a key can read etcd and make it unusable.

No list can close this: the serial number is lost, and the common name is that of the whole role. So `exclude`
alone cannot. Every other node must first get something that the old certificate lacks.

| Attempt | Result |
|---|---|
| `cert renew` adds a DNS name, which etcd requires with `--client-cert-allowed-hostname` | Built, and undone. etcd 3.4.23 rejected the old certificate on both ports, and accepted the new ones. But it then failed the nodes' requests with "client certificate authentication failed", from the connection that its JSON gateway makes to itself. Only the test's last step, an `add`, showed that, because restarted nodes are ready without etcd. |
| An intermediate authority, which alone etcd trusts | Not built. If it keeps its key when the root is rotated, a stolen proxy's certificate chains to the new root too, which is worse than this hole. If it does not, a rotation needs another trust file and another round of etcd restarts. It also lengthens every phone's handshake. |

Rotating the node authority, as the manual says, remains the only remedy.

`test_node_exclusion.py` shows the hole, as an expected failure.
