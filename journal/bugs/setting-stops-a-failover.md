# A common server setting stopped or delayed a failover

Status: fixed
Cases: `login_warning_blocks_failover`, `login_warning_text_search`, `logging_collector`, `log_destination`, `summarize_wal_stall`, `stale_standby_locks`, K19

**Found by** a review of commit 3599dc4. The cluster looked well until its primary died.

**Cause.** A promotion relied on there being no warning at login, on English messages on standard error, on an awake WAL summarizer, and on a 15 s timer to free the dead primary's locks on the standbys.

**Fix.** It [relies on none of these](../promotion-obstacles.md), and each standby rehearses it every 5 s. The four or five more queries are within the noise. A prepared transaction [still keeps those locks](dead-locks-on-a-standby.md).

**Test.** `TestStartNeedsNoMessages`, `TestPromotionIgnoresDefaultsABadFileAndAFullServer` and `TestPromotionWakesTheSummarizerAndFreesTheStandbysOfDeadLocks` in `internal/agent/postgres`.
