# Reports that are no bug

Status: no bug
Cases: D20, D21, D24, D29, D36, D41, D42, D43, D45, D51, D52, D53, D54, D55

These come from the developers' own notes on commit 3599dc4. Each was judged against the promises.

| Id | Report | Why it is no bug |
|---|---|---|
| D20 | `now()` is the time of the first statement | A `BEGIN` that was slow on the network gives the same |
| D21 | A prepared date literal changes its meaning at another moment | PostgreSQL may parse it again at any time, and itself gave two answers |
| D24 | With `CACHE` above 1, a session's values are out of order | They are not, as the transcript `cached-sequence-values-stay-in-order` shows |
| D29 | Describing a prepared `FETCH` crashes PostgreSQL 18 | It does so with no proxy |
| D36 | A statement that is not understood pins a backend, and a failover ends its session | The session gets the explicit error that P5 allows |
| D41 | Any user may log in by password from anywhere, without TLS, and at the servers too | Each login needs its password. `proxy.hba_file`, `proxy.tls` and `agent.hba` narrow that |
| D42 | The secret can be guessed offline | One that is made as the manual says has 256 bits |
| D43 | Revocation lists are not read | No setting offers that. Revoking the role ends such logins |
| D45 | The status page has no login, and the server's log lacks some `SET`s | The page is read-only, and on loopback by default. No answer depends on the log |
| D51 | Another session's fate can give 08007 | The error is true, and the commit is not sent again |
| D52 | A lone read is run again at any isolation level | It is a read without side effects, of which the client has seen nothing. No block at those levels is replayed |
| D52 | A cut commit can end a session with 08006 | That is the explicit error that P5 allows |
| D53 | A frozen primary or proxy keeps connections beyond the budget | Nothing can close them, they do no work, and they go at the thaw |
| D54 | Under Patroni, a lost host gives over 20 s of refusals | That is Patroni's `ttl`, and P7 allows a refusal |
| D55 | Plain `SELECT`s are read by a second recogniser | `TestPlainSelectsMissNothing` holds it to the parser's result |
| | A draw from an unreserved sequence waits while the standbys stall | So does a commit. It is [the seal's cost](../sequence-seal.md#what-it-costs) |
| | MediaWiki got one 23505 on `objectcache_pkey` in each of three runs on be8a3b6, and in none on e453cbd | It fills its cache by `DELETE` and `INSERT`, so two first views of a page race. In ten more runs of each build it came once, on 876e990, 7 s before the first crash. With no proxy, two MediaWiki processes that set one key got it 277 times in 1,000 |
| | `verify_heapam` on both standbys says "tuple is root of chain but is marked as heap-only tuple" | A standby counts a transaction that died with the primary as running while an older one is prepared. Its HOT update then looks orphaned once the row is updated again. Reproduced so on PostgreSQL 18: the primary was clean, and the standbys were after `COMMIT PREPARED` and the next list of running transactions. No snapshot sees that tuple. The first report had no details, so this is only its likely cause |

**Reviewed** by a reviewer of the tests, a model. Agreed that nothing can keep a commit through the loss of a majority, a forced promotion or a superuser's sabotage, or an unlogged table through a crash.
A planned switchover that would empty one [is refused](switchover-empties-unlogged-table.md).
