# A Query of many pieces cost the square of its length

Status: fixed
Cases: none

**Found by** a model that tried [each limit](../tenfold-limits.md). One Query of 163,840 `PREPARE`s got its 54000 after 75 s, and kept the proxy's core busy. Others were served meanwhile.

**Cause.** At each piece the proxy searched all of the Query's statements for one that runs code.

**Fix.** It remembers the answer. The refusal then took 21 s, on a machine with twice the load.

**Left.** Each piece still counts the characters before it, for the position in an error. That was under a tenth of the old cost.

**Test.** `TestAPieceCostsTheSameInALongQuery` in `internal/relay`.
