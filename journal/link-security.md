# Encrypted links with nothing to configure

**Problem.** A node that listens beyond loopback must be protected without further options, and an
operator has one thing to hand out: the cluster's secret.

| Option | Why, or why not |
|---|---|
| A certificate authority for each cluster | Files to issue, copy and renew, and an expiry date that stops a sale |
| Derive one key pair from the secret | Rotating the secret means choosing among certificates in mid-handshake |
| TLS with a pre-shared key | The natural fit, but Netty's TLS builder has no setting for one |
| Our own encryption after an HMAC handshake | A new record protocol, to save a dependency that gateways need anyway |
| **A throwaway key, tied to the secret afterwards** | Chosen; the others were rejected on paper |

A listener makes a P-256 key when it starts, and a dialer accepts any certificate. Inside TLS 1.3 each
end sends a greeting (wire version, name, role, address, 32 random bytes) and then an HMAC, under the
secret, of both greetings, which end it is, and the listener's certificate as it saw it. Something in
the middle has to show the dialer a certificate of its own, and then the proofs do not match. Loopback
runs the same handshake with no TLS. Each end proves with its first secret and accepts any, so a
rotation is three rolling restarts: add the new secret last, move it first, drop the old one.

What it does not give:

- Every holder of the secret is trusted to state its own name and role.
- A stranger who connects is sent a greeting and one proof, and could guess at the secret offline.
  Generated secrets are too long for that, and [short ones are refused](bugs/guessable-cluster-secret.md).
- Each end decides on TLS by whether the listener's address is loopback, so a port forwarded from
  loopback to another interface fails the handshake.

## Start-up

The first version built the certificate with Bouncy Castle. These are cold starts, three of each, on a
shared machine with a load average over 40:

| Step | With Bouncy Castle | With 40 lines of DER |
|---|---|---|
| Load BoringSSL | 345-391 ms | 375-423 ms |
| Certificate and TLS context | 660-810 ms | 427-518 ms |

The guess was that the library accounted for nearly all of the second row. It was about 0.3 s; the rest
goes on building the context. That is still a seventh of the goal for a restart, so the library went.
Loopback links load none of this, and a dialer loads it off the event loop.

## Dead links

TCP is slow to notice a cut, and slower to notice that it has healed: retransmissions double, so a link
that was cut for ten seconds may stay silent for nearly as long again. A link therefore sends an empty
frame when it has been idle for half a second, and closes after 2 to 2.5 s of silence; a dial gives up
after one second and is repeated. Silence is counted in ticks of the link's own loop and not in time,
so a process that wakes from a pause reads its input before it judges anyone.

One mistake: the backlog's ceiling was first read from Netty's `bytesBeforeWritable()`, which is
`Long.MAX_VALUE` on a closed channel, so ordinary hang-ups were logged as peers that would not read.
