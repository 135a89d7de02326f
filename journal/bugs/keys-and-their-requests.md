# A copy was taken for another request, and another request for a copy

**Found by** a separately run test of the clients.

**How it showed.** An exact copy of a `PUT` with a local time got `key_reused` once the sale's zone had changed. A pause with another
reason, under a used key, got the first answer while the sale ran on.

**Cause.** A key's digest is of the command after the gateway has read its times, and leaves out the sender, with whom the reason travels.

**Fix.** In format 3 the key also keeps the reason, and a digest of the request as it was sent. The first digest is unchanged, so that keys
from 0.3.0 still match.

**Cost.** A gateway hashes each such body once more. A key keeps up to 34 more bytes, and its reason.

**Tests.** Two in `CrossingEditsApiTest`.

A copy of `POST S/links` [was mended later](keyed-link-made-twice.md).
