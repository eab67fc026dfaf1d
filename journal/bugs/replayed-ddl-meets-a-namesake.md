# Replayed DDL can hit an object that has taken its target's name

Status: open
Cases: none

**Found by** the developers, by reading [the fix for grants and renames](replay-follows-a-new-grant.md). It was not staged.

**Cause.** The proxy's copy of the catalog has no indexes, foreign servers, publications or operator classes. So DDL that names one is replayed although another has taken that name since.
A direct change on the new primary while a replay runs is found only by the next poll.

**Not tried.** Their names could join the unit that has those of roles and schemas.

**Test.** None.
