# Keyed commands that 0.2.0 answered get other bytes after an upgrade

**Found by** a separately run test of the operator's tools. **Still open.**

**How it shows.** After an upgrade from 0.2.0, a copy of a keyed import gets 422 `key_reused`, a sale's answer gains `"edition":0`, and a
`closed` that an old gateway gave gains `received_at`. Nothing is applied twice. After 0.1.0, a sale's answer gains the edition too, and a keyed import is run afresh.

**Cause.** An import's digest covers what the gateway builds from the file, which changed in 0.3.0. Stored answers are rendered by
the present gateway.

**What was tried.** Rendering only stored members cannot work for these two: 0.2.0 and 0.3.0 gave different bytes for one stored record,
so no later release can match both. Accepting the old digest would mean keeping 0.2.0's reader of files. Neither was built.

From 0.3.0 on, no command's answer has gained a member, and new fields stay out of the digest. Sixteen kinds of keyed command that 0.3.0
answered gave the same bytes after a rolling upgrade to `5a85057`.

**Test.** `SaleJsonTest` is expected to fail, for the edition. A script showed the import's, and was deleted with 0.7.0, as it needed a build of 0.2.0. The `closed` needed a gateway of 0.2.0 in front of a later ledger, which 0.5.0 refuses.
