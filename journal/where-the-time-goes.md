# Where the time goes

## The question

The main job is 40,000 sessions through 12 proxies onto 400 backends of 1+6 servers, at 60,000 transactions a second, through a crash of the primary.
On one machine of 32 cores its clients, proxies and servers take each other's cores, so waits there say little. With a machine for each: which of them are busy, with what, who waits for whom, and who is last after a crash?
The smallest fleet of that size is [the one used before](fleet-at-peak.md).
