# `cluster upgrade` lost Kamailio edits and replaced the dialog key

A lead from a tester (a model), confirmed by a test. An existing `NAME.old` prevented the backup of an edited file.
If the last core node's `key.cfg` was missing, all nodes got a new key, which signs the Contacts of established calls.
A plan that had `key.cfg` but lacked a newer script counted as up to date.

A core node's files are now rewritten if any is missing. The pool keeps its key, and each changed file gets the
first unused backup name. An existing test required a new key; it now requires the same one. There is no cost.

Test: `test_upgrade_keeps_the_core_key_and_every_edited_version`.
