# Containers and Kubernetes

## Problem

Every node had a file and a certificate of its own, so a scheduler could not start one. Thread counts read only a version 2 cgroup under `/sys/fs/cgroup`, so a container on version 1 got a worker for each CPU of its host.

## Values from the environment

| Option | Result |
|---|---|
| A variable for each key, such as `SIGEDGE_TLS_KEY` | A misspelled one is ignored, where a misspelled key is an error. Not built. |
| `{ env = "NAME" }` | No existing file changes its meaning, but `"${POD_IP}:7400"` is the common case. Not built. |
| Substitution in the text, before parsing | A value with a quote could add keys, and a syntax error would quote it. Not built. |
| Substitution in each string when it is read (chosen) | A read of another type parses the result as one TOML value. |

No key holds a secret, but a user can put a key or a token into the variable for its path. "Cannot read" would then log it, so such a path must exist, and an error shows the reference.

## Which nodes are planned

Stores and etcd members have identities that the partition map and etcd keep, and the core lists the gateways, so all three stay in the plan, under their pods' DNS names. Proxies and listeners, which are
the many, share a credential and a file. A proxy is named after its node's address, because a node's name can have 63 characters by itself.

One StatefulSet with a spread constraint would put its pods in different zones, but not pod 0 in the zone of the proxies that call themselves `zone-0`. So each zone has its own workloads. Kubernetes then updates the three
at once, which would stop every store, and so they are replaced only on deletion.

The downward API has no public address. An init container reads the Node, so the proxy itself has no token.

## What the test can show without an engine

buildah builds the Containerfile in a chroot. kube-apiserver and the workload controllers make real Pod objects, and 140 lines stand in for the kubelet. The first version of those leaked every pod: the parent's death
signal is not delivered once it has dropped its capabilities and the child has changed its user. The test now runs in a PID namespace of its own.
