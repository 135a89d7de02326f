"""The servers under test: where they come from, and how each is set up."""

import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from rig import CPUS, HERE, ROOT, Rig, Server, running

PACKAGES = ("nginx", "libnginx-mod-nchan", "nats-server")
WORKERS = (1, 2)

NGINX_CONF = """
load_module {module};
daemon off;
{processes}
pid nginx{port}.pid;
error_log stderr error;
events {{ worker_connections {connections}; }}
http {{
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  nchan_message_buffer_length 1;
  server {{
    listen {host}:{port} backlog=4096 reuseport;
    nchan_subscriber_first_message newest;
    location = /sub {{ nchan_subscriber websocket; nchan_channel_id lot; }}
    location = /pub {{ nchan_publisher websocket; nchan_channel_id lot; }}
  }}
}}
"""

NATS_CONF = """
listen: "{host}:{publishers}"
ping_interval: "1h"
websocket {{ listen: "{host}:{port}", no_tls: true, compression: false }}
"""


def fetch(tools: Path) -> None:
    """Unpacks Debian's builds without installing them, and compiles the C programs."""
    tools.mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "download", "-qq", *PACKAGES], cwd=tools, check=True)
    packages = sorted(tools.glob("*.deb"))
    for package in packages:
        subprocess.run(["dpkg-deb", "-x", package, tools], check=True)
        package.unlink()
    versions = (package.stem.replace("%3a", ":") for package in packages)
    (tools / "versions").write_text(", ".join(versions))
    for source in (HERE / "watchers.c", ROOT / "experiments/fan-out/floor.c"):
        build = ["cc", "-O2", "-pthread", "-o", source.stem, str(source)]
        subprocess.run(build, cwd=tools, check=True)


def gateway(rig: Rig, host: str, port: int) -> Server:
    command: list[object] = [rig.launcher, "gateway", "--name", f"gateway{port}"]
    command += ["--listen", f"{host}:{port}", "--plain-http"]
    command += ["--ledger", ",".join(rig.ledgers), "--secrets", rig.secrets]
    # Across a network, all the watchers come from one address.
    return Server(port, [*command, "--max-request-rate", 1_000_000])


def gavel(rig: Rig) -> Server:
    return gateway(rig, rig.server_host, rig.port)


def floor(rig: Rig) -> Server:
    port = rig.port + 1
    return Server(port, [rig.tools / "floor", port, rig.watchers, rig.server_host])


def nchan(rig: Rig, workers: int) -> Server:
    port = rig.port + 1 + workers
    conf = rig.work / f"nginx{port}.conf"
    several = f"worker_processes {workers};"
    conf.write_text(
        NGINX_CONF.format(
            module=next(rig.tools.rglob("ngx_nchan_module.so")),
            processes=several if workers > 1 else "master_process off;",
            # nginx starts closing connections when under a sixteenth of them are free.
            connections=rig.watchers * 9 // 8 + 100,
            host=rig.server_host,
            port=port,
        )
    )
    try:
        # nchan uses the folder that nginx was built with, whatever it is told.
        os.makedirs("/var/lib/nginx/body", exist_ok=True)
    except PermissionError:
        raise SystemExit("peers: first run: sudo mkdir -p /var/lib/nginx/body")
    return Server(port, [rig.tools / "usr/sbin/nginx", "-p", rig.work, "-c", conf])


def nats(rig: Rig, workers: int) -> Server:
    """Publishers connect to the port after the watchers'."""
    port = rig.port + 2 + 2 * workers
    conf = rig.work / f"nats{port}.conf"
    conf.write_text(NATS_CONF.format(host=rig.server_host, port=port, publishers=port + 1))
    program = os.environ.get("NATS_SERVER") or rig.tools / "usr/sbin/nats-server"
    # Collecting less often costs memory and saves time.
    settings = ("GOGC=400", f"GOMAXPROCS={workers}")
    return Server(port, ["env", *settings, program, "-c", conf])


def serve(rig: Rig) -> None:
    """Keeps every server up until stopped. An idle one uses next to no CPU."""
    lasting = [gavel(rig), *(peer(rig, n) for peer in (nchan, nats) for n in WORKERS)]
    with ExitStack() as stack:
        started = [stack.enter_context(running(CPUS, *s.command)) for s in lasting]
        print(f"serving on {rig.server_host}")
        while True:
            # The floor serves one crowd and exits.
            with running(CPUS, *floor(rig).command) as process:
                while process.poll() is None:
                    time.sleep(0.5)
                    if stopped := [p.args for p in started if p.poll() is not None]:
                        raise SystemExit(f"peers: this stopped: {stopped[0]!r}")
            if process.returncode > 0:
                raise SystemExit("peers: the floor failed")
