# Saving hung webhooks used up every ledger's files

**Found by** a separately run test of the cluster under strain.

**How it showed.** An admin saved 16 webhooks with a new secret about 50 times a second, while their receiver hung. Within 40 s the ledgers had 20,000 files open, and stopped.

**Cause.** The limit of 256 connections was for one poster, and each new secret or URL makes a new one. Nothing bounded the sum, for a house or for a node.

**Fix.** `ConnectionRoom` shares a thread's connections among houses, by the rule that reads use: a house may hold only as many as it leaves free.
Posters that wait take turns, and a busy one gives up a connection to one of its house that has fewer. Calls that get none for a whole timeout fail, so those of replaced posters do not pile up.

**Not taken.** Cancelling a replaced poster's calls. A change reaches a node's shards at different times, so two posters of one webhook are rightly in use together. Nor would it bound many houses.

**Cost.** A house's hung webhooks can delay its other ones by about a timeout.

**Tests.** `ConnectionRoomTest`.
