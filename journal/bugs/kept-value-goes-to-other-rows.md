# A replay gave a kept value to the wrong rows

Status: fixed
Cases: `kept_id_given_to_every_unnested_row`, `new_row_gets_an_older_rows_uuid`

**Found by** the tester of replays, a model. After `VALUES (unnest($1)) ON CONFLICT DO NOTHING RETURNING id` behind asyncpg's row limit, a replay committed one row of three.
And a new row got an older row's secret UUID, because the client had selected `lower(name)` beside it.

**Cause.** One list of `VALUES` was taken for one row, so the one id that was shown became a constant for all.
In a read-back, a shown key was followed through steps that leave an id legible, and change a text.

**Fix.** A value is written as a constant only where the number of rows is proved. No expression may return a set, whether by a call, by a field as in `(tags).unnest`, or by a user's operator.
A query counts as one row only if it is a list of such columns and has no other clause: it is compared with a bare tree, so a clause that we have not thought of fails too.
`INSERT ... SELECT` needed nothing, since one row more than was shown is an error there.
A key counts only if no step has computed with it, and a given key only if it has the spelling that a column of text would store. `1e3` and `'007'::int` do not.

**Wrong guess.** We first meant to refuse every write behind a row limit. That would have failed asyncpg's ordinary `fetchval` of one new id, whose count is known from its text.

**Cost.** 40001 for those forms. `VALUES (unnest(...))` with all its rows fetched got that before too.

**Test.** The cases, and `rewritings` and `lookalikes` in `TestReplayFindsValuesWithinReplies`.
