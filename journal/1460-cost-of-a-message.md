# 1460: The cost of a message in a gateway

**Problem** ([1202](1202-sharing-threads.md)). A saturated worker took 24.5 µs a message against a goal of 11, and its peak goodput was 22% below that of 0.4.0.
`bench/trunks/measure` divided by the *offered* messages, so for a saturated worker it printed the offered rate. It now counts forwarded ones, and `--offload` keeps segmentation offload.

Without offload, a third of the time was the kernel's ([1461](1461-pacing-timers.md)). With it, that was 12%, and the rest was flat: parsing 16%, identities' shares 7%, SHA-256 4%, copies 5%.

## Each change

One worker is offered 80,000 messages/s with offload. These are single, profiled runs on a shared Xeon VM, whose speed varied by a third.

| Change | Its part of the profile | µs a message |
|---|---|---|
| Before | | 17.5 |
| Shares and received messages in one open-addressing table, and timers in a heap | Shares: 6.9 to 4.0% | |
| Lines and delimiters are found 16 bytes at a time, without calls of the C library | `memchr` and `strncasecmp`: 5.3 to 1.4% | 14.4, with the row above |
| Two parses instead of three, and one more for a queued request; tables are prefetched during the rules | `parse_message` itself: 9.3 to 6.4% | 13.1 |

The second parse stays: it checks the edited text, which shares a stream with other phones' messages.
A batch now serves up to 5 ms of requests instead of 64, and those that it serves at once are neither classified nor copied.

## What failed

| Attempt | Result |
|---|---|
| The batch size from the measured time of a request | The first estimate is 10 µs. A worker with a tenth of a core then made batches of over 120 ms, which count as pauses, so it never corrected it. The size follows the elapsed time instead |
| Huge pages for the heap | 22.9 to 20.7 µs saturated, but 77 to 84 in the deployment: both within the noise, and it costs memory in every role |
| Prefetching a queued request | The miss only moved into the prefetch, 2.5% against 1.8 and a part of the parse. Its gain is not shown |

Not built: HMAC keys that are set up once, which would save about 2%, and needs a second implementation for the client's hash back end.

## Against 0.4.0

Three alternating runs on a 32-vCPU AMD EPYC VM, the first five rows at once on separate CPUs. In the first two runs the VM waited 180 to 290 s for its host's CPUs, so only the third shows the cost.

| Case | Measure | 0.4.0 | Now |
|---|---|---|---|
| `saturated`, 50,000 offered | Messages/s | 6,100; 13,200; **36,500** | 23,700; 31,300; **41,800** |
| | µs | 111; 56; **22.3** | 34; 30; **23.4** |
| With offload, 80,000 offered | Messages/s | 12,700; 18,500; **61,800** | 28,600; 37,300; **56,400** |
| | µs | 59; 44; **14.8** | 28; 25; **17.6** |
| With offload, 120,000 offered | Messages/s | 11,800; 14,400; **42,600** | 30,700; 39,200; **55,200** |
| `gateway` | µs | 257; 255; **217** | 126; 107; **75** |
| | Added delay in ms: median, p99 | 7.6, 455; 18, 297; **0.8, 5.3** | 8.9, 158; 6.3, 28; **4.9, 11.7** |
| `small` | µs | 291; 279; **197** | 247; 161; **122** |
| | p99 in ms | 40; 17; **1.8** | 61; 7.6; **2.9** |
| Four workers, 140,000 offered | Delivered | 57; 59; **96%** | 100; 100; **100%** |
| Four workers, 240,000 offered | Messages/s | 24,400; 41,200; **102,000** | 150,000; 155,000; **221,000** |

The four workers' regression is gone. One worker's peak with offload is still 9% below that of 0.4.0, whose overloaded proxies drop phones' second copies: it handles 1.57 segments a message, against 1.82.

## What stands in the way of 11 µs

In an overload every request waits in the queue, which costs a parse, a copy and a cold read: about a seventh of the time. Both copies of an uplink message are decrypted and looked up. No function takes over 7%,
and the largest are parsing (12%), copies (6%) and the 11 SHA-256 blocks of a message's tokens and branch (6%). Without offload, the kernel adds about 6 µs for 0.8 segments sent, because loopback charges the sender for the receiver.
