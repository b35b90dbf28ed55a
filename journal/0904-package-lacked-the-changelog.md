# The package lacked the upgrade steps

**Found by** a tester (a model), who followed the packaged runbook. It refers to the changelog for the upgrade steps, and the package had only `docs/`.

**Fix.** The package also installs `CHANGELOG.md` and `README.md`, which has the known issues. They are in the same directory as the other pages, so a link's `../` does not lead to them. Moving the pages would break the path that the systemd units name.

**Test.** `test_unpacked_packages_carry_a_call_through_a_proxy_crash` looks for both files.
