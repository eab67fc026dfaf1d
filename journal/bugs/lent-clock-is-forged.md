# A role could choose, reuse or break the clock that a replay is lent

Status: fixed
Cases: `role_chooses_the_kept_time`, `role_reuses_a_clock_proof`, `role_breaks_now_to_skip_an_audit`

**Found by** the tester of replays, a model. A role that could only insert had a trigger stamp its row 2001-01-01, backdated later transactions, and made an audit trigger fail with no fault.

**Cause.** A block that had not written was never asked for its time, so that was read from its replies, and `json_strip_nulls` could uncover a constant under the same key.
The proof covered a backend, and not a transaction. And the schema's `now()` raised an error without a proof, though any role can put it on its path.

**Fix.**

| Part | Now |
|---|---|
| The time | It comes only from the proxy's own `SELECT now()`, which also goes ahead of a block's first read of the clock. The code that took it from a reply is deleted |
| The proof | It covers the replay's own `now()`. The proxy waits for that answer before it lends anything. Code that reads a setting by a computed name is not lent the time |
| No proof | All four functions give the server's own time, and cannot fail. The statement that lends the time checks the proof by itself |

A trigger's stamp still has to be read from a reply. It is held between the transaction's time and the present, and `json_strip_nulls` now ends a value's trail.

Two more came to light in a loop of the cases beside load, where 3 of 31 runs of one got a needless 40001. A new primary's agent wrote the secret's file only after its promotion, and a replay could come first.
A standby now has the file too. And an empty file, as on a full disk, no longer counts as a secret.

**Turned down.** A function of the agent's could have bound the proxy's proof to the transaction, with no wait. But that proof would serve again if it leaked, and a role can have bound values shown in its errors with `log_parameter_max_length_on_error`.
Removing the schema would have failed every block with an `updated_at` trigger that has seen its time.

**Upgrades.** A proxy of the release before counts on an error for a proof that is not taken, and would have gone on with the wrong time. So its proofs are still honoured. Only such a proxy makes one.
Our first version gave a new proxy 40001 beside old agents, as a tester, a model, showed. So it also sends a proof of the old form, with a third part for which the new schema refuses it.

**Cost.** One more short statement, in the same packet, for a block that reads the clock before it writes. One round trip in a replay that lends the time. The counts of `test/cost` are the same.

**Test.** The cases, and `TestOnlyAProxyCanLendABackendATime`.
