# Scaling with the machine count

## Question

Do takeover delay and each node's CPU, memory and connections stay flat as the machine count grows? One 32-core machine
cannot hold 1,000 proxies under load, and several costs grow as a product: trunks (proxies x gateways), store connections
(proxies x stores) and etcd's watch events (proxies x proxies). The test runs the same load per machine at two sizes, a
factor of 10 apart, and loses a zone in both.
