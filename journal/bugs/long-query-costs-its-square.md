# A Query of many pieces cost the square of its length

Status: fixed
Cases: none

**Found by** a model that tried [each limit](../tenfold-limits.md). One Query of 163,840 `PREPARE`s got its 54000 after 75 s, and kept the proxy's core busy. Others were served meanwhile.

**Cause.** At each piece the proxy searched all of the Query's statements for one that runs code. It also counted the characters before the piece, for the position in an error.

**Fix.** It remembers the answer, and counts on from the last piece. After the first of these the refusal took 14 to 21 s, and the counting was still 1 s of the event loop's 2.3 s.

**Left.** The refusal takes 15 s at a load average of 290, against 14 s for the same statements in Queries of their own. What remains grows with the length:
about 4 s of CPU to parse all the statements, which is off the event loop, and a round trip for each of the 16,384 that are within the limit.

**Test.** `TestAPieceCostsTheSameInALongQuery` and `TestAPieceIsPlacedWithoutCountingALongQueryAgain` in `internal/relay`.
