# A client whose proxy dies is not told that its write may have committed

Status: open
Cases: `proxy_dies_after_commit`, D8, D54

**Found by** the developers. The connection closes with no 08007, and a driver that then runs the statement again doubles the write. If the proxy's host goes silent, its clients wait for their own TCP timeouts.

**Cause.** The process that would send the error is gone, and no other has the client's connection.

**No fix is known.** Another proxy cannot tell the repeated statement from a new one, since an unmodified client sends nothing that names it.

**Test.** An expected failure in `test/known`.
