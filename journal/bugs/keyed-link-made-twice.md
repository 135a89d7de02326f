# A copy of a keyed request made a second sign-in link

**Found by** a separately run test of the clients.

**Cause.** The gateway made a link by itself, with a random id, and never looked at the key.

**Fix.** In format 3 a keyed request commits the unsigned link, and the gateway signs whichever the log answers with. The log never holds a usable link.

**Cost.** One commit for each keyed link. Like staff's other commands, it waits for an import or a recovery. Until an upgrade is complete a copy still makes another.

**Test.** `LinkApiTest`.

**Rejected.** An id derived from the key gives one use without the log, but another expiry, and so other bytes.
