# Tokens verify on the lane, and never wait

**Problem.** A gateway's lane serves thousands of sockets, so checking a token must not wait for anything. A house's
identity provider publishes its keys over HTTPS, rotates them, and is sometimes down.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Nimbus's remote key source | It fetches on the calling thread when it meets an unknown key, and anyone can send one |
| Asynchronous verification | A stream's `auth` and the bids behind it would have to be queued in order, for a case that comes once a rotation |
| Exchanging the provider's token for one of ours | One more step for every outside client, and our token would outlive the provider's |
| **Answer from the keys in hand, and fetch in the background** | The first token under a new key gets a 503, which HTTP clients already retry |

Fetches are at least 10 s apart, so unknown keys cannot make a gateway flood the provider. A failed fetch keeps the
old keys. There is no timer: a token that finds the keys five minutes old starts the fetch, and is itself judged by
the old ones. With the five minutes for which a verified token is remembered, a withdrawn key works for about ten
minutes on a busy gateway, and on an idle one for five minutes from its next use.

**The house comes from configuration**, never from a provider's claims, and the role from `gavel_role`. Providers
often put `"role": "admin"` in tokens for their own purposes.

**Staff roles need `staff=yes`.** Any provider could once make an admin through `gavel_role`: one that was added only for bidders, or
any of its users who could edit that claim. The manual merely warned. Such a token now gets 401, which names the setting. Treating it as
a bidder's would have let a clerk bid by mistake, and hidden the cause. A session, and each staff token issued with it, names the provider in a
`provider` claim, so taking the trust away ends those too. Bidders' tokens do not, or a change of provider would sign out a saleroom.
A session from 0.6.0 has the same claims as a token from `gavel token`. Its date is in whole seconds, but so is one in a thousand of the
others, so we did not guess. It ends within 12 hours or with the provider's token, or at a revocation.

**A subject is unique only within its issuer.** With two providers for a house, both users `1001` were one bidder, and
each could read the other's maximum. Putting the issuer into every id is the clean cure, but ids are in every stored bid,
key and invoice, and in the houses' own lists. Refusing to start without a prefix for each provider is safe, but turns
an upgrade into an outage. So the house's first issuer keeps plain ids, which covers every house with one provider and
any that adds a second, and later ones get `ISSUER|`. The first could still mint `ISSUER|1001` where users choose their
own names, so an id belongs to the provider with the longest matching prefix. The weakness is that order matters:
removing the first provider promotes the second. `ids=` pins a prefix for that case.

**The demo's sign-in** picks the guest's name itself and limits the token to one demo sale. Letting the visitor type
a name would let anyone bid as anyone. It makes no clerks, because any web page can call a gateway on loopback.

**What went wrong.**
- A token whose header is the JSON `null` makes Nimbus 10.10 throw `NullPointerException`, not `ParseException`. A
  test of malformed tokens found it, and it is now a 401.
- Import bodies of up to 32 MiB were first read whole and only then checked for a token, so a stranger could use up
  the gateway's room for bodies. A body over 256 KiB now has its token and role checked before more is read.
- An unknown key was a 401 unless a fetch was under way. So a bidder whose provider changed its key within ten seconds
  of the last fetch, or while it could not be reached, was told that a good token was bad, and the page asks for a new
  sign-in on a 401. The unit test had this as its expected answer; it showed as wrong only when written as a bidder's
  story, against a mock provider (`ExposedNodesIT`). Now only keys fetched after the token's `iat` (plus 5 s for skew)
  can refuse it.
- That still gave a new key 401 in four cases out of five tried: a token with no `iat`, one with a backdated `iat`, a
  key with no `kid`, and one that reuses the old `kid`. The unit test again had the first as its expected answer. The
  gateway now remembers when it first met a signature that nothing fitted, and only a fetch begun after that can refuse
  it. The price is that a forgery of a provider's token gets 503 for up to 10 s before its 401. A key that the provider
  has withdrawn needs no such wait. A provider that signs with a key well before publishing it still gets 401.
- On a stream, the 503 signed the client out, so a bid just behind the `auth` got 401 after all, and the stream forgot
  which lots it led. Bids now get the same 503, and the standing is kept.
- An expired token stopped a stream's notices without a word, and the gateway forgot the lead at the first one that it
  withheld, so even a prompt renewal never heard `outbid`. It now says `token_expired` once and keeps the lead. A timer
  for each stream would say so sooner, but a lane's timers cannot be cancelled, and each would hold a closed stream in
  memory for a day. It is said at the next ping or withheld notice, which is when it first matters.
- "Which HTTP clients already retry", above, overlooked the stream. Neither stream client sent `auth` again after the
  503, so the first bidder after a rotation watched with no outbid notices until their next reconnect. Both now do.

**Left out at first.** A token could not be revoked, since that seemed to need shared state on the path of every bid.
[It does not](revoking-tokens.md).
