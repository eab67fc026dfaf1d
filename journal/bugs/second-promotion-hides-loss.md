# Under Patroni, a second promotion hid the loss of a forced failover

Status: fixed

**Found by** a reader of the code, a model, and shown only in a unit test. A standby that is not synchronous is promoted, and lacks only commits of the last tenth of a second. The agents refuse it.
The others are rewound to follow it, and one of them is promoted. That one was served with no `holdfast accept-loss`.

**Cause.** `lossOn` tested the name only of a direct successor, and trusted any later one.

**Fix.** A history does not say who was promoted in between, and the last one's name proves nothing after a rewind. So two promotions with no epoch between them are refused.

**Cost.** Two sound promotions need `holdfast accept-loss` too, if the first server's agent was down or had not yet opened its epoch.

**Test.** `TestWhichSuccessorsMeetAWatermark` in `internal/observe`. Its row "the successor's successor" had expected the fault.
