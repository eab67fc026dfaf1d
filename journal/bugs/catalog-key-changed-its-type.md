# Proxies and agents of two builds could not exchange a catalog

Status: fixed
Cases: `catalog_format_stops_old_proxies`

**Found by** a tester, a model, during an upgrade host by host. The proxy logged "cannot load the catalog", and statements waited and failed.

**Cause.** [A fix](old-type-in-a-tied-session.md) replaced a number under the key `t` by a string under `T`, and `encoding/json` ignores the case of keys.

**Fix.** The string has a key that no build has used.

**Test.** `TestASnapshotPassesBetweenBuilds` in `internal/effects`.
