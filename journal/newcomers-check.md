# A newcomer's way to a lot, checked

**Problem.** Sign-up, conditions, notices, photographs and the catalogue had been tested apart, and only in Chromium. A separately run test took them in one piece, and tried to break the last two.

## The whole way

`clients/web/e2e/first-sale.test.js` makes a sale, imports it and adds photographs, by the staff pages. A stranger with a phone then signs in by mail, accepts the conditions, bids, follows the outbid letter, and wins. The bidder uses only the keyboard, and axe checks three of their screens.
It passes in Firefox ESR 153. An earlier draft reached the win in Chromium. The whole took 61 s on four shared cores, with the cluster's start, the staff's part and axe. The way from the link to a first bid was not timed by itself, nor with a person.

The steps of `sign-up.test.js`, with OpenID Connect, also ran to their end in Firefox. That file still fails there, since Firefox reports its provider's cookies and its aborted requests as errors.

| In Firefox | Answer |
|---|---|
| Playwright 1.65.2 and 1.66.1 send a BiDi command that it lacks | 1.64.1 is installed beside them, for this test alone |
| Enter sometimes pressed no button, which looked like a lost bid | It has not recurred since the test brings the window to the front |

## Mended

| Found | Cause |
|---|---|
| **A lot's public bids showed when the leader raised** | A raise was known by its version, which also moves when a lot opens or pauses. It is now known by its price. The simulator found this within 14 seeds of first reading the list |
| A PNG in Adobe RGB or ProPhoto came out dull | Java's decoder ignores its profile |
| Grey with transparency went from 128 to 188 | Java takes it for linear light |
| A cut file was "damaged (null)" | An end of file has no message |
| On a phone, a live lot gave no date, and the box for an email no reason | The date was only above the list of lots |
| A browser test of tax codes failed on starved cores | By reading: it could fill the new sale's form, which stays until the next view is read |

## Held

- All eight turns, CMYK with a profile, 16-bit grey, 108 megapixels, broken EXIF and profiles, and fourteen odd names.
- A gateway killed in an upload: the command gave up after 20 s and said to run it again, which sent the other 279.
- 100 notices among 100 bids, all saved. Of two edits at once, one gets `edited_meanwhile`.
- Filters with markup, colons, emoji and bad cursors. Sealed books, drafts and metadata showed nothing.
- Uploads to SeaweedFS through a new gateway, over ledgers of 0.6.0 and after their upgrade.

## Left

- Over ledgers of 0.6.0, `attributes` and `public-bids` get 400 "the kind of query is unknown", and not 503 `upgrading`.
- CMYK with no profile is converted naively. A progressive JPEG of 108 megapixels is the likely cause of a peak of 1.3 GB, outside the heap.
- A cut BMP that is wide enough to be subsampled is not refused, and a lossless WebP of flat colours is refused as damaged.
- A composed and a decomposed "Dürer" are two values of a filter.
- Retired sales were not tried.

## Workloads

The simulator had conditions and profiles, and the outside checker only conditions. Both now amend a lot's notice and images, filter by what changed, and check an online paddle. The checker also saves profiles, and the simulator reads public bids.
Neither sends a photograph's bytes, signs in or runs the notifier, since those add no command to the log.
