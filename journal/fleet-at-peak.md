# The fleet at peak, on separate machines

## The questions

On one machine a round trip is free, a dying server shares its kernel with the standbys, and 32 cores cannot hold seven busy servers, twelve proxies and 40,000 clients.
There, at 70% of capacity as 1+2, commit 9538a46 waits 0.8 to 2.4 s after a crash. Only separate machines can show:

1. Which steps of a failover grow with real round trips, twelve proxies and six standbys.
2. Whether a pool that is sized by feedback, and a `failure_timeout` of 300 ms, hold over such a network.
3. What binds at 60,000 a second.

The smallest fleet that has the main job's size is seven servers of 8 cores, twelve proxies of 2, and six load generators of 4. [`experiments/fleet`](../experiments/fleet) runs it.
