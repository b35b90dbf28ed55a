# An unconfirmed `flow restore` could not be checked again

A lead from a tester (a model), confirmed by a test. The second command saw the stored restoration and
stopped with "expected a revoked identity", although a node still refused the phone.

It must not write again, because a later restoration time would end valid flows. It now runs the confirmation,
which also pushes the records, and names the nodes that lack them. The exit status stays 1, which is what reveals
a mistyped identity. Cost: that error can take the confirmation's 15 s.

Test: `test_repeating_an_unconfirmed_restoration_checks_it_again`.
