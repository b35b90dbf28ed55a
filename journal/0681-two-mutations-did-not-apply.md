# Two mutations did not apply

**Found by** a reviewer (a model), with `git apply --check`. `no-detour` and `no-gateway-name` did not apply to 0.3.0 either, so `tests/mutations/check` could not finish.

**Cause.** The lines around each had changed, and CI does not run the mutations.

**Fix.** Both patches have today's context and the same defect. In one run each, the scenario passed without the patch, and the checker caught it.
The other patches apply, and were not run.
