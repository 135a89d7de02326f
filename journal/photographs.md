# Photographs

**Problem.** Pages showed only `https://` addresses, so a house needed an image server, and one address served both a card and the zoom. The target was 1,000 photographs of 12 megapixels in 3 minutes and 1 GB on four cores, away from the cores that serve a storm.

## Who resizes

| Option | For | Against |
|---|---|---|
| A gateway's workers | One request a file | Hundreds of core-milliseconds and 36 MB of pixels each, beside the lanes. A decoder would read uploads in the process that holds the secrets |
| A server of its own | Isolated | One more role to deploy, and 4 GB to send from the saleroom |
| **The sender** | No server decodes or resizes, and only the copies are sent | Two resizers: TwelveMonkeys with Thumbnailator in the command, and the browser's canvas on the page |

Only the last was built, so the others have no measurements. The gateway names the sizes, matches the names, and checks each copy by its JPEG markers. It drops every segment that the picture does not need, so a careless program cannot publish a location either.

## No new command

A photograph is an entry in the lot's `images`. The gateway reads the entry and saves it with `based_on`, so the guards on goods, the feed and a later import all apply unchanged.
The address keeps the file's name. Without that, sending `27_3.jpg` later could only replace the whole list or go last. It also keeps whether the catalogue named the file, or else a renumbered lot would attract its old number's files.

The store's key is a hash of the house and the original's hash. So the page and the command agree though their encoders differ, a repeat resizes nothing, and no house can fill another's place.

## Wrong guesses

- That a decoder refuses a JPEG that is cut short. Java's only warns, so the command reads its warnings. The page does not rely on its browser either, and looks for the end marker.
- That a heap of 640 MiB would keep the command within 1 GB. It peaked at 1,015 MiB. It now has 512 MiB, and two arenas for native memory.

## Figures

`ONLY='Catalogue|Photographs' GAVEL_CORES=2 taskset -c 0-3 bench/features 50000` sends 1,000 files of 12 megapixels and 3.9 MB. Each needs turning and has a Display P3 profile, as a phone's does. The command shares its four cores with the whole cluster.
Three rigs ran side by side on an otherwise idle 32-core AMD EPYC, first for one build and then for the other. One of the first three was stopped at 330 s.

| | Colours converted first | Converted after scaling, and encoded directly |
|---|---|---|
| Wall time | 263 s, 267 s, and one unfinished | 211, 214 and 214 s |
| The command's processor time | 856 and 861 core-seconds | 663 to 670 |
| Its peak memory | 907 and 911 MiB | 693 to 708 MiB |
| The same folder again | 3 s | 3 s |

So **the 3 minutes are missed by a sixth,** and the 1 GB is met. The command got only 3.1 of the four cores, and would need 3.7.

On one thread of a busy machine, a file with no profile went from 564 to 463 ms, which is the direct encoding's gain alone. A JPEG with a profile went from 820 to 518, and such a TIFF from 6,656 to 546.
Before that, a file with no profile took 185 ms to decode, 70 to scale, 56 to turn and 105 to encode at its largest. Java's decoder cannot decode at half size, which is the next gain.

S3's speed, and a storm whose pages load photographs, were not measured. [A separately run test](newcomers-check.md) tried odd files.
