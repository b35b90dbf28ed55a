# Pages of the manual contradicted each other

**Found by** a model that listed every promise. No test compares prose. This entry covers the contradictions that needed no change of code.
A promise that a run broke stays, and now links to the known issues.

| Subject | What is true | Change |
|---|---|---|
| P8 is unconditional, but runs exceed it | The product misses the bound | The promise stays |
| P2's repair takes 5 s, but was measured at 12 s | The same | The promise stays |
| A handshake 60 to 90 s after all records are lost, or 4 minutes | The same, if most proxies have failed too | The promise stays |
| P6's title said that only handshakes are refused | Its own text, and the design, let a gateway refuse its excess | The title follows the text |
| The checker excuses more than P6 and P2 | It knows only an overload's cause, and adds timeouts for lost datagrams | guarantees.md says what the checker allows. Neither promise gained those terms |
| Calls survive any node, or a server needs its node | Every node accepts the request, but the server chooses where to send it | guarantees.md has the condition that kamailio.md had |
| Phones renew with 3 hours left | At 50 to 75% of 6 hours | The runbook says 1.5 to 3 hours |
| An old key is needed for the sum of the registration and the call, or for the longer | The sum: the gateway copies the Path's token into a callee's Record-Route | credentials.md says so |
| The admin address is read-only | It takes revocations over mutual TLS | configuration.md says so |
| Workers at 85% lose nothing after an overload | That was measured for proxies' workers; a gateway's does | The README names proxies |

**Wrong first guess.** We took the longer of the two key periods to be right, because a callee's Contact gets a token of the active key. Its Record-Route does not.
