# Removing a member could crash its agent

Status: fixed
Cases: none

**Found by** the tester of disks, a model, once in over 125 removals.

**Cause.** A removed member's etcd stops by itself and closes its files. The agent was reading its state from them, and got a segmentation fault.

**Fix.** The agent reads in a goroutine that etcd waits for, and does not start once it is stopping.

**Test.** `TestAServerThatHasStoppedIsNotRead` in `internal/agent/store`.
