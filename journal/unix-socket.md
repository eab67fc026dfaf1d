# The Unix socket

## The problem

A session outlives its worker because `TCP_INFO` says how many bytes the dead one had read and written. A Unix socket has no such counts.

## The first design

The keeper relayed the socket to the proxy's own TCP port, from the address 127.104.102.4, so that workers saw only TCP. We thought that this equalled PostgreSQL's default permissions.
Testers found [four bugs](bugs/unix-socket-was-a-relay.md) in it, all from that one hop.

## The options

| Option | |
|---|---|
| Keep the relay, and have it send a secret | Ends the posing, but not the lost drain or the ports in `TIME_WAIT`. More code |
| The worker accepts, and those sessions end with it | A closed connection under a write, which a driver may send again: worse than the bugs |
| Read with `MSG_PEEK`, and ask for `SO_PEEK_OFF` | Counts input, with two more calls a read. There is nothing like it for output |
| The worker accepts, and uses `recvmmsg` and `sendmmsg` | Chosen |

Only the last was built. Those two calls store their result in the caller's `struct mmsghdr` before they return, and a signal acts only on the return. With the struct in shared memory, the kernel itself makes the note that a dying worker cannot.
The sum of the earlier results lives in the struct's padding, beside `msg_len`, so that one store moves a result into the sum. Thirty-two bits are enough, since a successor needs only the difference from the last checkpoint.

`recvmmsg` reports a pending `ECONNRESET` ahead of the input that is left, where `recv` reports it afterwards. So the loop asks once more.

## Sharing the path

A proxy makes its socket and opens its lock file at its start, and they go from worker to worker like the TCP listener. It binds only once it has the lock. All of its processes share both open files, so no keeper or successor has to be told.

## Cost

A session on the socket takes 256 bytes more of shared memory, and its sends stay on the loop's thread. It saves two copies, two descriptors and a port. Neither design's speed has been measured.
The kernel does not date a Unix socket's input, so a cancel from another proxy is judged by when the request was read.
A keeper of commit 18bf6ada goes on relaying after SIGUSR2. We first only asked for a restart in the changelog, and a tester showed that `host` rules then let in a role that `local` ones reject. So the new worker takes the path from it.
