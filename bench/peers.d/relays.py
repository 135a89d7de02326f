"""The servers that only pass states on. Each is sent the changes of Gavel's storm."""

import bisect
import os
import socket
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

from rig import SERVER_CPUS, Crowd, Rig, Screens, connect, crowd, resident_kb, running

RATES = (3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 17, 20, 25, 30, 40, 60, 100, 200)
PACKAGES = ("nginx", "libnginx-mod-nchan", "nats-server")

NGINX_CONF = """
load_module {module};
daemon off;
master_process off;
pid nginx.pid;
error_log stderr error;
events {{ worker_connections {connections}; }}
http {{
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  nchan_message_buffer_length 1;
  server {{
    listen 127.0.0.1:{port} backlog=4096;
    location = /sub {{ nchan_subscriber websocket; nchan_channel_id lot; }}
    location = /pub {{ nchan_publisher websocket; nchan_channel_id lot; }}
  }}
}}
"""

NATS_CONF = """
listen: 127.0.0.1:{publishers}
ping_interval: "1h"
websocket {{ listen: "127.0.0.1:{port}", no_tls: true, compression: false }}
"""


@dataclass
class Relayed:
    """The figures at each publishing rate that was tried."""

    by_rate: dict[int, Screens]
    kb_each: float
    resident_mb: int

    def best(self) -> int:
        return min(self.by_rate, key=lambda rate: self.by_rate[rate].p99)


def unpack(rig: Rig) -> str:
    """Fetches Debian's builds without installing them, and returns their versions."""
    try:
        # nchan uses the folder that nginx was built with, whatever it is told.
        os.makedirs("/var/lib/nginx/body", exist_ok=True)
    except PermissionError:
        raise SystemExit("peers: first run: sudo mkdir -p /var/lib/nginx/body")
    subprocess.run(["apt-get", "download", "-qq", *PACKAGES], cwd=rig.work, check=True)
    packages = sorted(rig.work.glob("*.deb"))
    for package in packages:
        subprocess.run(["dpkg-deb", "-x", package, rig.work], check=True)
    return ", ".join(package.stem.replace("%3a", ":") for package in packages)


def nchan(rig: Rig, changes: list[int], size: int) -> Relayed:
    module = next(rig.work.rglob("ngx_nchan_module.so"))
    # nginx starts closing connections when under a sixteenth of them are free.
    connections = rig.watchers * 9 // 8 + 100
    conf = NGINX_CONF.format(module=module, connections=connections, port=rig.port)
    (rig.work / "nginx.conf").write_text(conf)
    command = (rig.work / "usr/sbin/nginx", "-p", rig.work, "-c", "nginx.conf")
    with (
        running(SERVER_CPUS, *command) as server,
        connect(server, rig.port) as line,
        crowd(rig, "plain", "/sub", "") as watchers,
    ):
        upgrade(line)

        def publish(version: int) -> None:
            head = b"\x81\xfe" + size.to_bytes(2, "big") + bytes(4)
            line.sendall(head + state(version, size))

        return sweep(rig, server, watchers, changes, publish)


def nats(rig: Rig, changes: list[int], size: int) -> Relayed:
    conf = rig.work / "nats.conf"
    conf.write_text(NATS_CONF.format(publishers=rig.port + 1, port=rig.port))
    program = os.environ.get("NATS_SERVER") or rig.work / "usr/sbin/nats-server"
    # Collecting less often costs memory and saves time.
    command = ("env", "GOGC=400", program, "-c", conf, "-l", rig.work / "nats.log")
    hello = 'CONNECT {"verbose":false}\r\n'
    with (
        running(SERVER_CPUS, *command) as server,
        connect(server, rig.port + 1) as line,
        crowd(rig, "nats", "/", hello + "SUB lot 1\r\nPING\r\n") as watchers,
    ):
        line.sendall(hello.encode())

        def publish(version: int) -> None:
            line.sendall(b"PUB lot %d\r\n%s\r\n" % (size, state(version, size)))

        return sweep(rig, server, watchers, changes, publish)


def floor(rig: Rig, changes: list[int], size: int) -> Screens:
    """It always writes the newest version, so it is told of every change."""
    command = (rig.work / "floor", rig.port, rig.watchers, size)
    with (
        running(SERVER_CPUS, *command, stdout=subprocess.DEVNULL) as server,
        connect(server, rig.port) as line,
        crowd(rig, "plain", "/", "watch") as watchers,
    ):
        upgrade(line)
        line.sendall(b"publisher")
        watchers.join(rig.watchers, server)
        told = 1

        def publish(version: int) -> None:
            nonlocal told
            line.sendall(b"}" * (version - told))
            told = version
            line.recv(1 << 20)

        return watchers.report(replay(changes, 2, 0, publish))


def sweep(
    rig: Rig,
    server: subprocess.Popen[str],
    watchers: Crowd,
    changes: list[int],
    publish: Callable[[int], None],
) -> Relayed:
    """Raises the rate until the server is clearly past its best."""
    relayed = Relayed({}, watchers.join(rig.watchers, server), 0)
    watchers.report(replay([0, 10**9], 1, 0, publish))
    for turn, rate in enumerate(RATES):
        dues = replay(changes, 3 + turn * len(changes), 10**9 // rate, publish)
        relayed.by_rate[rate] = watchers.report(dues)
        if relayed.best() == rate:
            relayed.resident_mb = resident_kb(server) // 1024
        elif relayed.by_rate[rate].p99 > 1.5 * relayed.by_rate[relayed.best()].p99:
            break
    return relayed


def replay(
    changes: list[int], first: int, interval: int, publish: Callable[[int], None]
) -> dict[int, int]:
    """Publishes the newest version whenever there is one and `interval` has passed."""
    start = time.time_ns() + 100_000_000
    published = allowed_at = 0
    while published < len(changes):
        allowed_at = max(allowed_at, changes[published])
        time.sleep(max(0, start + allowed_at - time.time_ns()) / 1e9)
        elapsed = max(allowed_at, time.time_ns() - start)
        published = bisect.bisect_right(changes, elapsed)
        publish(first + published - 1)
        allowed_at += interval
    return {first + i: start + due for i, due in enumerate(changes)}


def state(version: int, size: int) -> bytes:
    return (b'{"type":"lot","version":%d}' % version).ljust(size)


def upgrade(line: socket.socket) -> None:
    line.sendall(
        b"GET /pub HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
        b"Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
        b"Sec-WebSocket-Version: 13\r\n\r\n"
    )
    line.recv(4096)
