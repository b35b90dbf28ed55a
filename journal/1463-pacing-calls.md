# 1463: Pacing calls, and two limits of admission

## Calls

**Problem** ([1241](1241-allowance-and-link.md)). In an overload of calls, a worker admitted all for 4 s and none for 10 s. Most of a call's work follows its INVITE by seconds, and the fraction returned to 1 as soon as the queue was empty.

The virtual-time test has five messages within 4 s after each INVITE. At three times the capacity:

| Design | Admitted in each second, relative to the capacity | Longest delay of an established call's message |
|---|---|---|
| Before | 0 to 3.0 | 1.7 s |
| A virtual queue that charges each INVITE 3.5 requests | 0 to 2.1 | 0.9 s |
| A rate of at most 1.2 times the mean of 5 s, in a virtual queue | 0.4 to 1.6 | 0.5 s |
| **1.15 times** | 0.9 to 1.0, from 20 s after the onset | 0.3 s |

The first attempt failed because the measured time of a request changes with the mix of messages. The mean rate needs no model, since what a busy worker has admitted for seconds is what it can serve.
A limit on the rate, unlike a slowly growing fraction, ends when the demand falls. It holds for 4 s after an overload. A rate that takes a fifth of the worker's time in INVITEs alone is never limited, so calls that begin after another overload are not refused.

That is one more term, not a simpler controller: no rule on the present delay can see work that has yet to arrive. The onset is unchanged, with about 5 s without admissions at three times the capacity.

`congestion/small/gateway-call-overload` passed in two of four runs, so it stays an expected failure. In the first, forwarded messages stayed between 2,200 and 4,600 a second, and calls rang after 0.4 to 0.7 s at p99 in all.
One run refused three calls 5 s after the overload, and the limit then ended a second sooner. One delivered 113 calls/s of the calibrated 150. In two, a call rang after 16 s. Neither was traced.

## A heavy user's neighbours

`HeavyUserNeitherDelaysNorExcludesOthers` failed in a tenth of its processes. The product was at fault: one identity in 4,096 shared the heavy user's limiter, and was refused for as long as that user sent. The test allowed nine such refusals, and expected about six.
An identity now has two limiters, and is excess only if both are empty. The test allows two. No other gateway unit test failed in 100 processes.

## Bursts and surges stay

An idle worker refuses a part of a burst of 3 s of work because it reads it for most of a second, which counts both as unread input and against the allowance, and overestimates a request's time meanwhile.
But until it ends, that burst looks like a lasting tenfold flood, which is admitted for just as long.

| Attempt, in the virtual-time test | Result |
|---|---|
| Unread input counts only beyond the queue's delay | A tenfold flood of the uplink waits 7.6 s |
| A push costs 0.25 or 0.35 of a request, not 0.2 | The surge's first second falls to 47 or 39%, and refusals outlast it |
| The reading time is measured, and subtracted | Every test passes. Not kept: under a CPU quota, a pause falls into either phase at random, and the serving phase is too short to average that |

`gateway-burst` refused 0.4, 0.5, 0.7 and 5% of its messages in four runs, against 3 to 21% before.

The first second of a surge is the same trade. Reading 1.2 s of work takes much of that second, and a shorter allowance would refuse after a stall of 1 s, which shared machines have far more often.
