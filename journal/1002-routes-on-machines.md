# 1002: The new routes on separate machines

**Question.** One machine has no links, no stolen CPU time, and no room for 12 million phones. Do [three routes](1000-three-routes.md) and
[admission](1001-admission-and-shares.md) hold on real links? Is trunk loss a usable signal there, or does ordinary loss lower the shares?

An eighth of the deployment runs first, with the same load on each proxy.
