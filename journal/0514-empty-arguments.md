# `cluster export --host ""` copied every host's keys

Found by a tester (a model). An unset shell variable is enough, and the command exited 0.

The command line stores an absent option as an empty string, so an empty value meant "not given": every host for
`--host`, any host for `add --host`, a newly generated key for `cert --request`, and the current directory for
`--out`. The parser also converts an empty number to 0, as for `--zone` and `--base-port`.

A check in `export_plan` would have fixed one of these. One validator now runs first on every option of every
command, including those added later, and exits with status 2. Configuration files already rejected empty strings.

Cost: a script that passed an empty value to get the default must omit the option.

Test: `test_command_line.py`.
