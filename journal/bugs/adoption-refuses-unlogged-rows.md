# An upgraded cluster refused its own unlogged rows

Status: fixed
Cases: `upgraded_cluster_refuses_its_unlogged_rows`

**Found by** a tester, which is a model. With 280 MB in an unlogged table, the rehearsal and the upgrade succeeded, and the new cluster never opened.

**Cause.** A stop had kept the table's files, and `pg_upgrade` took them along. An adoption refused any, since the first start is a standby's.

**Fix.** An adoption keeps the files for its first promotion, as a stop does. So does the recovery that skips the old cluster's timelines, and a cluster of one whose server was run by hand. `holdfast assess` no longer calls them an obstacle.

**Test.** The case, and `TestAdoptionKeepsEverythingOrRefuses`.
