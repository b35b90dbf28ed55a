# A proxy started with a certificate that no phone accepts

Found by a tester (a model), who gave `cert node` the host's name instead of the service name. The reload rejected it, but after a rolling restart `--check` and `status`
succeeded while every handshake failed.

**Cause.** Only the reload checked the name. **Fix.** Loading the configuration now does too.

The reload also checks the issuer, and a start does not. That stays: peers reject such a certificate, so the node is visibly unready.

**Cost.** Such a proxy exits at its start.

**Test.** `test_proxy_does_not_start_without_the_service_name`.
