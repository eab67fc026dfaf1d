# Idle connections to an embedded etcd took its agent's descriptors

Status: fixed
Cases: `idle_connections_starve_agent`

**Found by** the developers: it is what [the limits on the HTTP ports](strangers-take-descriptors.md) left.

**Cause.** etcd opens its own listeners, and takes any number of connections that have not shown a certificate.

**Fix.** `store/gate.go`. etcd listens on free ports of 127.0.0.1. The agent holds the configured ones, keeps the newest 64 unfinished handshakes on each, and passes on those that show the cluster's certificate.

**Wrong guess.** A Unix socket behind the gate. etcd takes peers there without TLS, so any user of the host could have posed as one.

**Cost.** Each of etcd's messages takes one more hop and a second encryption, which was not measured. A user of the same host can still flood the inner ports.

**Test.** `TestEtcdKeepsOnlyTheNewestStrangers`.
