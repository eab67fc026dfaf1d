# A second PREPARE of a name gets the first statement's error

Status: fixed
Cases: `second_prepare_gets_the_firsts_error`

**Found by** a tester of the core, a model, with sessions that are compared with a plain server. `PREPARE` of a name that was taken got 42501 in place of 42P05, after `SET row_security = off`.
After the first statement's table is dropped it gets 42P01. So a client that takes 42P05 as its cue to deallocate gets no cue. The case shows it on PostgreSQL 15 and 18, and so does commit e453cbd.

**Cause.** `mirror` in `internal/relay/statements.go` parses the session's statement on a backend that lacks it, so that the server refuses the name. If that Parse fails, the client gets its error.

**Fix.** An empty statement takes the name instead, and is closed before anything else can use it.

**Test.** The case, in `test/known/fixed`.
