"""One method for each action of a timetable. What it returns is written down."""

import asyncio
import contextlib
import errno
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from audit.net import Http
from audit.record import NO_ANSWER, Json, rfc3339

from .flood import flood
from .links import Conditions, Links
from .processes import Processes
from .site import Site
from .timetable import ACCOUNTS, CLIENT

STORM_RATE = 6667
STORM_WATCHERS = 2000
DAMAGE_AT = 32 * 1024
LOTS_A_REQUEST = 10_000
LOTS_A_SALE = 100_000
IMPORTS_AT_ONCE = 2
PATIENCE_S = 120


def run_command(command: list[object]) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"exit {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


class Actions:
    """A rehearsal has a tenth of the storm, and leaves the clock alone."""

    def __init__(self, site: Site, node: str, start: float = 0, rehearsal: bool = False) -> None:
        self.storms: list["subprocess.Popen[bytes]"] = []
        self._sidelines: dict[str, "subprocess.Popen[bytes]"] = {}
        self._site = site
        self._node = node
        self._start = start
        self._rehearsal = rehearsal
        self._processes = Processes(site)
        self._data = site.disk / node
        self._old = site.disk / f"{node}.old"
        self._filler = site.disk / "filler"
        self._backup = site.work / "backup"

    def start(self) -> str:
        (self._site.witness / self._node).mkdir(parents=True, exist_ok=True)
        names = [self._node, "tap"] if self._node == ACCOUNTS else [self._node]
        stopped = [name for name in names if not self._processes.pid(name)]
        for name in stopped:
            self._processes.spawn(name, self._command(name))
        return "started" if stopped else "already running"

    def _command(self, name: str) -> list[object]:
        return self._site.command(name)

    def authority(self) -> bytes:
        """What clients trust."""
        return run_command([self._site.gavel, "ca", "--secrets", self._site.secrets]).encode()

    def kill(self) -> None:
        self._processes.kill(self._node)

    def kill_survivor(self) -> str:
        if not self._processes.pid(self._node):
            return "had stopped"
        self.kill()
        return "was still running"

    def pause(self) -> None:
        self._processes.send(self._node, signal.SIGSTOP)

    def wake(self) -> None:
        self._processes.send(self._node, signal.SIGCONT)

    def crawl(self, seconds: float) -> None:
        for _ in range(int(seconds / 2)):
            self.pause()
            time.sleep(1.98)
            self.wake()
            time.sleep(0.02)

    def upgrade(self) -> None:
        self._site.upgraded.touch()
        if self._node != CLIENT:
            self._processes.kill(self._node, signal.SIGTERM)
            self.start()

    @cached_property
    def _links(self) -> Links:
        return Links(*self._addresses(CLIENT))

    def _addresses(self, nodes: str) -> list[str]:
        return [socket.gethostbyname(self._site.hosts[node]) for node in nodes.split(",")]

    def impair(self, nodes: str, *conditions: float) -> None:
        for address in self._addresses(nodes):
            self._links.impair(address, Conditions(*conditions))

    def mend(self, nodes: str) -> None:
        for address in self._addresses(nodes):
            self._links.mend(address)

    def keep_distance(self) -> None:
        """From before the node starts, since it learns each link's usual round trip."""
        if links := self._site.geography.links_from(self._node):
            far = {self._addresses(node)[0]: how for node, how in links.items()}
            self._processes.spawn(
                "links", [sys.executable, "-m", Links.__module__, json.dumps(far)]
            )

    def _set_home(self) -> None:
        """While the cluster forms it may get 503, but never 409."""
        give_up = time.monotonic() + PATIENCE_S
        while home := self._site.geography.home:
            try:
                asyncio.run(self._as_staff("PUT", "/v1/house/home", {"regions": home}))
                return
            except RuntimeError as error:
                if ": 409 " in str(error) or time.monotonic() > give_up:
                    raise
                time.sleep(1)

    def require_at_home(self) -> str:
        """Every sale is owned in the home's first region, and has no replica outside the home."""
        places, home = self._site.geography.places, self._site.geography.home
        owners = set()
        for sale in filter(Path.is_dir, self._site.record.iterdir()):
            owner = asyncio.run(self._as_staff("GET", f"/v1/sales/{sale.name}/owner", None))
            regions = {places[node].region for node in owner["replicas"]}
            if places[owner["node"]].region != home[0] or not regions <= set(home):
                raise RuntimeError(f"{sale.name} is away from home: {owner}")
            owners.add(owner["node"])
        return f"owned by {', '.join(sorted(owners))}"

    def _own_disk(self) -> str:
        if not self._site.disk.is_mount() or self._site.disk.stat().st_dev == os.stat("/").st_dev:
            raise RuntimeError(f"{self._site.disk} is not a file system of its own")
        return str(self._site.disk)

    def freeze_disk(self) -> None:
        run_command(["fsfreeze", "--freeze", self._own_disk()])

    def thaw_disk(self) -> None:
        run_command(["fsfreeze", "--unfreeze", self._own_disk()])

    def fill_disk(self) -> None:
        size = shutil.disk_usage(self._own_disk()).total
        with self._filler.open("wb") as file:
            while size >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), self._filler.stat().st_size, size)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2

    def free_disk(self) -> None:
        self._filler.unlink()

    def copy_disk(self) -> None:
        """Two copies, so that putting one back takes no time."""
        for copy in ("1", "2"):
            shutil.copytree(self._data, self._old / copy)

    def restore_old_disk(self) -> None:
        self.empty_disk()
        min(self._old.iterdir()).rename(self._data)

    def damage_disk(self) -> None:
        with max((self._data / "log").glob("*.segment")).open("r+b") as segment:
            segment.seek(DAMAGE_AT)
            segment.write(os.urandom(16))

    def empty_disk(self) -> None:
        shutil.rmtree(self._data)

    def lose_witness(self) -> None:
        shutil.rmtree(self._site.witness / self._node)

    def shift_clock(self, seconds: float) -> None:
        if not self._rehearsal:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)

    def lose_replies(self) -> None:
        self._site.losing_replies.touch()

    def pass_replies(self) -> None:
        self._site.losing_replies.unlink()

    def back_up(self) -> str:
        return run_command(self._site.operator("backup", self._backup))

    def restore(self) -> str:
        where = ["--name", self._node, "--data", self._data, "--take-over"]
        where += ["--secrets", self._site.secrets]
        books = self._site.disk / ACCOUNTS
        return run_command([self._site.gavel, "restore", self._backup, *where, "--bookings", books])

    def renew_token(self) -> None:
        admin = ["drill", "--role", "admin", "--house", "drill", "--secrets", self._site.secrets]
        draft = self._site.token_file.with_suffix(".new")
        draft.write_text(run_command([self._site.gavel, "token", *admin]))
        draft.replace(self._site.token_file)

    def vouch(self, lost: str, expected: str) -> str:
        books = str(self._site.disk / ACCOUNTS)
        try:
            command = self._site.operator("vouch", "--lost", lost, "--bookings", books)
            outcome, said = "accepted", run_command(command)
        except RuntimeError as error:
            outcome, said = "refused", str(error)
        if outcome != expected:
            raise RuntimeError(f"{outcome}: {said}")
        return said

    def _status(self) -> Json:
        status: Json = json.loads(run_command(self._site.operator("status", "--json")))
        return status

    def sick_gateways(self) -> str:
        named = (sick for shard in self._status()["shards"] for sick in shard["sick_gateways"])
        return ", ".join(sorted({f"{s['gateway']} is {s['symptom']}" for s in named})) or "none"

    def require_upgraded(self) -> str:
        status = self._status()
        if status["not_upgraded"] or not status["cluster_id"]:
            raise RuntimeError(f"format {status['format']}, waiting for {status['not_upgraded']}")
        return f"format {status['format']}"

    def status(self) -> str:
        status = self._status()
        behind = [node["name"] for node in status["nodes"] if not node["caught_up"]]
        return "healthy" if status["healthy"] else f"not healthy; behind: {behind}"

    def found(self) -> None:
        """Other machines may still be starting their ledgers."""
        give_up = time.monotonic() + PATIENCE_S
        decline = {"--no-archive"} & set(
            run_command([self._site.release, "init", "--help"]).split()
        )
        while True:
            try:
                run_command(self._site.operator("init", *decline))
                break
            except RuntimeError:
                if time.monotonic() > give_up:
                    raise
        self._set_home()
        self.await_health()

    def await_health(self) -> None:
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            with contextlib.suppress(RuntimeError):
                if self.status() == "healthy":
                    return
            time.sleep(1)
        raise RuntimeError(self.status())

    def resume_sales(self) -> None:
        self.await_health()
        self.resume_at_once()

    def resume_at_once(self) -> None:
        for sale in self._site.record.iterdir():
            asyncio.run(self._as_staff("POST", f"/v1/sales/{sale.name}/resume", {}))

    def storm(
        self, seconds: float, begins: float, rate: int = STORM_RATE, scenario: str = "hot-lot"
    ) -> None:
        share = 0.1 if self._rehearsal else 1
        crowd = ["--clients", "silent", "--watchers", int(STORM_WATCHERS * share)]
        self._launch(scenario, seconds, begins, rate * share, crowd)

    def _launch(
        self, scenario: str, seconds: float, begins: float, rate: float, crowd: list[object]
    ) -> None:
        name = f"storm-{len(self.storms) + 1}"
        command = [self._site.gavel, "load", scenario, *crowd, *self._site.client_options]
        command += ["--seconds", int(seconds), "--bids", int(rate * int(seconds))]
        command += ["--not-before", rfc3339(self._start + begins)]
        command += ["--json", "--out", self._site.work / name]
        self.storms.append(self._processes.spawn(name, command))

    def flood(self, seconds: float) -> str:
        sales = sorted(sale.name for sale in self._site.record.iterdir())[:2]
        token = self._site.token_file.read_text().strip()
        return flood(self._site.gateway_urls, token, sales, seconds)

    def sideline(self, name: str, until: float, sicknesses: str) -> None:
        site, start = self._site, self._start
        sick = [(place, start + at, start + end) for place, at, end in json.loads(sicknesses)]
        given = [site.gateway_urls, str(site.token_file), start + until, sick, str(site.out)]
        command: list[object] = [sys.executable, "-m", f"drill.{name}", json.dumps(given)]
        self._sidelines[name] = self._processes.spawn(name, command)

    def require_sideline(self, name: str) -> str:
        failed = self._sidelines[name].wait()
        verdict = (self._site.out / f"{name}.log").read_text().splitlines()[-1]
        if failed:
            raise RuntimeError(verdict)
        return verdict

    def add_timers(self, count: int, due: float) -> None:
        sizes = [min(LOTS_A_SALE, count - first) for first in range(0, count, LOTS_A_SALE)]
        with ThreadPoolExecutor(IMPORTS_AT_ONCE) as pool:
            list(pool.map(lambda size: asyncio.run(self._add_sale(size, due)), sizes))

    async def _add_sale(self, size: int, due: float) -> None:
        path = f"/v1/sales/timers-{uuid.uuid4().hex[:8]}"
        await self._as_staff("PUT", path, {"title": "Timers", "currency": "GBP"})
        spec: Json = {"title": "A timer", "opening": 100, "ends_at": rfc3339(self._start + due)}
        for first in range(0, size, LOTS_A_REQUEST):
            numbers = range(first, min(first + LOTS_A_REQUEST, size))
            lots = [{"lot": str(number), **spec} for number in numbers]
            await self._as_staff("POST", f"{path}/lots", lots)

    async def _as_staff(self, method: str, path: str, body: object) -> Json:
        token, key = self._site.token_file.read_text().strip(), uuid.uuid4().hex
        for url in self._site.gateway_urls * 10:
            status, text = await Http(url).call(method, path, token, body, key)
            if status not in (NO_ANSWER, 429, 503):
                break
            await asyncio.sleep(0.5)
        if status not in (200, 201):
            raise RuntimeError(f"{method} {path}: {status} {text}")
        answer: Json = json.loads(text)
        return answer
