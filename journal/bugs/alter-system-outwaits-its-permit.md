# Without the gate, an `ALTER SYSTEM` that is executed late is refused

Status: open
Cases: `alter_system_outwaits_its_permit`

**Found by** the tester of the fixes to the agent, a model. A proxy's client bound the statement, executed it 7 s later, and got 42501. Nothing had changed.

**Cause.** [The bar on direct statements](ungated-alter-system-lost.md). The proxy has it lifted at Bind, and the agent puts it back after 5 s. That fix stays, since the old bug lost a setting.

**Not tried.** To ask again at Execute, if the permit is old.

**Test.** An expected failure in `test/known`.
