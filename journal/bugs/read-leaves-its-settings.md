# A read left its custom settings to other sessions

Status: fixed

**Found by** the drill's `app` mix under overload, once in about 19,000 checked replies: a session was shown a feature that only others had set. It is in commit ea48181 too.

**Cause.** A read on a replica is given only the custom settings that its first statement may read. A later statement of the same batch that calls a function gets the rest, and got them for the backend's whole session.
The proxy noted that when the batch was answered. By then the reads stacked behind it had been sent, with preludes that did not clear those values. A batch that left early, as to run again elsewhere, never had them noted.

**Fix.** A read is lent settings only for its own transaction, so there is nothing to note.

**Test.** `TestWhatABatchOfReadsIsLentEndsWithIt` in `test/protocol`. It failed in three runs of three on each build. The early leaver is only argued.
