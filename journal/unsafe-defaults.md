# Defaults that needed a manual step

A reader of the manual, a model, listed 22 places where a default can lose data or let someone in unless the operator acts. This is where each stands. "Shared" means that stock PostgreSQL has the same default, or that it needs the same step there.

| Default | Now | Why |
|---|---|---|
| An adoption replaces `pg_hba.conf` | Safe | [Refused](bugs/adoption-drops-settings-and-rules.md) until each rule is carried over or given up |
| `pg-upgrade` loses physical slots unsaid | Safe | [Refused](bugs/major-upgrade-loses-things-unsaid.md) until each is accepted |
| An adoption drops Debian's other settings, and misses a short file | The first is safe, the second shared | Without a manifest, PostgreSQL starts on a short file too |
| Clients have no TLS or lockout, and may come from anywhere | Shared in part | PostgreSQL has neither, but admits only its own host |
| `ldap://` and `host` rules send passwords in the clear | Shared | |
| A revoked certificate logs in, and a removed user keeps sessions | Shared in part | PostgreSQL keeps the sessions too, but can be given a list of revoked certificates |
| Nothing is archived | Shared | |
| A failover empties unlogged tables | Shared | A standby has none of their rows |
| A switchover drops a logical slot without `failover` | Shared | |
| Old standbys' slots keep WAL after an adoption | Shared | It costs room, up to `max_slot_wal_keep_size`, and no data |
| A plain restored server archives and subscribes, and `DROP SUBSCRIPTION` in a trial drops the real slot | Shared | No agent runs the first |
| Subscribed tables lack rows after a restore to an earlier time, or a takeover | Shared | The publisher has been told that they were stored |
| A takeover does not fence the old home, whose lost rows are rewound | Shared in part | A promotion fences nothing there either, but `pg_rewind` is run by hand |
| A standby with other collations or settings can be promoted | Shared | The election prefers another, and `holdfast check` reports it |
| A long cut rebuilds all far nodes at once | Open | A plain standby would stop, and keep its old copy |
| The guide opens the status port on every address | Open | |
| The first credential names no cluster | Open | Its proxy serves no trial, and a replacement is now refused [while its source answers](bugs/replacement-beside-a-running-cluster.md) |
| A disk from before the cluster grew can serve alone | Open | Alone, it cannot know. A credential that names the voters stops it |
| A proxy with no certificate can open the servers to every address | Open | `holdfast check` reports it |
| An earlier release left a password in `pg_stat_statements` | Open | Only the operator can change it |
| The chart's SQL port admits everybody | Open | Passwords still apply |
| Under Patroni on Ubuntu, subscription workers are unshielded | Open | The agent cannot give itself the capability |

The rows that are open or shared were judged by reading the manual, and none was tried again for this list.
