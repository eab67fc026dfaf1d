# Three assumptions failed on PostgreSQL 19

Status: fixed
Cases: `TestSlotsAreWatchedWhereverOneCanBeMade`, `TestAHistoryFileIsSpeltAsItsServerWritesIt`, `TestAClientIsWarnedOfItsPassword`, `login_warnings_are_dropped`

**Found by** a model that read the source of 19.0, and ran it. The tests need no such server.

| In 19 | Effect | Fix |
|---|---|---|
| The first logical slot turns decoding on, whatever `wal_level` says | A failover slot never streamed, and was lost at a failover | Slots are watched wherever `effective_wal_level` exists, also under Patroni |
| History files have `%X/%08X` | A standby's copy differed from the primary's, and its archiver stopped | The agent spells a position as that release does |
| A login warns of an expiring password, and of MD5 | No client was told | The lookup of the role has what the proxy needs to give both |

**Turned down.** To copy a history file from the primary. A standby writes it before it connects, which saves a failover the fetch of a segment from two timelines, and it may be promoted before any copy comes.

To pass on a backend's warnings of the password. They date from its login, and would go on after the password was renewed. Its other warnings are passed on, on every release. Those had been dropped too.
