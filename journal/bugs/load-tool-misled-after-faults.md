# The load tool misled after faults

**Found by** separately run tests at full size, and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `receipt_p99_ms` was null with no bid unanswered | Bids that the tool abandons on purpose counted as endless waits | They are left out, and still counted as `abandoned` | `MachineTablesTest` |
| Bidders' workers sat out their whole patience | A copy on a faltering stream was itself copied, and counted as a request that had ended | Only a bid's own attempt is copied | `BrowserLineTest` |
| Returning pages waited 12 s more, and dialled again | The tool did not take `clocks` as a join's answer for a quiet lot, as the real page does | It does | `PageTest` |
| False violations after a scout had moved a page | A `clocks` message moved a state that only the scout had seen | It is ignored until the join's pong | `PageTest` |
| Workers stalled for 5.7 s, in spite of `--redials` | Its keys were made for the gateways' names, so no page at a broadcaster on another machine used them | Each page makes keys for its own server and the next | `HandshakesTest` |
| No stream resumed its TLS session | The cache was off, since pages shared it | Each page has its own sessions with each server | `HandshakesTest` |
| Bids timed out at a gateway's door while their page had an idle connection | Each bid and copy waited for a connection of its own | They share a page's, and take whichever is ready first | `BrowserLineTest` |

**Cost.** Figures after faults are not comparable with older ones. The tool's bids still send no preflight, which a browser's would to another gateway.
