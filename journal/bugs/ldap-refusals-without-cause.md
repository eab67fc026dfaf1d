# Right LDAP passwords got 57P03

Status: fixed
Cases: `ldap_burst_is_refused`, `ldap_filter_without_parentheses`

**Found by** testers (models). Of 100 logins through two proxies, over 40 were refused by a directory that kept answering. A filter with no outer parentheses passed `holdfast check`, and failed every login.

**Cause.** A login's 4 s began before it had its turn. OpenLDAP's library adds the parentheses, and Go's does not.

**Fix.** A login waits for as long as the directory gives others verdicts, in the proxy and in the agent, by one type (`login.Turns`). Our first fix only began the 4 s at the turn, and one login of 100 still failed: 32 binds at once share a slow server. The filter gets its parentheses, and is compiled when the configuration is checked.

**Test.** Those cases, in `test/known/fixed`.
