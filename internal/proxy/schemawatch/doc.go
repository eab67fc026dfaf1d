// Package schemawatch keeps track of how far a proxy's copy of a catalog can be trusted. It has no sockets or clocks, and never sees a session.
//
// DDL is announced to the proxies before it commits, by a proxy or by the event trigger. Some changes are announced by neither. But a
// backend cannot run a new definition without having had an invalidation message for it. So there are three things to follow:
//
//   - A check asks a backend whether it has had an invalidation since it was last asked. Checks follows those of one backend.
//   - A refresh has the agent read the catalog again. Refreshes follows those of one database. An analysis holds on a backend
//     if a refresh that began after the backend's last invalidation has covered its names.
//   - Replicas run the old definitions until they have replayed a change. Replicas follows how far all of them have come.
package schemawatch
