# The `key` commands reused IDs and lost concurrent changes

Two leads from a tester (a model), confirmed by tests, and a third fault from reading the same code.

- `key add` after the removal of the highest key gave its ID to a new secret, although flows and tokens name
  their key by ID. The administrator's file now has `highest_removed_key_id` while that exceeds all others.
- Concurrent commands overwrote each other, and all succeeded. They now lock the directory.
- The administrator's file was written before the roles' files. After an interruption, repeating `key remove`
  failed, and the roles kept the key. That file is now written last.

Cost: earlier releases reject the administrator's file between the removal of the highest key and the next `key add`.
Nodes read that file only in a plan of 0.1.0.

Test: `test_key_commands.py`.
