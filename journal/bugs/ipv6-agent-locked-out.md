# An agent could not undo a changed password on a server that listens only on IPv6

Status: fixed
Cases: none

**Found by** the developers: it is what [the login by certificate](dump-changes-agents-password.md) left.

**Cause.** That login came from a spare loopback address, and IPv6 has none.

**Fix.** It comes from `::1` there. The rule is for the agents' role with TLS, which no other login from a loopback address uses. It costs nothing.

**Test.** `TestAStandbyOnIPv6IsPromotedThoughTheAgentsPasswordHasChanged`.
