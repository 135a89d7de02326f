# Reading one house's bars stopped another house's bids

**Found by** a separately run test of the cluster under strain.

**How it showed.** A viewer read 1,000 bars with long reasons on 1,000 connections, well within the rate limit. A quarter or more of another house's bids failed. A page had 1.1 MB, and a page of sales up to 21 MB.

**Cause.** The directory's lists were bounded only by count, and its owner answered all that waited in one task, on the thread that orders bids. Shards' reads had long had turns and room.

**Fix.** These pages end at 512 KiB. `ListTurns` answers them by house in turn, and rests so that they take at most a quarter of the thread and 16 MB a second.
A list that finds no place, or waits 375 ms in a crowd of its house, gets `overloaded`. That travels as a refusal with a flag, because nodes and gateways retry "unavailable", which would add to the crowd.

**Failed attempt.** Lists first waited 1 s, as shards' reads do. Bids held, but only 13 reads in 20 s were answered: the node that relays a request gives up after 500 ms, so nearly every page was made for nobody. With the shorter wait 533 were.

**What is left.** The list of revocations takes no turns. Gateways follow revocations by the same request, which names no house, and must not wait behind staff.

**Tests.** `HouseListsTest`, and `SaleListApiTest.aPageOfLongDescriptionsEndsEarly`.
