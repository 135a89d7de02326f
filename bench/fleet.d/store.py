"""A SeaweedFS on the accounts machine, which holds a cluster's archive."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from layout import STORE_PORT

ARCHIVE = "s3://gavel/archive"
SERVICES = ("s3", "master", "volume", "filer")
START_SECONDS = 90


def environment(host: str) -> dict[str, str]:
    return {
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": "dummy",
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": f"http://{host}:{STORE_PORT}",
    }


def put(url: str, *options: str) -> bool:
    command = ["curl", "-sf", "-o", "/dev/null", "--noproxy", "*", "--max-time", "10", "-X", "PUT"]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "dummy:dummy"]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", url, *options]
    return subprocess.run(command).returncode == 0


def start(weed: Path, host: str, folder: Path) -> None:
    """Returns once its bucket takes objects."""
    folder.mkdir()
    command = [str(weed), "server", f"-dir={folder}", f"-ip={host}", "-ip.bind=0.0.0.0", "-s3"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-s3.port.iceberg=0"]
    command += ["-volume.max=100", "-volume.minFreeSpace=0"]
    ports = [f"{service}.port{kind}" for service in SERVICES for kind in ("", ".grpc")]
    command += [f"-{name}={STORE_PORT + i}" for i, name in enumerate(ports)]
    with open(folder / "log", "w") as log:
        server = subprocess.Popen(
            command,
            env=dict(os.environ) | environment(host),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    (folder / "pid").write_text(str(server.pid))
    bucket = f"http://{host}:{STORE_PORT}/gavel"
    deadline = time.monotonic() + START_SECONDS
    while not put(f"{bucket}/ready", "-H", "Content-Type: text/plain", "-d", "yes"):
        if time.monotonic() > deadline:
            raise SystemExit(f"the store did not start; see {folder / 'log'}")
        if not put(bucket):
            time.sleep(1)


def stop(folder: Path) -> None:
    with suppress(OSError):
        pid = int((folder / "pid").read_text())
        if str(folder) in Path(f"/proc/{pid}/cmdline").read_text():
            os.kill(pid, signal.SIGKILL)
            time.sleep(1)
