# HTTP that is protected with nothing to configure

**Problem.** Links between nodes were encrypted beyond loopback, but a gateway there only warned and served tokens in
the clear, the receiver had no TLS, and anyone could read metrics. The links' trick, a throwaway key tied to the secret
afterwards, needs our code at both ends, and these clients are curl, HAProxy and Prometheus.

| Option | Why, or why not |
|---|---|
| Refuse to start without a certificate | Safe, but it is a further option, and invites turning TLS off |
| A self-signed certificate on each node | Clients would pin each node, and again after each restart, or not check at all |
| An authority's key in the secrets file | Existing clusters would need a new entry before they could start |
| **An authority derived from the cluster secret** | Chosen; the others were rejected on paper |

HKDF turns the secret into a P-256 key, and each node signs itself a certificate at its start. Ed25519 would derive more
simply, but fewer TLS clients take it. The JDK cannot give a private key's public point. Feeding its generator a fake
source of randomness would depend on how each JDK version draws bytes, so the point comes from an ECDH agreement with
the curve's generator, and a test pins the result to what OpenSSL computes.

The receiver now needs the cluster secret for its certificate. Deriving its own from the webhook secret would have
avoided that, but a house's accounts system holds that one, and could then have posed as a gateway to any client that
trusts both.

**Metrics** have a token of their own, derived likewise. A staff token belongs to one house, expires, and cannot be
checked by a ledger that lacks the token secret.

**Renewal.** A gateway had read `--tls-cert` only at its start. It now reads both files each second. Netty builds a
context from a certificate and the wrong key without complaint, and a renewal always passes through that state, so a
new pair must first complete a handshake in memory.

## Seen to work

Two network namespaces joined by a veth pair held three ledgers, three gateways, the receiver and HAProxy, configured
from the manual's own text, and the clients. All of it shared three cores of a busy machine. Every secret was replaced
at once, under `gavel load evening` with its checker:

| Run | Bids | Unanswered | Violations | Attempts cut off and retried |
|---|---|---|---|---|
| A certificate renewed, then round 1 | 6,600 | 0 | 0 | 1 |
| Rounds 1 and 2 | the load tool crashed | | | |
| Round 3 | 5,100 | 0 | 0 | 41 |
| Rounds 1 and 2 again, after the two fixes below | 9,000 | 0 | 0 | 163 |

After round 3 the old staff token, metrics token and authority were all refused. Prometheus itself was not run; curl
stood in for it.

**What went wrong.**

- In the crashed run, HAProxy's one-second checks timed out in the TLS handshake on both of its gateways at once, at
  about the time that the third gateway's clients moved over. It answered 503 in HTML, which the load tool parsed as
  JSON. The tool now takes such a page for a lost connection, and the manual gives checks 3 s. The repeat had no such
  timeout, but that is one run.
- Giving links the authority's kind of certificate, to share code, broke them: its key may sign only certificates.
