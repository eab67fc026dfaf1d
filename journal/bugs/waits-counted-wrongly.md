# Some waits are not counted, and others twice

Status: open
Cases: `census_passes_the_limit`, `time_between_outages_is_not_counted`, `block_statement_refused_early`, `proxy_stalls_add_up_to_08007`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** A request has no one deadline. Each kind of wait has a timer of its own, and outages are estimated afterwards.

**Fix.** None has been tried. One deadline from the request's arrival would replace the estimates.

**Test.** Those cases, in `test/known/cases`, are expected to fail.
