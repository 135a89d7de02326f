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

`ONLY=Photographs PHOTOGRAPHS=600 bench/features 100` sent generated files of 12 megapixels and 3.9 MB that all needed turning. The command shared three cores with the whole cluster, on a machine whose load was 25 to 80.

| | Measured, 600 files | Scaled to 1,000 on four cores |
|---|---|---|
| Wall time, with 2.2 cores to itself | 189 s | 236 s from three cores, which misses |
| Processor time | 422 core-seconds | 176 s, which barely meets it |
| Peak memory | 896 MiB | |
| The same folder again | 2.6 s | |

So **the 3 minutes are not shown,** and need a run on four idle cores. One thread alone took 0.4 s a photograph: 185 ms to decode, 70 to scale, 56 to turn, and 105 to encode the largest copy. That would be 100 s for 1,000.
Files with a colour profile, S3, and a storm whose pages load photographs were not measured.
