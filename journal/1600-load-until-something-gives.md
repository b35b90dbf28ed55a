# 1600: Raising a cell's load until something gives

**Question for 87 machines.** With 12 million phones, at what multiple of the peak message rate does a cell first refuse or lose messages, what gives, and does it recover?
One machine has no links, and cannot carry the phones.

**Guess, before the run.** A proxy's link: it has 68,000 packets/s of keepalives and 18,000 of messages, and carries 110,000 to 160,000. That gives 2.5 to 5 times.
