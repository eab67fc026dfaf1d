# One door

## The problem

The generated `pg_hba.conf` ended with `host all,replication all all md5`, so any role could pass the proxies by. Eight open cases and three leads began with a direct connection:
a commit shown before it was safe, a terminate that a failover forgot, a row that a switchover emptied. Each guard against one form had left another. A ninth case needed no direct connection,
since a proxy passed a login with `replication=database` on unread.

## Who is admitted

| Option | Outcome |
|---|---|
| More guards on the server | Each of the cases is the remainder of one |
| A read-only role for direct use | Not a confinement. A member of `pg_monitor` with `default_transaction_read_only` turned that off, made a large object and wrote through a function. Only the choice of database confines monitoring |
| Rules by the proxies' addresses alone | Needs no TLS, but admits every process on a proxy's host, and a reload for each new proxy. It is kept for the proxies that can show nothing |
| **The proxies' certificate beside the client's password, and a source address of their own on loopback** | Nothing for a statement, and one signature for a backend's login |

The proxies' certificate is no authority, so trusting it lets nobody sign a role's. A proxy presents it only to a server that lists it as one, which an older agent's server does not.
Under Patroni it presents nothing and binds no address: a rule for `127.0.0.1/32`, as in most set-ups, would refuse the other address.

The first version admitted the superuser only on the Unix socket, of which there is none by default. Five cases that adopt, restore or upgrade a database then could not look at the result, and nor could an operator in an emergency.
So `postgres` may also come from the host's own addresses. Those are spelt out, since the agent could not judge `samehost` for an existing session, and would have spared a remote superuser.

## The upgrade

| Option | Outcome |
|---|---|
| Upgrade the proxies first, by instruction | One in the wrong order is an outage. And backends that a new proxy opens on an old server have shown no certificate either |
| Admit an old proxy's address | Its logins may leave by another interface or NAT than its link does. Nobody had to care before |
| **Admit any address while an old proxy is linked** | No worse than before, and it ends by itself. An old process that still serves pinned sessions keeps it so, of which `holdfast check` warns |

A proxy's reports say what it shows. The agent widens the rules before it answers a proxy's first report, and narrows them by rounds, not by the clock, so that its own pause shuts nobody out.
It ends a session only if the rules refuse it at two looks a second apart and no proxy has listed it. What the agent cannot judge in `agent.hba`, such as a host's name, counts in the session's favour.
`holdfast check` asks the servers and the proxies itself, since it is most needed while the agents are still old.

[`experiments/one-door`](../experiments/one-door) has the runs: 11 upgrades from ea48181 under load, with no client's error.

## SQL on a replication connection

Subscribers copy tables and read catalogs there, and every consumer sets something.

| Option | Outcome |
|---|---|
| `default_transaction_read_only` | The client can turn it off, and `target_session_attrs=read-write` would refuse the server |
| The analysis of effects | It refuses `pg_replication_slot_advance` and whatever else a consumer may call, and needs a session's catalog |
| Roll everything back | Loses `set_config('search_path', ...)`, with which libpq's consumers begin |
| A read-only block alone | PostgreSQL 15 lets a function `RESET transaction_read_only`, and makes large objects in one. Every release logs a transactional message |
| **That block, committed only if it has no xid** | The server gives the proof. It costs a query three more round trips, and a stream nothing |

Cursors are closed before the question, since a held one runs its query at the commit. The first word of a statement decides only whether it may run code, so no parser has to agree with the server.
A query's rows wait for the quorum as a session's do; without that, such a login was the direct reader of `direct_reader_sees_a_lost_commit` again.

DDL for publications was considered, since Debezium can make its own on that connection. It can fire event triggers, which may do anything, so it is refused.

## The count of terminates

After a worker's death, the server's count of terminated sessions decides whether unanswered work may run again. Behind the default rules it was at first not asked at all.
The checker then saw a write commit that the superuser had terminated while its worker hung. So there it is asked too, and only up to 13 s after a promotion are forgiven, for the promotion's own.
Elsewhere it no longer applies to a backend that the agent itself found alive.
That window was a hole too. A founding is a promotion, so `hung_worker_fails_an_unanswered_write` fell into it whenever the first count came while the server was still in recovery.
The promotion now names the readers that it ends, and they are taken off the count as the agent's other signals are. Nothing is forgiven by its time, under any rules.
Forgiving a term's start everywhere was written and dropped earlier: a promotion's readers can exit later than that, and it could hide a real terminate.
