# `systemctl reload` loaded nothing while the core's name did not resolve

**Found by** a tester (a model), who ran the unit's commands without systemd. The unit ran `--check` before it sent SIGHUP. That check judges a start, which needs DNS, so it undid
[the node's tolerance](0624-reload-rejected-valid-files.md) and kept a new key ring out.

**Fix.** The unit sends SIGHUP first. A node loads all of its files or none, so the check protected nothing. It still runs, so that the command fails for an invalid file.

**Cost.** Without DNS, the command fails although the node has reloaded. `sigedge_last_reload_successful` tells the two apart.

**Test.** `test_reload.py` now reloads with the unit's commands, and failed before.
