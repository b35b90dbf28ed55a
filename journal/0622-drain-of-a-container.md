# A successful `drain` failed if the node's address ended with its process

Found by a tester (a model), as a regression of journals 0543 and 0614. The command required a TCP reset from the node's admin port,
and nothing sends one for a container that has exited. It ended with "may be running", and the node stayed active in the plan.

A node already replaces its registration with an exit marker as its last step, which a lease's expiry does not do. After its drain request, the
command now also accepts that marker, once the admin port no longer answers. Without the marker it still requires the reset.

Cost: a process that hangs between its marker and its exit counts as drained. A container that stopped before the command,
or could not write its marker, needs `--lost`.

Tests: `test_add_and_drain.py`.
