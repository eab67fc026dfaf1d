# Each stated limit, at ten times its size

[`tenfold.py`](../experiments/safety-costs) asks one proxy for ten times each limit, with `memory = "1GiB"`, while a light client reads every 2 ms. The rows marked * were one-off runs of the same kind.
These are single runs on PostgreSQL 18, on 8 of a machine's 32 cores, at load averages of 100 to 310. The light client never got an error, and the proxy never passed 794 MiB.
Those marked † were one-off runs too, had the default `memory`, and stayed under 100 MiB. The cap is the proxy's own, held against its peak resident size. No cgroup enforced it.

| Limit | Asked for | Got | After, s | The light client's longest wait, ms | Test |
|---|---|---|---|---|---|
| `clients`, set to 200 | 2,000 | 53300 for the excess | 0.014 each | 78 | `TestPastALimitTheProxyRefuses` |
| `login_timeout`, set to 3 s | A login of 30 s | 57014 | 3.0 | 5 | The same |
| `queue_timeout` | 190 transactions of 12 s for 100 backends | 53300 for 92 | Within it | 39 | The same |
| † | 1,000 open transactions for 100 backends | 53300 for 902 | 9.6 | 191 | |
| `message_size` | A value of 2,000 MiB | 54000 | 0.0 | 2 | The same |
| | A CopyData of 2,000 MiB | FATAL 54000 | 0.0 | 13 | The same |
| `settings` | 40,960, one by one or in one Query | 54000 | 0.8 | 34 | The same |
| | 81,920, each reset | 54000, [at first too soon](bugs/reset-settings-count-in-full.md) | 2.3 | 20 | The same |
| | 40,960 by computed names | Its answer. They stay on its pinned backend | 0.1 | 4 | |
| `statements` | 163,840 by Parse | 54000 | 0.3 | 29 | The same |
| | By `PREPARE` | 54000 | 8.2 | 15 | The same |
| | By `PREPARE`, in one Query | 54000 | [75, and since two fixes 15](bugs/long-query-costs-its-square.md) | 125 | `TestAPieceCostsTheSameInALongQuery` |
| `backend_statements` | 5,000, each run twice | Their answers | 0.1 | 21 | `TestPastALimitTheProxyRefuses` |
| `journal_size`, `journal_total` | A transaction of 1,875 MiB | Its answers | 27 | 33 | `TestThousandTransactionsPastTheJournalCap` |
| `memory` | 100 values of 50 MiB at once | 54000 for 94 | 1.1 | 29 | `TestAProxyKeepsWithinItsBoundOnMemory` |
| | 16,000 statements of 160 KiB | 54000 | 7.2 | 29 | The same |
| | 4,000 settings of 1 MiB | 54000 | 4.8 | 28 | |
| | A row of 900 MiB at a commit | 54000 | 9.3 | 46 | The same |
| A commit's notices | 80 MiB | Its answer | 0.3 | 56 | `TestACommitsNoticesAreBounded` |
| A listener's queue | 700 MiB, unread | Its session ends | 2.8 | 43 | `TestAListenerThatDoesNotReadIsEnded` |
| Start-up packet | 100,000 bytes | 08P01 | 0.3 | 4 | `TestBadInputGetsAClearRefusal` |
| Authentication message | 640 KiB | 08P01 | 0.5 | 2 | The same |
| Client sockets, with 1,000 open files * | 7,720 | 53300 for 6,950 | 1.4 | 56 | `TestSocketsThatNeverLogInCannotStopAFailover` |
| The status port | 480 connections | 48 stay | 1.1 | 3 | `TestIdleStrangersHoldFewOfAProcesssDescriptors` |
| An agent's port | 5,120 connections | 512 stay | 2.1 | 15 | The same |
| Sessions in `pg_stat_activity` * | 51,000, on three proxies | 54000 | 0.7 | 23 | `TestTooManySessionsAreNotListed` |
| A statement's nesting | 10,000 deep | The server's 42601 | 0.0 | 2 | `TestDeepStatementsDoNotCrashOrPin` |
| A statement's length | 5 MiB without constants | The server's 42703 | 1.5 | 17 | `TestLongFlatStatementsAreUnderstood` |
| A function's source | 40 MiB | Its answer | 1.8 | 61 | `TestAHugeFunctionIsLeftOutOfTheSnapshot` |
| Reservations | 5,120 sequences, each drawn on twice | Their answers | 37 | 301 | `TestReservationsAreBoundedInNumberAndInValues` |
| Rows of `SHOW UNREPLAYABLE` † | 10,000 shapes | 1,000 rows, and one for the others | 64 | 159 | `TestUnreplayableShapesPastTheLimitShareARow` |
| `wal_keep_size` and `max_wal_size`, set to 32 MB each † | 640 MB of log past a stopped standby | Its answers. The primary kept 69 MB at most, and the standby was back 3 s after it woke | 18 | 144 | |
| A transaction of the built-in database * | 10,000 MB | 54000 | 3.4 | 9 | None: it takes gigabytes |

**Not at ten times.** One machine's limit on open files allows neither 500,000 sessions nor 1,000,000 clients. `clients` was lowered instead, and the test of the sessions
gives a simulated proxy a census of 500,000. Nor was `max_slot_wal_keep_size` passed tenfold. It was set to 64 MB, and one statement was to log 640 MB while both standbys were stopped for all but 4 ms of every 0.6 s.
That statement got 08007 after 13 s and had not committed. The primary had 227 MB of log at most, the light client waited up to 718 ms, and the cluster was whole again a minute after the start.

**No limit of the proxy's.** 600,000 portals took a backend past the 6 GB of data that we allowed it, and got the server's 53200. The listener's queue had a bound that the manual did not state.
