# A clean shutdown waited a minute, and then emptied the unlogged tables

Status: partly fixed
Cases: `silent_wal_receiver_stalls_a_switchover`, `busy_statement_makes_a_stop_lose_unlogged_rows`

**Found by** a tester (a model), in [the change to the files alone](../unlogged-tables.md#the-files-alone); 18bf6ada has neither. Beside a frozen `pg_receivewal`, or a statement that looks for no interrupt, nothing was served for a minute.

**Cause.** Any unlogged row now takes a clean shutdown, which waits for every process and cannot be taken back.

**Fix.** A WAL sender whose peer takes nothing for 2 s is cut off. Before the shutdown, each backend that has computed for over a second is asked to log its memory contexts, which it does when it looks for interrupts. If one does not within 2 s, the switchover is refused, or the stop put off. Terminating them first would also tell, but their clients would then get no replay.

**Left.** A statement that becomes deaf after that question, or that runs during a stop of all nodes, still costs the minute and the rows.

**Test.** Those cases, in `test/known/fixed`.
