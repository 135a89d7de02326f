# Installing it as a newcomer would

**Problem.** The tests run as one user, in a built checkout, with no supervisor. So nothing showed that the README and the deployment guide work for someone who has only their text.
We followed both to the letter, mended what failed, and followed the new guide again.

Everything shared two cores of a busy 32-core VM, and each time below is from one run, so the times are only hints.

## From the README

The user was new and not root, with an empty Maven repository and Java 17 first on the `PATH`. The launcher and Maven both found Java 25 by themselves.

| Step | Result |
|---|---|
| `git clone` from a `file://` URL, then `./gavel up` | It was up after 169 s, with the downloads, the build and the preparing |
| The two bidding links, in Chromium | Each tab's bid got a receipt, and the second outbid the first |
| The walk-through with `curl`, then `down` and `up` | It was back after 16 s with the lot still sold. Ctrl-C left no process |
| The release archive, then `./gavel up` | It was up after 84 s. The walk-through, a restart and a restore from the archive all worked |
| `mvn verify` | Every unit test and ten classes of end-to-end tests had passed when we stopped it after 21 minutes. The other classes did not run |
| `./gavel load hot-lot --fault kill-owner` | **It failed three times of three** |

That last command sent 20,000 bids in 3 s from the two cores that also ran six nodes. Between 525 and 2,345 attempts got `overloaded`, and the drill allows no error, so it counted each as a violation.
There were no other violations. The check is right for a machine that can carry the load, so we left it as it is. With `--bids 3000 --watchers 500` it passed three times of three, and that is the size to give a newcomer.

Later runs had ten times the errors, so we ran 0.5.0 beside 0.6.0, each with its own load tool, on a machine with a load average of 46 to 80.

| Cores | 0.5.0 | 0.6.0 |
|---|---|---|
| The same two | The tool gave up, after one request stalled for 10 s | Once the same, and once 49,142 errors |
| Three each, side by side | 15,210 errors, and 1,271 answers a second | 21,806 errors, and 718 answers a second |

So that machine gives 0.5.0 as many errors, roughly. The rest of the gap is attempts that ended unanswered and were sent again. [Runs on a quiet machine](cost-of-0.6.0.md#the-whole-release) later showed that 0.6.0 is slower when starved.
On six cores and with no fault, 0.6.0 took the storm without an error, beside an open clerk's console and a script that called all 77 routes.

## From the deployment guide

Each of seven machines was a set of Linux namespaces, with systemd 252 as its first process and its own `/etc`, `/opt`, `/var` and `/dev/shm`. They ran the shipped unit and Debian's unit for HAProxy.
Killing a machine's systemd stood for a power cut, though unlike a real one it loses no unsynced write.

| Where the first guide failed, or left us to guess | What changed |
|---|---|
| It used `gavel` before installing it, and never put it on the `PATH`. "Unpacked in `/opt/gavel`" is not where the archive unpacks | The steps are numbered and complete. Each release has its own folder behind a link, so an upgrade cannot mix two releases' jars |
| **Root's `tar` gave the files to the builder's uid.** Whoever has that uid could edit a script that root runs | The archive's files are root's. Their modes are fixed too, which we checked with a build under `umask 077` |
| The gateways restarted for ever, first for want of a certificate, and then because they could not read its key | A step installs both |
| **The rolling restart named a unit that does not exist.** Its test's stand-in for `ssh` accepted any command | It names `gavel@ledger`, and the stand-in now insists on that |
| The unit had nowhere for S3's credentials, and hides home folders | It reads `/etc/gavel/ROLE.env` |
| `gavel status` with no options advised `gavel up`, which would start a demo on a production machine | It names `--ledger` and `--secrets`, and `operator.conf` holds those |
| HAProxy did not start, because its 30,000 connections need more files than this VM's 20,000 | The guide says how to size `maxconn`. We ran with 9,000 |
| The guide ended before anyone could sign in | It ends with the first admin's token |

## The second time, with the runbook

A script took the blocks of commands from the pages themselves, and we typed the steps that are prose. Only one machine really prepared, and the others were given its record. A shell function stood in for `ssh`.
A client bid five times a second through HAProxy with TLS, and retried with the same key.

| Drill | Result |
|---|---|
| Each ledger and gateway is restarted, one ledger is killed, and another loses its disk | All 268 bids got receipts, the slowest in 0.1 s |
| Every machine loses power, and one ledger stays off | The status named that ledger, and was healthy 12 s after it booted |
| The ledgers lose power, and two lose their disks | A vouch that came too early said which nodes to start. The next one kept every receipt |
| Every disk is lost, with the archive in a folder | **[It hung](bugs/restore-as-root-hung.md),** because root ran it. It finished once the ledgers' user owned the files |
| The archive moves to SeaweedFS's S3, and every disk is lost again | The restore took 15 s |
| A backup is restored | It was healthy after 50 s. A lot that was made and sold after the backup was reported as booked but not restored |
| The receiver loses its books | The status said so, and `gavel resend` brought back all five bookings |
| A fourth ledger joins, and the third is drained | All 134 bids got receipts |

At the end, the lot's history had each of 420 receipts once. After each recovery we resumed the sale, and a new lot was sold and settled.

Our own new text had a trap too. It moved a data folder to a fixed name, so the second recovery put it inside the first one's. The name now has the time in it.

**Not tried here:** Kubernetes, a running Prometheus, NFS, replacing secrets, `--no-old-disks`, `--until`, and recoveries with any receiver but the bundled one.
