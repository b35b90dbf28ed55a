# Old phones at both ends of a partition

**Problem.** Entry 0303 left requests of 0.2.0 phones that reached the carrier twice when a zone's cut ended. We logged every fragment at the
gateways and every change of the proxies' trunks. Both runs failed, with five duplicates, all of one form:

| Seconds | Event |
|---|---|
| 0.00 | The isolated proxy regains one trunk of four. That gateway hears a majority, so the proxy is no minority any more |
| 0.08 to 0.33 | It sends its copies to its own zone's gateway as ordinary frames. That gateway hears no other proxy yet, so it redirects nothing, and it reaches only its own core node. The other copies pass the other side |
| 0.82 | The other proxies regain their trunks |
| 1.14 | The isolated proxy has all of its own |

The log showed the same gap at the start: the other side closed its trunks 275 ms before the isolated proxy became a minority. Reading the code
showed a third: for 7 s after a cut, each side's gateways avoid the other side's core nodes as recovering. A SIP retransmission is a new message, and if it
follows a new offer to the returning gateway, it reaches a second core node. That applies to new phones too.

Entry 0303 names 0.1.0 as well, but the test skips that release. Without the skip, one run had no duplicate at the carrier: those phones send one copy.

| Option | Verdict |
|---|---|
| The gateway rejoins with a new deadline range, as after a pause | It cannot tell its isolation from a restart of most proxies. All gateways would rejoin at once, and the earliest would get all traffic. Not built |
| Always divert while a proxy lacks any gateway | Each message of a phone with one copy would wait for a timeout while a gateway is dead. Not built |
| The returning gateway guesses the other side's view of the core | Wrong when the other zones were dead, and it regains trunks before core nodes. Not built |
| **A proxy sends an ordinary frame only if no other proxy can disagree, and returning gateways are on probation** | Chosen. No message changes |

- A proxy diverts unnamed copies from the first missed heartbeat that makes it a minority, until 3 s after it last was one.
- A gateway that returns without a new deadline range is avoided for 10 s: 3 s for the trunks, and 7 s for the core nodes. A minority's proxy treats its own
  gateways so. Both sides thus keep using the majority's gateways, and the switch comes when all gateways select the same nodes.
- The probations end at different moments. A copy that avoids a gateway is therefore diverted, like one that lacks its named gateway.

**Cost.** For those 10 s, a single unnamed copy whose hash selects the returning gateway waits for one retransmission. For the first second or two, two copies can be
diverted to different gateways, and also wait for one.

`tests/unit/gateway/relay/partition_test.cc` connects three proxies' and six gateway workers' trunks, and reopens them in ten orders:

| Case | Orders that failed before | Now |
|---|---|---|
| The start of a zone's cut | 2 | 0 |
| Its end | 10 | 0 |
| The end of one gateway's isolation | 7 | 0 |
| The returning zone gets requests while core nodes recover | 10 | 0 |

## The duplicates at the start of a cut

Entry 0311 counted up to three a run with new phones, and assumed that the cut had interrupted them.
The same log of six runs has
seven INVITEs that reached two core nodes. Six were delivered in the 0.5 s after the cut by the isolated gateway, whose trunks still carried data inwards, so that
its acknowledgement or response was lost. The phone repeated each 2.6 to 3.5 s later, through the other side. Those are the exempt kind.

The seventh was not. The majority delivered it 2 s after the cut, and its call went on, but the phone got no acknowledgement. It did not know the sides yet, so it retransmitted
through the minority, which delivered it too.

## The first fix was not enough

With it, three runs had no duplicate at the end of the cut, but one had two faults at its start. The phones' datagrams showed both causes:

- An INVITE placed 1.6 s after the cut timed out on every route. It then reached the minority a second time, and 70 ms later the other side.
- 8 s after the cut, a phone preferred the isolated proxy, which alone acknowledged its responses to the isolated core node. It sent a MESSAGE there twice, and got 480.

A second copy is therefore no evidence that the other side has failed. A minority's gateway that lacks a core node now leaves every request to the other side for 3 s, and after that
a retransmission until it is 2 s old. This replaces the special cases for CANCEL and dialogs, and covers the seventh INVITE above. Old phones mark no retransmissions, so it delays all their requests while two zones are dead, which we prefer to a second execution.

## Nor was the second

One of about 20 runs of `partitions/zone-inbound.toml` executed a new phone's INVITE twice, 0.6 s after the cut ended. We have only the nodes' logs of it: the isolated proxy had
regained one of its two trunks. It had therefore cleared its minority flag, and without that a phone lets it divert a retransmission. It could divert to its own zone's gateway,
because a trunk that was still waiting for its first status had been put on probation too. A unit test of such a retransmission failed in all ten orders. The flag now lasts
until the proxy has all trunks, for at most 3 s, and only trunks with a status get the probation.
