# Running where houses run things

**Problem.** A separate review held 0.4.0 to the documented behaviour of Kubernetes, Docker, Debian, cloud balancers and identity providers. No node started with a read-only `/tmp`,
a StatefulSet with default settings never became ready, and the documented ledger listened on loopback. Alerts were prose, and neither client could be installed.

## Native libraries

RocksDB, BoringSSL, epoll, SQLite and Zstandard each unpack a library into `/tmp` and run it. Netty falls back to slower sockets without a word if it cannot.

| Option | Verdict |
|---|---|
| Mount a writable, executable `/tmp` in the manifests | It helps only those who use the manifests |
| Unpack into the data folder | A gateway has none, and it may be `noexec` too |
| Unpack in `gavel prepare` | An unprepared installation would then not start, where now it is only slow |
| **Unpack at build time, for glibc on x86-64 and Arm** | Chosen. It adds 43 MB to an installation. Other systems work as before |

## Trying `gavel prepare` as users will

Each row was tried with a real ledger or a real training run.

| Case | What happened | Now |
|---|---|---|
| Two nodes start at once | One prepared, and both used its cache | The same |
| A copy by `cp -a`, to a path with a space | It used the cache | Unchanged |
| A read-only copy by `cp -r` | It warned, and ran unprepared | `gavel_prepared` also raises an alert |
| Another JDK, 25.0.2 from conda-forge | Tried only afterwards | It prepared again, and used the new cache |
| The whole process group is killed | The next start cleared up and prepared | The same |
| Only the launcher, or only the training command, is killed | **Its five nodes went on running** | Each ends when the pipe from its parent does |
| A copy lacks the ledger's cache | **The node did not start,** and the launcher took the folder as prepared | A checksum finds it, so the node prepares again or runs unprepared |
| A copy has holes | **The JVM crashed** | The same checksum, which takes 14 ms |
| A copy is cut short | The JVM ran without it, under flags that assume one | The same checksum |
| The disk has 1 or 100 MB free | It filled the disk, which a ledger may share, and never tried again | A run needs about 350 MB, so it does not begin with under 1 GiB |

JDK 25 also keeps some machine code in the cache, and does not check it against the processor. Others report that images then [crash on a machine that lacks AVX-512](https://github.com/adoptium/adoptium-support/issues/1507).
Under QEMU's Haswell, our ledger did load 674 adapters from a cache that was made with AVX-512, but did not crash in its first seconds. They are left out all the same, and a test holds that.

The cache names its jars' times, and tools that make images reproducible rewrite those. The Dockerfile sets them to zero before it prepares. An image that Buildah built with `--timestamp 0` kept its cache.

## Testing manifests without a kubelet

`testing/container-drills/run` reads the manifests, and gives each pod its arguments, user, volumes and probes in Linux namespaces, as process 1 on a read-only root.
A new pod gets a new address and an empty `/dev/shm`. A bidder sends five bids a second throughout. This is one run of the built image, with all six pods on two cores:

| Drill | Slowest bid |
|---|---|
| A ledger's container is killed, and finds its witness again | 0.1 s |
| Each pod is replaced in turn | 0.1 s |
| Every pod is killed and replaced at once | 17 s |
| A ledger loses its volume | 0.2 s |

The lot settled, and its history had each of 538 receipts once. A real API server and its controllers, of 1.34.3, also made all six pods under the `restricted` policy.

Buildah built the image on a base of Debian 12 and Temurin 25. Its default base, a registry, scheduling, CoreDNS, real volumes and the limits on memory were not tried.

A pod's witness could be kept on the host, so that a replaced pod would vote at once. That needs `hostPath`, which the policy forbids, and a rolling update did not need it.

## How a gateway stops

| After the drain | A gateway |
|---|---|
| New connections | Refuses them at once, so the balancer must try another gateway (`option redispatch`) |
| HTTP | Answers the request in hand, or else the next one, with `Connection: close`. It closes a connection that has been idle for 5 s |
| Streams | Sheds 200 a second, or faster if that would take over 15 s. A bidder is told to reconnect, and may bid on the old stream for 5 s more |

A request that crosses the close of an idle connection was never read, and the clients send it again.

## Metrics that cost a bid nothing

| Metric | Where it is counted |
|---|---|
| Disk, heap and pauses | Only in a scrape. Prometheus's own process collector lists every open file, and a gateway's scrape runs on a lane, so it is not used |
| Sync time | On the log's thread, once for a batch, after the node has been told |
| Late closes | Once for a batch of closes. A gauge alone would miss those between two scrapes |
| Refusals by code | Only where there is no ledger's answer. `too_low` is most of a storm, and was already counted by its status |

`bench/archive --cost --ledgers 3 --gateways 1` ran alternately before and after the metrics and the other fixes, on 12 cores. Nothing scraped the nodes, and the gateway's CPU was not measured.

| Bids a second | Ledgers' µs a bid, before | After | Receipt p99 before, ms | After |
|---|---|---|---|---|
| 6,667 | 381, 401, 389 | 374, 367, 384 | 28, 57, 53 | 40, 30, 32 |
| 30,000 | 122, 123, 123 | 119, 119, 120 | 201, 190, 173 | 467, 284, 160 |

The CPU did not rise. The p99 at the higher rate was worse in two runs of three, but that did not repeat. Five more runs of afa014a3, the commit with the metrics, took 126, 94, 106, 116 and 119 ms, and 113 to 120 µs.
They had an idle machine and `GAVEL_CORES=4`. A sixth's output was lost, and the parent commit did not build, so they have no pair. That commit adds nothing to a decided bid's path but the timing of each sync, so we put the two slow runs down to the machine.

The test that every named metric is served found that the histogram of bids did not exist before the first bid, so a rate would have missed a first storm.

## Proxies and providers

- The review proposed to pass over every private address in `X-Forwarded-For`. A client on a private network could then name any address through an honest balancer. Only proxies that the operator names are passed over.
- A name that resolves to 127.0.1.1 is refused. A warning would be lost in the log, and listening on every address instead would expose a port that nobody had asked for.
- A provider's prefix for claims is a setting and is not guessed, because a provider may let its users edit their own custom claims.
- Only commands try TLS after plain text fails on loopback, for a forwarded port. A node that did so would add a dial to some failovers.

## The Java client on 17

The client's own tests compile for 17, and passed on it with `-Djvm`. `HttpClient` cannot be closed before 21, so that one call is made by reflection, in place of a multi-release jar.
