# An adoption took rules for carried over that kept nobody out

Status: fixed
Cases: `adopted_reject_in_agent_hba_keeps_nobody_out`, `adoption_opens_replication_to_every_address`

Found by a tester, a model.

**How it showed.** A client that the old server rejected by its address logged in, after the refusal's own advice was followed. A base backup went to an address that had been kept out.

**Cause.** Any `reject` in `agent.hba` counted, but a server sees the proxy's address and TLS. And `host all all all` counted as admitting everybody, though `all` matches no physical replication.

**Fix.** A rule is judged apart for clients and for replication. For clients, `agent.hba` stands only for a `reject` from every address. For replication, only `agent.hba` counts, and a line that admits needs a closing `reject` there, since the agent's own rules admit every address.

**Test.** The two cases, and `TestOnlyRulesThatKeepSomebodyOutStopAnAdoption`.
