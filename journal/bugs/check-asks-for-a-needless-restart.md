# `holdfast check` says for ever that `max_replication_slots` waits for a restart

Status: fixed
Cases: `check_asks_for_a_needless_restart`

**Found by** the tester of the operator's tools, a model.

**How it showed.** With that setting in `agent.settings`, each node had the warning from its start, and after every restart.

**Cause.** `makeRoomForSlots` gives the server a larger value on its command line. A reload compares the file's value with that and sets `pending_restart`, which the audit reports.

**Fix.** For that setting the agent passes over the server's word. It works out what a start would give, as a start does, and compares that with the running value.
