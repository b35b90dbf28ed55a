# 1601: Three regions with 12 million phones

**Question for 129 machines.** When a region with 4 million phones is lost, does its partner admit them within a keepalive interval plus 5 s with the stated headroom, with no handshake, and without harm to its own phones?
The largest run so far had 745,000 guests and three proxies in a cell ([1401](1401-guests.md#on-36-machines)). One machine cannot carry these phones, and has no links.

**Guess, before the run.** The partner's links hold: 40,000 packets/s a proxy become 113,000 during the arrival. Its three stores are the risk, with 130,000 reads a second for first routes alone.
