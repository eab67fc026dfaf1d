# A kept or shown value is issued again, or lands in another column

Status: fixed
Cases: `kept_id_after_truncate_issued_again`, `kept_value_lands_in_another_column`, `value_from_a_portal_issued_again`

**Found by** a reviewer of the code, a model.

| What showed | Cause | Fix |
|---|---|---|
| After a replayed `TRUNCATE ... RESTART IDENTITY`, committed ids were issued again | The replay restarted the sequence and put the ids into the text. The check for that passed over a sequence with no last value | After a restart a replay keeps no sequence's value, and so draws the same ones. No last value counts as behind |
| The kept time went into the next column | `(row).*` in `VALUES` was counted as one column | Such an insert is not rewritten |
| A value read through a portal was issued twice | Draws were noted only if a cursor was read in the way that it was opened | An Execute of a named portal counts the cursors' draws, and a `FETCH` the portals' |

Mending only the check would have left out a role that may not read the sequence, as is usual with identity columns.

**Cost.** After a restart, a value shown of any other sequence gets 40001. Reading a named portal beside a cursor that draws may wait for the standbys.

**Test.** `TestReplayKeepsGeneratedValues`, and the third case.
