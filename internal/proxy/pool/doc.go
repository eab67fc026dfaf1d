// Package pool decides who gets which backend, and when one is opened or closed.
// It has no sockets or clocks, never sees a session, and has no say in safety:
// where a request may run comes with the request.
//
// Events go in, and none of them acts:
//
//   - of a request: Enqueue, Cancel, and Learn at its end;
//   - of a backend: Add, Enter (Idle is how it comes free), Hold, NoteFreed, Keep and Discard;
//   - of the servers: NewEpoch, Expect, Resume, Reached, RoundTrip, Measured, Displace and Rest.
//
// Once in each turn the caller gives the facts to [Scheduler.Begin], and carries out what [Scheduler.Next]
// decides until that is nil. [Scheduler.Behind] fills a place behind a request that has been sent. The relay's
// side is in its pool.go. The relay itself closes a backend that is unfit (tainted, private, of a paused or
// deserted database, or of a node that has left), and ends a wait that passes the queue's timeout.
//
// # Who is served
//
// Each class of sessions has two lines: one for the primary, and one from which
// every replica takes the reads that it has caught up with (line.go, grant.go).
//
//  1. Order. Replays go first, and then whoever has waited longest. While an outage's
//     backlog lasts, a client that comes straight back keeps most of its place.
//  2. Hoarding. The last idle backend is kept from a shape that has an eighth of the
//     share, and from a table that has half of the line (table.go). Slow shapes get three quarters of the share while
//     there is other work. Others pass a request that waits for those reasons, unless its shape or table keeps moving.
//  3. Refusal. A queue that moves, and still takes half of the timeout, is cut to what it
//     serves in a quarter. A read that no backend can serve is sent back, for the primary.
//  4. Choice. A request gets the idle backend that it rates best, and of equals the one
//     used last, so that few stay warm.
//  5. Stacks. Quick requests that are waiting anyway share a backend, first those whose
//     statement it has. On a replica they pass those that cannot. Single writes that do not wait for the standbys get a window of
//     backends, which narrows while the primary is swamped (window.go).
//
// # How many backends
//
// A warm backend is an asset, and a queue is no reason to close one (size.go, close.go).
//
//  6. Targets. A line's target is half as much again as its average load. If the targets do
//     not fit in the share, classes get equal parts, as do a class's two lines. During a backlog
//     the averages stand still, and the primary's line starts from its target.
//  7. Opening. A line opens backends for those who wait, in room that no other line's target
//     claims. It has a few logins under way, and more only while they return quickly, or if the primary is far away (distance.go).
//  8. Moving. When the share is used up, a backend is closed for a line that has none or stands
//     still, or that is a whole backend below its target while another is one above.
//     One that has been forgotten for seconds goes to any queue. Replicas that are being
//     read keep a sixteenth of the share, and up to half while the primary is swamped.
//     A line that has just been given one yields none to a brief standstill.
//  9. Reserve. The successor, which will most likely be the next primary, gets the backends that the primary's
//     work could use with a backlog (reserve.go). They come slowly from unclaimed room and from the other replicas, which keep
//     half of their line's load. They serve reads, but more than an even part only while no other is idle.
//  10. Replacing. A picky request waits apart, for the first backend that suits it. A class may have 20 a second
//     opened for those or closed as unfit, and a proxy 40 (replace.go). Beyond that only the requests that cause it wait.
//     Up to a quarter of a line is kept from requests that would spoil it for them, and only that quarter turns over.
//     Up to a quarter of the share is kept likewise if most requests cannot use it (apart.go).
//  11. Zones. A read takes a backend in the proxy's zone, and one is opened there for it (zone.go). It goes to another
//     zone if no replica there has caught up with it, or once it has queued for half of ReplicaWait.
//  12. Limits. A class keeps no more backends at work on a node than its cores can use, and opens none beyond that (limit.go).
//  13. Quotas. An operator may keep a part of the share for some classes, hold them to one, or weigh them (quota.go).
//
// # Those who wait for locks
//
//  14. Displacing. When a queue stands still or the share is overdrawn, the youngest waiters that can start over go back to the queue,
//     from which they try again one at a time while locks are waited for (displace.go).
//  15. The spare. A request that may end a wait, and gets no other, has one backend beyond the share (spare.go).
package pool
