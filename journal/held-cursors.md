# Held cursors as values

**Decision.** The proxy reads a small cursor `WITH HOLD` before the commit of its `DECLARE`, closes it, and answers for it from then on.

## The problem

Django opens such a cursor to draw a select box. That pinned 5% of its sessions, ended 9 in 33 crashes, and failed seven read-only pages in five planned switchovers.

## Options

| Option | Result |
|---|---|
| Declare it again on the new primary | Only argued. Its snapshot is gone, so the rows may differ |
| Leave it on the backend, and keep a copy for a failover | Only argued. It still pins. Django's is `NO SCROLL`, so reading a copy uses it up |
| Make it `SCROLL`, to count its rows and go back | Only argued. That changes the plan, and a large cursor would be stored twice |
| Read its first rows, and splice them onto the backend's rest if there are more | Only argued. A large cursor would no longer be exact for binary fetches or functions |
| **Read it before the commit, and declare it again if it is too large** | A large one's query starts twice, once for each shape and proxy. A small one needs no marker, and so no wait for the standbys |

Rows are kept as text. For a binary `FETCH`, or one under other settings, any backend is given those rows as typed parameters and writes them out again.
So the proxy has no code for any type. A cursor whose text cannot be read back stays on its backend.

`TestHoldersAndListenersWithTheDefaults` runs 150 random programs against the proxy and against PostgreSQL. It corrected two guesses:
the tag of an Execute counts the rows of that Execute alone, and a cursor that has had an error must stay failed when it goes back to a backend.

A cursor that is declared within a block still pins after its commit. Its client may have fetched from it by then, and its query cannot start over.
