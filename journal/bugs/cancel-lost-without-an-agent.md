# A cancel through another proxy was lost while no agent was up

Status: fixed
Cases: `cancel_while_no_agent_is_up`

**Found by** the tester of load, a model. A write that waited for a primary was cancelled through another proxy. It ran once the agents were back, and committed.

**Cause.** The cancel was offered once, to the agents that its proxy had links to. An agent passed it only to the proxies that were linked just then.

**Fix.** The proxy offers it until an agent takes it, for as long as a request can wait, and says how old it is. An agent keeps its last 256 for proxies that link later.
Such a late cancel spares every request that began after it came to the first proxy.

**Cost.** While no agent is up, a cancel's connection stays open for up to 10 s. An agent of an earlier release keeps none, and ignores the age.

**Test.** `TestACancelWaitsForAnAgentAndForTheSessionsProxy` in `internal/control`.
