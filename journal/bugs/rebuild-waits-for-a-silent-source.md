# A rebuild waited for a source that had fallen silent

Status: fixed
Cases: `rewind_waits_for_a_dead_source`

**Found by** a tester (a model). The standby from which a crashed primary was being rewound lost its network, and the two healthy nodes committed nothing, once for 962 s.

**Cause.** No query of a rebuild has a time limit, and only a new epoch ended it.

**Fix.** While a standby is the source, the agent logs in to it once a second. After 5 s without an answer the rebuild starts again, from another. Limits on the queries were the other way, but a checkpoint or a large read can rightly take minutes.

**Test.** That case, in `test/known/fixed`.
