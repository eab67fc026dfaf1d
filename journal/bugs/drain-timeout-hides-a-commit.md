# A drain's timeout closed connections whose writes had committed

Status: fixed
Cases: `drain_timeout_hides_a_commit`

**Found by** a reviewer of the code, a model. A `COMMIT` and a `CALL` took effect, and their clients saw only a closed connection, which some drivers answer by running the statement again.

**Cause.** At `proxy.drain_timeout` the proxy simply stopped.

**Fix.** It now ends the sessions as the console's `KILL` does. A backend that may be committing is fenced, and its client gets the outcome or 08007 before the 57P01.

**Cost.** A drain can take up to 10 s longer, if no primary answers. The chart's grace period is 10 s longer for that.

**Test.** `TestADrainThatTimesOutTellsWhatBecameOfEachWrite` in `test/operate`.
