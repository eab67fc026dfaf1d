# Every Parse goes to a server

**Decision.** The proxy does not answer a Parse by an earlier description. That was built, and was taken out because its answer was not proved to be PostgreSQL's. It is kept in [experiments/known-parses](../experiments/known-parses).

In that design, a request that only prepared statements, outside a block, got the description that a server had given within the last second for the same text, types, role, settings and catalog. A backend parsed the text in the packet that first ran it.

## The problem

lib/pq prepares each statement with parameters and then runs it, and other drivers do that at each miss of their caches. That was two checkouts and two trips, and for a read two frontiers.
For a point read `test/cost` counted 3 packets, 2 frontiers and 2 rounds. With the shortcut it counted 2, 1 and 1, as for a statement that was prepared once. A write went from 3 packets and 2 rounds to 2 and 1, and was planned each time.
The time was measured only on busy cores, where it was within the noise.

## Options

| Option | Result |
|---|---|
| Answer after a refresh of the catalog that began after the Parse arrived | Only argued. It is exact for definitions, but trades the trip to a backend for one to the agent, which statements must not wait for |
| Answer, and run a shared copy | Only argued. The server checks `USAGE` on a named schema only when it parses, and a copy may be from before a reload |
| **Send it to a server** | Exact. Two trips |
| Answer, and parse at the first run | One trip. A named statement's first run is planned afresh, as it is directly |

## What the shortcut proved, and what it did not

A change of a definition is announced before it commits, through a proxy or by the event trigger. Each announcement, and its end, raises a count that is part of the key.
Nothing is answered while a change to the statement's names is under way, without the trigger or a lease, in a block, or beside a session's own objects. A Parse that gave a notice is not kept.

Nothing announces a reload, a change of role membership, a direct `GRANT` or `REVOKE`, or DDL by a superuser who has turned the trigger off. For up to a second after those the Parse can succeed where PostgreSQL's would fail, or describe the old columns.
The first run then gets the server's error, or 0A000, as if the Parse had come just before the change. No statement runs by a stale description. That bound is a choice, and not a proof of equal replies.

## Why it was taken out

An exact answer needs evidence, from after the Parse arrived, of three things that the proxy does not have:

| | What is missing |
|---|---|
| Rights | `USAGE` on each schema, by any chain of membership. Roles are shared objects, and fire no event trigger |
| The configuration | A reload can change `search_path` or how constants are read, and the proxy hears of one only afterwards |
| Locks | A Parse waits behind `LOCK TABLE`, and can end by `lock_timeout`. Nothing announces a lock |

The cheapest evidence of all three is a backend's own Parse. An exact design was argued and not built: the Parses that are waiting at one moment for the same text, role and settings could share one that is sent after the last of them arrived.
That would help where it matters, when thousands of sessions warm up at once and their Parses are about half of the primary's checkouts. It saves a lone client nothing.

`TestARepeatedParseMeetsChangesOnADirectConnection` wants 42501 at the Parse that follows a `REVOKE`.

## What is done in its place

While others are queued for the primary, a replica answers a request that only prepares plain writes, as it always does for reads. [The figures](own-work.md) are with the other changes of that day.
A lone client still makes two trips, which no exact design can spare it.

## Wrong guesses

- Only the primary's descriptions were kept at first, since a standby may lag. But the Parse of a read goes to a replica, so nothing was saved for reads. A replica's now counts if all of them have the latest change.
- After a change of the catalog the first run went the usual way, and could take a shared copy with no check of its schemas. It now always parses.
- No statement was thought to run by a stale description. A write that returns rows did, and was committed where PostgreSQL gives 0A000, until its first run awaited its columns.

## Not done

A Parse inside a block takes locks and perhaps the snapshot, so it goes to the block's backend. A Parse with a string constant that does reach a backend still replaces the shared copy.
