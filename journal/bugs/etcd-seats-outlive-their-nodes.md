# etcd counted nodes that no longer ran it, and `holdfast check` said ok

Status: fixed
Cases: `etcd_seats_follow_the_members`

**Found by** a tester, a model. Two of five nodes lost their etcd addresses, as the manual advises for nodes that do not vote. With the primary's host lost, no primary was ever elected.
After `holdfast member remove`, likewise, nothing said that only two members were left.

**Cause.** Only a removal took a seat away, and the check counted the addresses in its file.

**Fix.** `store/seats.go`.

| | |
|---|---|
| An agent starts with no etcd addresses | It marks its etcd data as lost, and removes the member of its name |
| The others have no majority without it | It tells them that it embeds none, so it counts as a member that has lost its data. etcd is founded again from the agents' copies of the record, as after lost disks |
| `holdfast check` | Asks the agents for etcd's voting members, and warns of too few, of one that does not answer, and of too many in a zone |

**Argued and dropped.** The leader could drop each seat that its file lacks. But files are edited one at a time, and an old one would expel a newcomer. It could ask every agent each second, which costs an idle cluster something for nothing.
To refuse the new file at SIGUSR2 would not cover a stop and a start.

**Cost.** One list of the members at the start of an agent that embeds no etcd.

**One run in 20** of the case first failed on busy cores, for want of the agent's message that it had left. By reading, a slow removal outlasted the one attempt that also listed the members, and the next found nothing to report.
The list and the removal are now separate, and the unchanged case passed 30 runs of 30.
