# SIGHUP rejected valid files because of DNS or the wall clock

Found by a tester (a model), as two regressions of journal 0541. A reload loads all files or none, and two of its checks judged the host
instead of a file. Each kept a gateway from loading a new key ring.

- Its only core name did not resolve at that moment. A name now keeps its previous addresses across a reload, as it does across the periodic lookup.
- Its wall clock preceded its unchanged certificate. If the loaded chain fails the check of validity periods too, an unchanged certificate is now accepted,
  unless it has itself expired.

Cost: on a host with such a clock, a changed intermediate certificate under an unchanged leaf is not checked.

Tests: `test_reload.py`.
