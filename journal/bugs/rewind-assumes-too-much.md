# A rewind took the directory's content, its modes and the server's release on trust

Status: fixed
Cases: `rewind_removes_server_log`, `rewind_ends_group_access`, `rewind_on_postgres_19`

| How it showed | Cause | Fix |
|---|---|---|
| A crashed primary's own messages were gone, and a standby's were in their place | Every directory was made the source's | Only what PostgreSQL and the agent keep there is the database. All else at the top of the data directory and in `pg_wal` stays as it is |
| A directory that its group could read became 0700 | Fixed modes | The modes follow the data directory's, as the server's do |
| On PostgreSQL 19 the node never rejoined | `minRecoveryPoint` lies 8 bytes further on, and the check read back only the timeline | The offset goes by the release, the position is read back too, and a release after 19 is refused by its number |
| Found by reading: a node without checksums that was rewound from one with them claimed to have them. In the test it then failed to start and was copied, but only because its catalogs were affected | The source's control file is copied whole | If the two differ, every file is compared, by digests |

The node's own files are listed before the first attempt. Listing them at each would keep what an interrupted copy had fetched by halves.
Asking the server for `log_directory` was turned down: it would have saved the messages, and not a key, a core dump or `postgresql.conf`.
The price is that a directory which an extension keeps at the top of the data directory is not rewound.

**Tests.** `TestARebuildLeavesANodeItsOwnFilesAndAccessRights`, `TestANodeWithoutChecksumsIsNotRewoundFromOneWithThem` and `TestAnUnknownReleaseIsRefusedByItsNumber` in `internal/agent/postgres`. No regular test runs PostgreSQL 19.
