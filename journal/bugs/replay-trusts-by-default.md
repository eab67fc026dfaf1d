# A replay commits later data, since the analysis trusts what it does not know

Status: fixed
Cases: `fetchrow_replay_deletes_later_rows`, `replay_stores_later_data_through_cte`, `replay_stores_later_data_under_key_share`, `replay_reads_a_later_sequence_position`, `replay_reads_a_sequence_row_after_its_jump`, `replay_skips_other_rows_of_an_unnest`

**Found by** a reviewer of the code and the tester of the core, both models. A replayed write gave the same reply, and deleted another client's later row or stored a later value.

**Cause.** A write [rested on its own rows](../write-footing.md) unless it matched a known danger. That needs three facts, and none was checked.

| Fact | What broke it | Now |
|---|---|---|
| All inputs are known | A CTE read from a subselect in `SET`. A function that reads the server's state or the catalog. A sequence's row. A function or operator in the `WHERE` that writes. `random()` in a stored body or a view | `repeatable.go` lists the parser's nodes and each built-in function that is not immutable. Any other rests on chance |
| The lock keeps the whole row | `FOR KEY SHARE`, and `FOR UPDATE OF` another table | A query that stores what it read under those rests on the table |
| The client has the true count | An Execute's row limit. A `BEFORE` trigger that returns NULL. A set-returning function in one row of `VALUES` | Such a write counts as one in a CTE does, and so is replayed under a guard |

**Wrong guesses.** "Only if nothing has been committed" is not enough for a sequence, which the promotion itself moves. And `RETURN NEW` does not always pass a row on: in a trigger for `DELETE` it is NULL.

**Cost.** More 40001 for those forms, only at a failover. A write with a row limit or such a trigger has `pg_current_snapshot()` sent ahead of it, once a block.
Agents now tell of `BEFORE` triggers and stable functions. Until the primary's agent is upgraded, every trigger counts as one, and views, defaults and stored bodies are judged as before.
A failover between agents of the two builds takes a table with such a trigger for altered.

**Test.** `TestGeneratedWritesCommitWhatTheyFirstWrote`, in which 13 of 80 writes fail on e453cbd. That build commits 35 of them, and the fix 21. `TestWhichTablesAWriteRestsOn` has each form.
`TestEachKindOfNodeHasBeenJudgedForAReplay` and `TestEachBuiltinFunctionHasBeenJudgedForAReplay` check the lists.

Monitoring extensions have [an entry of their own](replay-goes-by-an-unfollowed-value.md).
