# Fuzzing: "never crashes" is too weak

**Problem.** Commands, requests, stream messages, spreadsheets and log frames had been tried with random damage.
Backups, webhooks, exported bookings, tokens and the secrets file had not.

**Method.** Seeded mutation of one good input, in the ordinary test run. A coverage-guided fuzzer was not tried. Random
bytes rarely get past a checksum, a signature or JSON's syntax, so each format is also damaged inside its envelope: the
content is changed and then zipped or signed again, and most changes swap a whole value for an awkward one.

The more useful choice was the property. The older spreadsheet test asks only that a damaged file is read or refused.
The new ones ask that it is refused **or means the same**, and that whatever one part accepts, the next can read.

| Input | Found within 1,500 rounds | Fix |
|---|---|---|
| xlsx | A damaged file was imported with "Vase 118785" changed to "Vase 113785". Neither the workbook library nor the zip library under it checks an entry's CRC, and a price could change the same way | The pass that already bounds the unpacked size checks each CRC |
| Webhook | The receiver booked a signed body whose `at` was no time. Rows are never changed, so every later restore from those books would have failed | The receiver and the restore share one parser, which ends by converting the body as a restore does |
| Backup, damaged | A stack trace. Gzip's checksum comes last, so damaged parts reach the loader first | Any fault in digesting the file is reported as damage, and a fault of the disk is kept apart from it |
| Backup, damaged and packed again | A stack trace from a ledger's invariant ("time went back") | The same |
| Bookings, secrets | A byte that is not UTF-8 gave only "Input length = 1" | The message names the file, and for bookings the line |
| Tokens | Nothing | |

A longer run, of 20,000 rounds, found one more: a zip entry whose method of compression had become Zstandard made the
zip library throw `NoClassDefFoundError`, which nothing catches. Only stored and deflated entries are now opened.

Two more were seen while fixing those: a file of bookings was not checked to add up, as a webhook is, and `cluster=,x`
gave an empty first secret.

**Not covered.** A backup that was altered and packed again may restore with the altered values: its checksum guards
against accidents, not editing. Messages between nodes are fuzzed only as far as the greeting, and as commands.
