# `cluster upgrade` reset the emergency numbers

**Found by** a tester (a model). The manual says to edit `sigedge.emergency_numbers` in `kamailio.cfg`. An upgrade replaced that file, and nothing said that the edit was now only in `kamailio.cfg.old`.

**Fix.** A replaced script keeps each `sigedge.*` line of its predecessor. No release has changed one of those defaults, so a kept line is either an edit or equal to the new one. A release that changes a default
will need a migration. Other edits cannot be merged without the earlier release's text, and the manual says to repeat them. No cost.

A second tester (a model) found that the first version preferred a later line inside `/* */` to the live one. Block comments are now removed first.

**Test.** `test_upgrade_keeps_the_emergency_numbers` failed before. The tester's script passes.
