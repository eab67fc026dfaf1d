# A keeper's death in a drain closed every connection

Status: fixed
Cases: `keepers_death_in_a_drain_closes_sessions`

**Found by** the tester of clients, a model. The keeper was killed after a SIGTERM. A commit was stored, and its client got only a closed connection.

**Cause.** A second SIGTERM killed the keeper, and the worker took any end of its keeper in a drain for that.

**Fix.** The keeper catches the second signal, and kills its workers itself. A worker replaces a dead keeper in a drain as at any other time.

**Cost.** After a second SIGTERM the keeper exits with status 1, and not by the signal. A keeper of e453cbd still dies of it, and its newer worker then finishes the drain.

**Test.** `TestADrainOutlivesItsKeeperButNoSecondSignal` in `test/operate`.
