# A trial became the real cluster when a major upgrade was tried on it

Status: fixed
Cases: `upgraded_trial_takes_the_archive`

Found by a tester, a model.

**How it showed.** The upgraded trial put 108 files in the real archive, under the timelines that the real upgrade took next. A restore then had 1 row of 21.

**Cause.** `pg-upgrade` always left the order to replace.

**Fix.** It leaves the order that the old data directory had, and a trial's list of its source's addresses. The first fix forgot that list, so an upgraded trial could be kept beside its running source; reading found that.

**Test.** The case.
