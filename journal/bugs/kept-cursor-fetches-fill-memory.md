# A kept cursor's rows have no back-pressure

Status: open
Cases: `kept_cursor_fetches_fill_memory`

**Found by** the tester of clients, a model. One Query fetches a small held cursor hundreds of times, and its client does not read. The proxy holds all those rows, and its worker can be ended as hung.

**Cause**, by reading: answerFetch (internal/relay/cursors.go) adds rows to the session's output with no back-pressure.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
