# A live majority does not serve

Status: open
Cases: `hung_start_leaves_no_primary`, `late_voter_is_rewound_and_needed`, `rewound_primary_cannot_feed_a_standby`, `takeover_after_growth_is_not_served`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** The election asks who is safe, and never who can follow the winner, or how soon. A rewind moves away a segment that a standby on an older timeline needs. A proxy's rule against a record that lacks a known voter makes no exception for a takeover.

**Fix.** None has been tried.

**Test.** Those cases, in `test/known/cases`, are expected to fail.
