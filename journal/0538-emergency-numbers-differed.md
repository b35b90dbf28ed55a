# Three lists of emergency numbers differed

**Found by** a tester (a model) on 0.3.0.

**How it showed.** In a gateway overload, Python's calls to `tel:911` were refused like any new call. No client or gateway gave priority to 999 or 000, which the shipped core routes
as emergency calls.

**Cause.** C++, Python and the core each had their own pattern. Comparing them also showed that only the core accepts escapes and visual separators, as in `tel:9-1-1`.

**Fix.** Clients and gateways use the core's four default numbers and its notations.

**Cost.** None. A number that an operator adds to the core still has no priority, because each phone marks its own requests.

**Tests.** One table, in `RequestPriorityTest` and in `test_every_notation_of_an_emergency_number_has_priority`. Six of Python's eight cases fail on 0.3.0.
