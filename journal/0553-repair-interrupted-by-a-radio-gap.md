# A radio gap stopped a repair until the next round

**Found by** `faults/crashes-in-radio-gaps`: one phone needed 29.9 s for its second route, against 10.7 s. That run left no history, and two runs with 20 times the phones passed.

**Cause,** reconstructed from those figures and then scripted. The limit implies a gap of almost 3 s, and the delay a round just after the crash. The phone gets the alert, and the gap begins.
Its round's keepalives are lost too, so the flow is silent. An idle phone then makes three attempts and waits for its next round, although it knows that its new route is not validated.

**Fix,** in C++ and Python. An idle search continues for active routes that are new, restarted or challenged.

**First version.** It covered every route that needs validation, which false alerts also cause. One of nine runs of `network-surge` then lost 72 messages. We did not
show that this was the cause, but narrowed the rule.

**Cost.** A few keepalives, within the budget.

**Tests,** seen to fail first: `StaleEvidenceTest.CompletesARepairThatARadioGapInterruptsAtARound` and `test_repair_continues_after_a_radio_gap_at_a_round`.
