# Without the gate, an `ALTER SYSTEM` that is executed late is refused

Status: fixed
Cases: `alter_system_outwaits_its_permit`

**Found by** the tester of the fixes to the agent, a model. A proxy's client bound the statement, executed it 7 s later, and got 42501. Nothing had changed.

**Cause.** [The bar on direct statements](ungated-alter-system-lost.md). The proxy had it lifted at Bind, and the agent puts it back after 5 s.

**Fix.** The proxy asks at Execute, and again for a later statement of the same pipeline if the permit is 2 s old.

**Cost.** None. The call has only moved.

**Test.** The case.
