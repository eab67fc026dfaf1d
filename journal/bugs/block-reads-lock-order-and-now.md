# A block's read locked in another order, and took a standby's `now`

Status: fixed
Cases: `block_read_locks_in_another_order`, `block_read_takes_an_escaped_now`

**Found by** a tester, a model, under a load at which standbys answer the reads of blocks. A read with a subquery deadlocked with a job that locks two tables. A read with `{n\ow}` as a parameter counted a row from after its block's start.

**Cause.** The block's backend locked the tables in the order of the parse tree's fields, and the server goes by `WITH`, `FROM` and then the columns. And five pieces of code each decided what may mean `now`, by patterns that disagreed: on escapes, on `today00:00`, and on `tomorrow 9am`.

**Fix.** A read of several tables leaves its block only if they are all in one `FROM`, where the order of the text is the server's.
`sqltext/now.go` alone finds those words, through any quotes and escapes. `MentionsNow` is for where a needless yes costs little: constants, plans and a block's reads. `MayBeNow` also spares prose, for replays. It goes by the server's grammar: beside a few fixed words, a time can have only a zone.

**Wrong guess.** That any one word could be taken for the zone. `right now` then cost a transaction its replay, which a test of the forecast showed. An abbreviation from an operator's own file is therefore missed, unless it looks like the usual ones.

**Cost.** A block's read with a subquery on another table stays on the primary. A parameter such as `just now`, whose other word looks like a zone's abbreviation, counts as a time unless its column is known to be no time. Parameters over 256 bytes are now searched too.

**Tests.** The cases, `TestWhichTablesAReadLocks` and `TestWhatMayMeanNow`.
