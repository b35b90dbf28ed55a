# A proxy served the certificate that its reload had rejected

Found by a tester (a model): after SIGHUP with an expired certificate, the log said that the previous file
stayed in force, `/ready` answered 200, and every handshake failed. The agent accepted an expired
certificate, or another identity's, and lost its calls at the next renewal.

A reload was a list of independent hooks. The proxy's second TLS context, for phones, read the same files without
the check, after the first had failed. Likewise, a gateway applied its key ring although its configuration was rejected.

A reload is now one transaction: the key ring is read, the new TLS credentials are checked, the role's step runs as
the last one that can fail, and only then is anything replaced. Passing the check to the second context, as the tester
suggested, would have left three certificates that cause the same outage and that no check rejected: one that is not yet valid,
one of an untrusted authority, and one without the service name.

Two checks are deliberately lenient. The issuer of an unchanged certificate is not checked, because removing
a stolen authority must take effect. A start up to 5 minutes ahead is accepted, because OpenSSL dates a
certificate from the moment of issue, and an agent with a slow clock would otherwise keep its expiring one.

## The gateway's SIGHUP blocked its main loop

A lead from a tester's reading. Loading the configuration resolves names, so a silent DNS server stopped
`/ready` and the etcd lease. A gateway's whole reload now runs on its resolver thread.

Cost: one invalid file also holds back the valid ones, and a gateway's new keys wait for DNS. An agent needs a
restart to change its identity.

Tests: `test_reload.py` and `test_gateway_answers_while_its_reload_waits_for_dns`.
