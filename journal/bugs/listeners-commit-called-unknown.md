# A listener's commit is called unknown, though it is known

Status: partly fixed
Cases: `listeners_reading_block_commits_without_news`, `listeners_commit_lacks_its_news` (open)

**Found by** the tester of listeners, a model: 10 times in a check of clients' records with 10 failovers. A block got the tag `COMMIT`, then 08007, and then FATAL 08006.

**Cause.** The fix for `listener_ready_after_its_news_is_lost` sends no ReadyForQuery once notifications are lost. A bare FATAL after a commit would pass for a failure, so 08007 comes first.

**Fix.** A request that has committed gets its tag and its ReadyForQuery, as one whose notifications are only late already did. The 08006 comes before any later reply. Any other request still fails.

**Cost.** That one ReadyForQuery does not vouch for earlier notifications. The one behind the 08007 did not either.

**Narrowed.** The tester of the core, a model, showed that this excused too much. A block that has only read now gets the 08006. And a commit is not sent while the hub's
connection is known to be lost: it waits for the verdict on that, for up to a second with a primary, and is refused if notifications are gone.

**For the rest no better ending exists.** The commit has happened and the notifications are gone, and a request can end in only three ways. A FATAL alone passes for a failure, and some drivers then write twice.
An error is this bug. A FATAL in the same packet as the ReadyForQuery reaches libpq's users as a notice. A round trip of the hub's before the commit would not cover the commit itself.

**Test.** `TestAListenersRequestFailsIfItsNotificationsAreLostUnlessItHasCommitted` and the last two tests of `news_test.go`, in `internal/relay`.
