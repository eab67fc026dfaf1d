# Pipelined requests each waited 10 s for a primary

Status: partly fixed
Cases: `pipelined_requests_wait_in_turn`, `worker_restarts_a_pipelined_wait`, `request_behind_a_backlog_refused_early` (open)

**Found by** the tester of the core, a model. With no primary, three requests that were sent together got 57P03 after 9.5, 19 and 28.5 s. Commit e453cbd does the same.

**Cause.** A request's clock started when its session came to it.

**Fix.** A session notes when its unread input came, to within 0.25 s. A request whose turn comes during an outage starts with the part of that outage that it has already waited, and is refused at once if that was all of its time.

Time behind a request that runs, or that queues for a backend, still does not count. Otherwise a long pipeline could not run on a busy pool.

**A new worker** counted the later requests' waits from its own start. A checkpoint now has the outage and the times at which the waiting input came, but only once that outage has lasted 0.25 s. `TestPipelinedRequestsWaitTogetherAcrossWorkers` shows it.
The simulation then found a request that waited 10.1 s: its worker had died after the primary, but before it noticed. After a hang that could be 15 s. A new worker that finds no primary for 2 s now counts the time since the last fell silent, and all of a request that was not long by itself.

**A long pipeline** still waited anew for each 256 KiB, as `long_pipeline_waits_in_turn` of a later tester, a model, showed. The session stops reading there, and dated the rest by when it read it.
In an outage it now dates all input by when it stopped, until the socket is empty. That takes a system call for each of those reads.
So a request that joins such a backlog is refused early, as the tester of this fix, a model, showed: after 4.5 s in 20 of 20 runs. No fix was tried. It would have to sample the length of the socket's queue.

**A short break** in an outage gave a request whose turn came then a whole new limit, as that tester's `pipelined_request_forgets_an_earlier_outage` showed. It now takes over the outage that those ahead of it have waited out since it came, unless that ended over 3 s ago.

**Cost.** Two comparisons for each read from a client, and at most 40 entries for a session whose input is waiting.
A proxy's own freeze counts as an outage. After one of 12 s it refuses every pipelined request that it holds, though the primary is well, where it used to fail only the first. After one of 6 s it serves them.

**Test.** `TestPipelinedRequestsWaitForAPrimaryTogether`, under both protocols. It also fails for a refusal that comes early. `TestInputThatIsNotReadYetWaitsForAPrimaryToo` has the long pipeline, and `TestAPipelinedRequestKeepsItsWaitOverAShortBreak` the break.
