# A withdrawn key and a missing scope still logged in

Status: fixed
Cases: `withdrawn_key_still_logs_in`, `token_without_its_scope_logs_in`, `access_token_of_another_algorithm_is_refused`, `issuers_outage_is_a_wrong_token`

**Found by** testers (models). Tokens of a withdrawn key, and tokens without the rule's scope, were admitted. Good tokens were refused if their algorithm was not that of the ID tokens, and got 28000 while the issuer's keys could not be read.

**Cause.** The library's verifier was kept for good. It reads the keys again only when none fits, takes the ID tokens' algorithms, and gives one kind of error for all. The rule's scope and issuer went only into the hint to clients.

**Fix.** The agent reads the keys itself, at most 30 s before it uses them, and the library checks a token against those. If the issuer does not answer, the last keys serve for an hour. The claim carries the rule's scope and issuer, and the agent enforces both. The issuer was not in any report.

**Test.** Those cases, in `test/known/fixed`. `TestLoginsThatAnAgentVouchesFor` has a rule with another issuer.
