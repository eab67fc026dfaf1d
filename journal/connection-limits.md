# Who the client is, and how many there are

## CONNECTION LIMIT

**Decision.** The lookup that every login makes also returns the two limits. If there is one, the proxy asks the primary's agent, which polls all proxies once for each batch of such logins and decides them in order.
It remembers whom it has admitted and no poll has yet shown as a session. The other options were weighed, not built.

| Option | Why not |
|---|---|
| A count in the agent, raised at a login and lowered at a logout | Each failover, crash and upgrade must repair it, and every logout is a message |
| Counts in the proxies' periodic reports | A client that leaves and comes back at the limit is refused until the next report |
| Each proxy polls, and counts all who are logging in | Safe, but 30 logins at once against a limit of 6 can all be refused. It is also a poll for each login |

A poll lacks the clients of a worker that has just died. Waiting only the 0.5 s for which the agent keeps a dead link let one client too many in, once in 14 runs, when the next worker took 1.3 s to start.
It now allows 3 s. So that every stop of a proxy does not hold up logins for that long, it admits those who fit beside the last whole count and all admitted since.

The server still counts backends against the same limit. A proxy whose clients have left could keep them all, idle, while another proxy's clients starve.
So a backend that is refused with 53300 has every proxy close those that outnumber its clients, or else one that is idle. Without the latter, the agent's own connection to the database starved the last client, in 2 runs of 37. Closing them at each logout would make a client that connects for each request open a backend each time.

## The PROXY protocol

**Decision.** A listed address must send a header, and no other may. If it were optional, a client could name any address through a listed balancer that sends none.

`github.com/pires/go-proxyproto` parses it. Its listener is not used, since a login is a coroutine of the event loop. The proxy finds the header's end itself:
the library reads ahead into the start-up packet, and refuses a header of version 1 that comes in two segments.

The address replaces the socket's for the whole login, and a session already carried its address as text through crashes and upgrades, so nothing else had to change.
