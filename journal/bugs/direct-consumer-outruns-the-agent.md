# Under Patroni, a direct consumer could stream before its slot is judged

Status: partly fixed
Cases: `patroni_direct_consumer_has_gap`, `patroni_unseen_slot_skips_commits` (open)

**Found by** a model, while it fixed [the gap in a permanent slot's stream](patroni-slot-skips-commits.md).

**Cause.** Patroni promotes a server that has a copy of the slot, and the agent learns of that only afterwards. Until it drops the slot, a consumer can resume at a position of the old timeline, and the server passes over the commits below it.
The case freezes the agents to hold that window open, and writes directly, since no proxy serves yet.

**The first attempt.** That fix drops the slot ahead of the first barrier, and cuts off a consumer that was quicker. So the consumer gets an error, but may have passed on rows from beyond the gap by then.
A connection through a proxy has no such window, but nothing makes a consumer use one. The other ways in that entry were only argued.

**Fix.** `observe/plugins.go`. Since 15.19, 16.15, 17.11 and 18.6, a server loads only the output plugins in `output_plugin_libraries`, and advancing a slot loads none.
So a standby's agent empties that list by `ALTER SYSTEM` while Patroni has a permanent logical slot, or the standby a synchronised one. The new primary's agent puts it back after the first barrier. Nothing has to be quick.
A primary that has started again is barred too until a standby follows it, since another node may still take over from its shutdown.

The case took only "does not exist" for a clear error, and now takes this refusal too, if nothing was sent. So does `patroni_slot_skips_commits`, if the slot then goes.

**Cost.** After a switchover or a restart, direct consumers get 42501, and can make no slot, until the agent runs and Patroni has named a standby. Other decoding on such a standby needs the setting on its role. The bar outlasts the agents. Ten small queries a second.

**Left.** Older minor releases have the window as before, and so has a role with a value of its own.

**Also left.** A standby that is promoted before its agent has seen the slot. [Patroni alone does the same](../patroni-alone.md), so it is a limit in the manual.

**Tests.** The case, and `TestNoConsumerBeginsBeforeItsSlotIsJudged` in `test/patroni`.
