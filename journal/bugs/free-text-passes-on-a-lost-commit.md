# Free text passed on a commit that a failover lost

Status: partly fixed
Cases: `free_text_passes_on_a_lost_commit`

**Found by** reading, and then staged. One `DO` block turned `synchronous_commit` off by a text from a table, and a function exported its row by another.

**Cause.** Such statements [take turns](../sending-and-skipping.md), but two that could not be read were exempt, so that batch jobs could run together.

**Fix.** The exemption no longer holds for free text in a database that has the means to send.

**Wrong guess.** That free text could be told from unknown code by its effects. A text that is wholly computed has them all.

**Cost.** There, two procedures that commit and use free text wait for each other, and one gets 57P03 after 9.5 s.

**Left.** See that file. Turns across databases, for shared catalogs, would bring back `remote_job_waits_for_its_caller`, in which a job waits for its own caller.
