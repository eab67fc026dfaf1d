# A proxy that cannot reach the primary's server kept its locks

Status: fixed
Cases: `half_cut_proxy_keeps_locks`

**Found by** the tester of load, a model, whose checker let such waits pass as waits for a row lock. The next tester, a model, did not accept that.
One proxy's packets to the server's port were dropped for 11 s. In 3 of 5 runs its backends stayed idle in their transactions, and in 2, clients of the other proxies waited over 10 s.
Plain reads waited 12 s, behind an `ALTER TABLE` that was queued for such a lock. Nothing was lost or answered wrongly.

**Cause.** The agent ends a proxy's transactions only once it has stopped hearing that proxy. Otherwise the server keeps them until its keepalives fail, after about 20 s.
In the case, the holder's client leaves. With a request of that client's under way, and only the present connections cut, the lock went in time.

**Fix.** `relay/unfenced.go`. If a connection to the primary breaks while its backend may hold locks, or the server does not close it within a second of being told to, the proxy asks for a verdict on that backend, which ends it.
It asks a second later, and only in the same epoch, so a failover gets no more doubts than before. The locks go once the proxy has found the connection broken, which takes up to 5 s.

**Test.** `TestABackendThatNeverHeardOfItsClientsEndIsFenced` in `internal/relay`.
