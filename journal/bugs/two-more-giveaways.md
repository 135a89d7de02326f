# Two more files that gave their doubts away were taken

**Found by** trying the leads of a separately run test of imports on a real cluster.

| The file | What happened | Cause | Now |
|---|---|---|---|
| Bids with 102 under `# Bidder` or `Bidder (No)`, where one client has that paddle and another that id | The bid went to the id | Only a sign after the word raised the question | It is asked wherever the sign stands, and for any remark but ID, since a list of words missed `(Nr)` |
| An opening of `1` beside `£1,000 - £1,500`, among ordinary openings that are all under 1,000 | The lot opened at 1 | Any 1 was excused, since houses do start lots there | It is excused only if most openings are 1, or one has kept its thousands |

**Cost.** A sound file with one such start must write it as `£1`.

**What remains.** A file whose only lot starts at 1 has the bytes of a sound one, as do the manual's other [limits](../../docs/import.md#limits).

**Tests.** `FilesAndEditsApiTest.aBiddersNumberMayBeAPaddle` and `LostThousandsTest`.
