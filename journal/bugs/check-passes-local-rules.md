# `holdfast check` passed rules that stop the proxy

Status: fixed
Cases: `check_passes_rules_that_stop_the_proxy`

**Found by** a tester (a model), with Debian's `local all all peer` and a Unix socket.

**Cause.** The proxy and the check each read the rules by their own steps.

**Fix.** Both call `proxy.ReadRules`.

**Test.** Those cases, in `test/known/fixed`.
