# A write sent just before Terminate was dropped

Status: fixed
Cases: `send_then_terminate`, K5

**Found by** a review of commit 3599dc4. Five clients each sent an `INSERT` and Terminate, and closed without reading. Directly that stores five rows, and through a proxy it stored none.

**Cause.** The proxy gave up a session's request as soon as its client had left.

**Fix.** What a client has sent is carried out first. A client that has gone therefore keeps its backend until its request ends, as it would directly.

**Test.** The transcript `write-runs-after-its-client-has-left` in `test/protocol/testdata/own-state.txt`.
