"""What the scripts share: a cluster of real processes on free loopback ports, and the verdict."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

ROOT = Path(__file__).resolve().parents[2]
GAVEL = ROOT / "cli/target/dist/gavel"
SHOWN = "BUG: "
PORTS = 20
# Only a hang lasts this long, however slow the machine.
HANG_SECONDS = 120


class CannotJudge(Exception):
    """The script did not get as far as the bug."""


def need(condition: object, otherwise: str) -> None:
    if not condition:
        raise CannotJudge(otherwise)


def within(seconds: float, probe: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not probe():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def eventually(probe: Callable[[], object]) -> bool:
    """For what is expected to happen. `within` is for what is expected not to."""
    return within(HANG_SECONDS, probe)


def rfc3339(moment: float) -> str:
    return datetime.fromtimestamp(moment, timezone.utc).isoformat(timespec="milliseconds")


class Answer(NamedTuple):
    status: int  # 0 if no answer came
    body: bytes


class Site:
    """Ledgers l1.., the gateway g1 and the bundled accounts receiver, `books`."""

    def __init__(self, folder: Path, memory: Path, base: int, ledgers: int) -> None:
        self.dir = folder
        self.memory = memory
        self.secrets = folder / "secrets"
        self.ledgers = [f"l{n}" for n in range(1, ledgers + 1)]
        self.ports = {name: base + n for n, name in enumerate(["books", "g1", *self.ledgers], 1)}
        self.ports["g2"] = base + PORTS - 1  # Started only by a script that needs it.
        self.replicas = min(3, ledgers)
        self.advertised = {name: self.address(name) for name in self.ledgers}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.tokens: dict[str, str] = {}
        self.admin = ""
        self.gavel = GAVEL

    @property
    def seeds(self) -> str:
        return ",".join(self.advertised.values())

    def found(self) -> None:
        self.run("secrets", self.secrets)
        founders = ",".join(f"{name}={self.advertised[name]}" for name in self.ledgers)
        policy = ("--shards-per-node", "1", "--replicas", str(self.replicas))
        self.start(*self.ledgers, more=("--found", founders, *policy))
        self.start("books", "g1")
        self.sign_in()
        self.wait_healthy()

    def sign_in(self) -> None:
        staff = ["staff", "--role", "admin", "--house", "north"]
        self.admin = self.run("token", *staff, "--secrets", self.secrets).stdout.strip()
        self.tokens.clear()

    def join(self, *names: str) -> None:
        """Adds up to three ledgers. They are nobody's seeds."""
        for n, name in enumerate(names, 9):
            self.ports[name] = self.ports["books"] + n
            self.start(name)
        self.ledgers = [*self.ledgers, *names]
        self.wait_healthy()

    def address(self, name: str) -> str:
        return f"127.0.0.1:{self.ports[name]}"

    def run(self, *words: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [self.gavel, *words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=HANG_SECONDS,
        )
        need(done.returncode == 0 or not check, f"gavel {words[0]}: {done.stderr or done.stdout}")
        return done

    def operate(self, *words: str | Path, check: bool = True) -> str:
        cluster = ["--ledger", self.seeds, "--secrets", str(self.secrets)]
        return self.run(*words, *cluster, check=check).stdout

    def start(self, *names: str, more: tuple[str, ...] = (), known_as: str = "") -> None:
        for name in names:
            data = str(self.dir / name)
            if name == "books":
                words = ["accounts", "--data", data]
            elif name.startswith("g"):
                words = ["gateway", "--name", name, "--ledger", self.seeds]
                words += ["--lanes", "1", "--no-warm-up"]
            else:
                words = ["ledger", "--name", known_as or name, "--data", data]
                words += ["--witness", str(self.memory / name)]
                words += ["--seed", self.seeds, "--monitor", f"127.0.0.1:{self.ports[name] + 3}"]
                words += ["--advertise", self.advertised.get(name, self.address(name))]
                words += ["--accounts", f"http://{self.address('books')}/v1/settlements"]
            words += ["--listen", self.address(name), "--secrets", str(self.secrets), *more]
            with open(f"{data}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [self.gavel, *words], stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def send(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names: str, by: signal.Signals = signal.SIGKILL) -> None:
        self.send(by, *names)
        for name in names:
            self.processes[name].wait(HANG_SECONDS)

    def reboot(self, *names: str) -> None:
        """The process and its witness are gone."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.memory / name, ignore_errors=True)

    def lose(self, *names: str) -> None:
        """The machine and its disk are gone."""
        self.reboot(*names)
        for name in names:
            shutil.rmtree(self.dir / name)

    def vouch(self, *words: str | Path, at: str = "") -> None:
        """Tries until the nodes have started, and take it."""
        cluster = ("--ledger", at or self.seeds, "--secrets", self.secrets)
        vouched = eventually(
            lambda: not self.run("vouch", *words, *cluster, check=False).returncode
        )
        need(vouched, "the vouch was refused")

    def restore_backup(self, *words: str | Path) -> None:
        """Restores the file `backup` onto l1, as the real cluster."""
        into = ("--name", "l1", "--data", self.dir / "l1", "--take-over")
        self.run("restore", self.dir / "backup", *into, "--secrets", self.secrets, *words)
        self.sign_in()

    def says(self, *words: str) -> bool:
        """Whether the status comes to have all of these."""

        def has_all() -> bool:
            status = self.operate("status", check=False)
            return all(word in status for word in words)

        return eventually(has_all)

    def wait_healthy(self) -> None:
        def healthy() -> bool:
            status = json.loads(self.operate("status", "--json", check=False) or "{}")
            up = {n["name"] for n in status.get("nodes", []) if n["up"] and n["caught_up"]}
            too_few = len(self.ledgers) < status.get("replicas_wanted", 0)
            return bool(status.get("serving" if too_few else "healthy")) and up >= set(self.ledgers)

        def ready() -> bool:
            return all(self.call("GET", "/readyz", via=n).status == 200 for n in ("g1", "books"))

        need(eventually(healthy) and eventually(ready), "the cluster is not healthy")

    def call(
        self,
        method: str,
        path: str,
        body: Any = None,
        token: str = "",
        key: str = "",
        via: str = "g1",
    ) -> Answer:
        """One attempt. A body of bytes goes as it is, and any other as JSON."""
        headers = {"Authorization": f"Bearer {token or self.admin}"}
        if key:
            headers["Idempotency-Key"] = key
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        with contextlib.closing(http.client.HTTPConnection(self.address(via), timeout=10)) as link:
            try:
                link.request(method, path, body, headers)
                reply = link.getresponse()
                return Answer(reply.status, reply.read())
            except (OSError, http.client.HTTPException) as error:
                return Answer(0, repr(error).encode())

    def decided(self, method: str, path: str, body: Any = None, **how: str) -> Answer:
        """Retries until the request is decided."""
        deadline = time.monotonic() + HANG_SECONDS
        while (answer := self.call(method, path, body, **how)).status in (0, 429, 503):
            need(time.monotonic() < deadline, f"{method} {path}: still {answer}")
            time.sleep(0.1)
        return answer

    def do(self, method: str, path: str, body: Any = None, **how: str) -> Any:
        """Needs the request to succeed."""
        answer = self.decided(method, path, body, **how)
        need(answer.status < 300, f"{method} {path}: {answer}")
        return json.loads(answer.body)

    def token(self, bidder: str) -> str:
        if bidder not in self.tokens:
            self.tokens[bidder] = self.do("POST", "/v1/tokens", {"bidder": bidder})["token"]
        return self.tokens[bidder]

    # Every script has one sale, `s`.

    def sale(self, **terms: object) -> None:
        usual = {"title": "A sale", "currency": "GBP", "registration": "open", "soft_close_ms": 0}
        self.do("PUT", "/v1/sales/s", {**usual, "increments": [{"from": 0, "step": 1}], **terms})

    def lot(self, lot: int, **terms: object) -> None:
        self.do("PUT", f"/v1/sales/s/lots/{lot}", {"title": f"Lot {lot}", "opening": 1, **terms})

    def state(self, lot: int) -> Any:
        return self.do("GET", f"/v1/sales/s/lots/{lot}")

    def bid(self, lot: int, bidder: str, amount: int) -> Any:
        path, body = f"/v1/sales/s/lots/{lot}/bids", {"amount": amount, "kind": "exact"}
        return self.do("POST", path, body, token=self.token(bidder), key=f"{lot}-{amount}")

    def rostrum(self, lot: int, action: str) -> None:
        body = {"action": action, "version": self.state(lot)["version"]}
        self.do("POST", f"/v1/sales/s/lots/{lot}/rostrum", body, key=f"{action}-{time.time_ns()}")

    def hammer(self, lot: int, bidder: str, amount: int, after: str = "open") -> None:
        self.rostrum(lot, after)
        self.bid(lot, bidder, amount)
        self.rostrum(lot, "hammer")

    def settlement(self, lot: int) -> Any:
        return self.do("GET", f"/v1/sales/s/lots/{lot}/settlement")

    def settles(self, lot: int) -> bool:
        return eventually(lambda: self.settlement(lot)["status"] == "settled")

    def booked(self) -> list[tuple[str, int]]:
        found = self.do("GET", "/v1/settlements?sale=s", via="books")["settlements"]
        return [(booking["buyer"], booking["hammer"]) for booking in found]


@contextlib.contextmanager
def free_ports() -> Iterator[int]:
    """A block of free ports. Its first stays bound, which keeps other scripts out of it."""
    first, last = map(int, os.environ.get("PORTS", "2000-7999").split("-"))
    blocks = range(first, last - PORTS + 2, PORTS)
    with socket.socket() as claim:
        for base in random.sample(blocks, len(blocks)):
            try:
                for port in range(base + 1, base + PORTS):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port))
                claim.bind(("127.0.0.1", base))
            except OSError:
                continue
            yield base
            return
    raise CannotJudge("no free ports")


def main(check: Callable[[Site], str | None], ledgers: int = 3, founded: bool = True) -> NoReturn:
    """`check` says how the bug showed. Exits 1 if it did, 0 if not, and 2 if it cannot judge."""

    def interrupt(*_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        raise CannotJudge("interrupted")

    signal.signal(signal.SIGTERM, interrupt)
    os.environ.setdefault("GAVEL_CORES", "2")
    try:
        with (
            free_ports() as base,
            tempfile.TemporaryDirectory(prefix="gavel-known-") as folder,
            tempfile.TemporaryDirectory(dir="/dev/shm") as memory,
        ):
            site = Site(Path(folder), Path(memory), base, ledgers)
            try:
                if founded:
                    site.found()
                shown = check(site)
            finally:
                site.kill(*site.processes)
    except Exception as error:
        traceback.print_exc()
        print(repr(error))
        sys.exit(2)
    print(SHOWN + shown if shown else "The bug did not show")
    sys.exit(1 if shown else 0)
