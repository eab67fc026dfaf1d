# Draining a proxy's host, and accounting for a lost one

The keeper covers a process's death. A host that is removed or lost takes the keeper with it.

## Draining

With the manual's HAProxy example, SIGTERM failed 13 of 147 logins: the listener closed at once, and the balancer needs three failed checks, 2 s apart.

| Option | Result |
|---|---|
| `option redispatch 1` in the example | None of 150 logins failed. It is in the example now, but helps only HAProxy's users |
| A fixed delay before the listener closes | Every stop takes it, also where there is no balancer |
| **A delay counted from the last `/readyz` that succeeded** | The same protection, and no wait where nothing checks |
| Moving the sockets to another host with `TCP_REPAIR` | A prototype moved 3,334 in 183 to 316 ms. It needs `CAP_NET_ADMIN` and an address that can move, and saves only a reconnection that is already safe |

Sessions end at about 20 a second, in the order of their cancel keys' secrets, which are random and cost no memory.
A fixed period was rejected because a proxy with three sessions would take as long to stop as one with 3,000.

## The account

An exact copy of a host's sessions would need another host's acknowledgement before each reply. So a lost host stays a limit, and `holdfast commits` says afterwards what committed.

| Where to note a commit's client | Cost to each write |
|---|---|
| A table, or a message to the agent | A row or a round trip |
| The spare half of the enciphered token | None, but the key is lost with the proxy |
| **Behind the marker's token** | 23 bytes of WAL with IPv4, and no allocation |

The author is part of the token, with no space before it, so an agent of commit 72a1acf still finds the marker that a new proxy asks for.

**A wrong first try** committed the scan's transaction. That left its temporary functions on a pooled connection, where the next verdict would have failed to declare them.
