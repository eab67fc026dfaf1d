# A partial DateStyle at login took the wrong order of day and month

Status: fixed
Cases: `startup_datestyle`

**Found by** the tester of clients, a model. With JDBC's `DateStyle=ISO`, `'01/02/2020'` was stored as the opposite date.

**Cause.** Only the packet's last value was kept, and it was set on top of the role's default. A server applies each in turn, to its own configuration.

**Fix.** The proxy completes the value in that order, at no cost.

**Test.** The script "partial DateStyle" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
