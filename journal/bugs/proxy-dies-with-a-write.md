# A client whose proxy died was not told that its write might have committed

Status: partly fixed
Cases: `proxy_dies_after_commit`, D8, D54, `lost_proxy_hides_a_commit` (open)

**Found by** the developers. The connection closed with no 08007, and a driver that then ran the statement again doubled the write.

**Cause.** The process that would have sent the error was gone, and no other had the client's connection.

**Fix.** [A keeper](../keeper.md) holds a copy of each socket, and a new worker carries on from a checkpoint in shared memory. The commit is fenced and judged by its marker.

**Left.** If the whole host is lost, its clients wait for their TCP timeouts and a retry can still write twice. Another proxy cannot tell the repeated statement from a new one, since
an unmodified client sends nothing that names it. That is a stated limit of P2 and P3.

**Test.** `TestWorkerDiesAtEveryMessage`, `TestWorkersAreKilledUnderLoad` and `TestTheKeeperIsReplaced`.

**Reviewed** by a reviewer of the tests, a model. Agreed: a retry and a second, intended write are the same bytes. Only another host that took over the address and the TCP and TLS state could keep the connection open, and the driver could still give up first.
