# Links leaked when another node answered at a member's address

**Found by** a separately run test of the core.

**How it showed.** A dead machine was replaced under a new name at the same address. Its peers held up to 2,700 sockets after 40 s.

**Cause.** A link was filed under whoever answered, so the next message for the absent name dialled again.

**Fix.** An address is not dialled while the link that its last dial gave is open. That later proved too strong for
[host names that lead to another node for a while](stale-address-kept.md).

**Cost.** None found.

**Test.** `PeersTest`.

**Wrong turn.** Closing such a link and backing off would also hold back messages for the node that is there, since dials are kept by address.
