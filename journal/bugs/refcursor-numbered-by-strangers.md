# Unnamed refcursors are numbered by the backend

Status: open
Cases: `refcursor_numbered_by_strangers`

**Found by** the tester of clients, a model. A client fetches from `"<unnamed portal 1>"` without reading the name. It gets 34000.

**Cause**, by reading: the counter is the backend's, and no scrub resets it. The manual does not mention it.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
