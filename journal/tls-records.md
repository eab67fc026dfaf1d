# A record layer of our own

**Decision.** `crypto/tls` does a client's handshake, and `internal/tlsrecord` protects every record after it, on the standard library's ciphers.
Connections to servers stay in `crypto/tls`, and so does a client that chooses a CBC suite of TLS 1.2.

## The problem

A new worker must go on with a dead one's clients, and `crypto/tls` cannot give up its state. Most production clients use TLS.

| Option | Why not |
|---|---|
| Drop TLS clients at a crash | The keeper would help few |
| A front process that holds the TLS | A prototype took 120 µs of CPU for a lone client's request, against 58. Its own death drops everyone |
| The kernel's TLS | It needs the same secrets, the test kernel lacks it, and a KeyUpdate needs Linux 6.14 |
| Read the library's private fields | It breaks silently with a new Go |

[The I/O design](io-design.md#the-memory-of-an-idle-tls-connection) had refused a record layer twice, for fear of repeating a nonce.
The keeper's rule answers that: a record is sealed once, stored with the next number, and only then sent. A successor sends stored ciphertext again, and never seals old text.
A record that was sealed and not stored has never left the dead process, so its number is free.

## Traps

- **Read-ahead.** `crypto/tls` keeps whatever comes behind the client's Finished, and libpq's startup packet often does. It is fed one record at a time.
- **Tickets** use up the server's first numbers, and nothing reports how many. They were off already, as in PostgreSQL. `Accept` turns them off itself.
- **The switch comes right after the handshake**, and not after the login. Both numbers are then known: 0 in TLS 1.3, and 1 in TLS 1.2. No record is counted.
- **A KeyUpdate may come in pieces.** Its bytes are fixed but for the last, so one counter is all the state.

The server changes its own key after 2^24 records, and when asked, ahead of its next data. It never asks the client to: PostgreSQL does not, so no driver is tested against that.
TLS 1.2 has no way to change keys short of a renegotiation, which `crypto/tls` refuses too.

## Checks

OpenSSL 3.0, Java 17 and Go each talk to a server that rebuilds its layer from the stored state before every reply, with key updates in both directions and with padding.
`FuzzRecords` plays a peer that has the keys. Every single changed bit of a record is refused, under each of the nine suites.

## Cost

| Heap of an idle connection, `BenchmarkIdleConnection` | After small messages | After a full record |
|---|---|---|
| `crypto/tls` | 6.8 KB | 29 KB |
| The record layer | 2.1 KB | 2.1 KB |

Most of what is left is the two AES-GCM states. A record allocates nothing.

CPU and resident memory of a whole proxy have not been measured against commit 72a1acf, where an idle TLS session took 8.7 KiB. `bench -before BINARY -only 'tls/reads|idle/tls'` does that.
