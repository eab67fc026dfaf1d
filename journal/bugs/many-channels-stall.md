# One transaction's many LISTENs stalled a proxy

Status: fixed
Cases: `many_channels_stall`

**Found by** the tester of the guards, a model. 80,000 LISTENs beside 4,000 channels kept another client's `SELECT 1` waiting for 4.9 s.

**Cause.** At the commit, each LISTEN and UNLISTEN walked all of the session's channels.

**Fix.** The channels whose LISTEN has committed are a set of their own, so each command takes one step, `UNLISTEN *` too. It costs a second map for each listener.

**Test.** `TestAListenCostsTheSameBesideManyChannels` in `internal/relay`.
