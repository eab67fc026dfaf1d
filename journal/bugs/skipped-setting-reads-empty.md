# A setting that code had skipped read as empty, and not as NULL

Status: open
Cases: `skipped_set_reads_empty` (passes), `skipped_set_after_a_write`

**Found by** the developers' reading. A function set `app.tenant` only if asked to. A session that had not asked then read `''`.

**Cause.** On a backend that knew the name, a skipped call leaves what a call with `''` does. The proxy guessed that the name had been made.

**Fixed in part.** The first time that a session's code may make a name which its backend knows, the value is read before the next statement or the commit. If it is empty, the transaction starts over on a backend that has never had the name.

**Cost.** One round trip for each session and name. If the value is empty, the statement also runs twice, which can skip a sequence's value, and may cost a login.

**Left.** The guess stands in a pinned session, for local or computed names, and in a block that has written or read the time once its client has had a reply. To start that block over would fail ordinary work, such as an insert that returns its id and whose trigger sets a flag and clears it. The guess gives `''`, on which a policy shows less than on NULL.

**Test.** The script "skipped setting" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
