# A phone removed the wrong unlisted route

**Found by** simulator seeds 11039850 (P2), 11034959 and 11041024 (P8), which 0806 had left untraced. Its suspect, the free answer to a new token, had no part in them.

**Cause.** A C++ phone keeps three unlisted routes. Of those that did not answer, it removed the one that had been unlisted last.

- In 11039850, five proxies were drained in turn. The phone kept three that had exited, and removed the two that still sent it messages and new lists. It discarded those as stale.
- In the other two, partitioned proxies alternated their lists. A removed route lost its proxy's membership digest, so the same list added 4 to the budget again.

**Fix.** The phone removes a route with a timeout first, and then the one that has been unlisted longest. In C++ and Python, the digests belong to the flow.

**Cost.** One map entry for each proxy that has sent the flow a list.

**Tests,** seen to fail first: the seeds, `RouteTableTest`, `UnchangedListOfAProxyThatWasRemovedAndListedAgainAddsNothing` and its equivalent in `test_route_replacement.py`.
