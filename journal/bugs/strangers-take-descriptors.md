# Idle connections to an HTTP port took the descriptors that a failover needs

Status: fixed
Cases: `agent_port_takes_descriptors`, `status_port_takes_descriptors`

**Found by** the tester of the guards, a model. With 1,024 open files, 1,500 silent connections to each standby's agent stopped a failover, and 1,100 to a proxy's status port kept it from opening backends.

**Cause.** Both servers took any number of connections.

**Fix.** Package `httplimit` keeps the newest 48 on the status port, and the newest 512 that have not finished their handshake on an agent's. A listener that stops accepting at a limit was the other way,
and lost by argument: the stranger would then keep out the peers, whose handshakes take milliseconds.

**Cost.** None below those limits. The ports of an embedded etcd have [a bound of their own](etcd-ports-take-descriptors.md).

**Tests.** `TestIdleStrangersHoldFewOfAProcesssDescriptors` in `test/operate`, and `TestOnlyTheNewestOfTheCountedConnectionsStay`.
