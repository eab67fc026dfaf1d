# A listener's notification came after the ReadyForQuery that should have followed it

Status: fixed
Cases: D23 (its notifications), pgx's `TestConnOnNotification` and `TestConnect2CleanupAndSetupNotifications`

**Found by** CI on a loaded machine. pgx's test has one session notify, and the listener then run `select 1`, after which it must have the notification. Through a proxy it did not, once.

**Cause.** A database's listeners share one backend, the hub's, and their requests run on others. Nothing ordered the two connections, and the hub's was usually the quicker.
For a listener's own notifications it usually lost, and that had been written down as a difference.

**Fix.** A listener's request outside a block ends with a round trip on the hub's backend. The server sends what it has before it answers that. All listeners that are waiting share one round trip.
The wait comes after the commit, so a cancel does not fail the request. It was [at first given up too easily](ready-proves-too-little.md).

**Cost.** One more round trip to the primary for each request of a session that listens.

**Test.** `TestAListenerHasEarlierNotificationsBeforeItsReadyForQuery` in `internal/relay` pauses the hub's connection. pgx's second test is no longer excused.
