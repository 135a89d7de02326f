"""A local cluster, and a house's way into it."""

import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import time
import uuid
from pathlib import Path
from typing import Any, Callable, Iterator
from urllib.parse import quote, urlsplit

FORMAT = 7
GAVEL = os.environ.get("GAVEL", str(Path(__file__).resolve().parents[2] / "gavel"))
PORT = int(os.environ.get("PORT", 9200))
PATIENCE_S = 150
FAR = "2099-01-01T00:00:00Z"
Json = Any


def wait_for(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"line {condition.__code__.co_firstlineno} waited"
        time.sleep(0.1)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.admins: dict[Api, str] = {}

    def run(self, *arguments: object, gavel: str = GAVEL) -> str:
        command = [gavel, *map(str, arguments), "--dir", str(self.folder)]
        said = subprocess.check_output(command, text=True)
        if arguments[0] == "restore" and "--archive" not in arguments:  # That ends every token.
            self.renew_tokens(gavel)
        return said

    def renew_tokens(self, gavel: str) -> None:
        for admin, house in self.admins.items():
            admin.token = self.token(house, gavel)

    def up(self, *more: object, gavel: str = GAVEL) -> None:
        self.run("up", "--detach", "--no-demo", "--port", PORT, *more, gavel=gavel)

    def described(self) -> Json:
        return json.loads((self.folder / "cluster.json").read_text())

    def pid(self, name: str) -> int:
        return next(int(it["pid"]) for it in self.described()["nodes"] if it["name"] == name)

    def kill(self, name: str) -> None:
        os.kill(self.pid(name), signal.SIGKILL)
        time.sleep(1)

    def lose_and_restore(self) -> None:
        ledgers = list((self.folder / "data").glob("ledger-*"))
        for ledger in ledgers:
            self.kill(ledger.name)
        self.run("down")
        for ledger in ledgers:
            shutil.rmtree(ledger)
        archive = self.folder / "archive"
        self.run("restore", "--archive", archive, "--whole-archive", "--call-houses")
        self.up()

    def token(self, house: str, gavel: str) -> str:
        return self.run("token", "ann", "--role=admin", "--house", house, gavel=gavel).strip()

    def admin(self, house: str, gavel: str = GAVEL) -> "Api":
        admin = Api(self.described()["gateways"], self.token(house, gavel))
        self.admins[admin] = house
        return admin

    def books(self, house: str) -> "Api":
        """The bundled receiver."""
        admin = self.admin(house)
        admin.urls = [self.described()["accounts"]]
        return admin


class Api:
    """Repeats a request, under one key, until it has a lasting answer."""

    def __init__(self, urls: list[str], token: str) -> None:
        self.urls, self.token = urls, token

    def once(self, method: str, path: str, body: Json = None, key: str = "") -> tuple[int, Json]:
        headers = {"Idempotency-Key": key or str(uuid.uuid4())}
        headers |= {"Authorization": f"Bearer {self.token}"} if self.token else {}
        link = http.client.HTTPConnection(urlsplit(random.choice(self.urls)).netloc, timeout=40)
        try:
            sent = body if isinstance(body, bytes | None) else json.dumps(body)
            link.request(method, path, sent, headers)
            response = link.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 503, str(error)
        finally:
            link.close()

    def send(self, method: str, path: str, body: Json = None, key: str = "") -> tuple[int, Json]:
        key, deadline = key or str(uuid.uuid4()), time.monotonic() + 2 * PATIENCE_S
        while (answer := self.once(method, path, body, key))[0] in (429, 503):
            assert time.monotonic() < deadline, (path, answer)
            time.sleep(0.2)
        assert answer[0] < 500, (path, answer)
        return answer

    def do(self, method: str, path: str, body: Json = None, key: str = "") -> Json:
        status, answer = self.send(method, path, body, key)
        assert status < 300, (method, path, answer)
        return answer

    def all(self, path: str, name: str) -> Iterator[Json]:
        after: str | None = ""
        while after is not None:
            more = f"{'&' if '?' in path else '?'}after={quote(after)}" if after else ""
            page = self.do("GET", path + more)
            yield from page[name]
            after = page["next"]

    def bidder(self, name: str) -> "Api":
        return Api(self.urls, self.do("POST", "/v1/tokens", {"bidder": name})["token"])

    def sale(self, sale: str, lots: int, **terms: object) -> str:
        path = f"/v1/sales/{sale}"
        self.do("PUT", path, {"title": "T", "currency": "GBP", "registration": "open"} | terms)
        end = {} if terms.get("kind") == "live" else {"ends_at": FAR}
        specs = [{"lot": str(lot), "title": "Jug", "opening": 100} | end for lot in range(lots)]
        self.do("POST", f"{path}/lots", specs)
        return path

    def histories(self) -> dict[tuple[str, str | None], list[Json]]:
        found: dict[tuple[str, str | None], list[Json]] = {}
        for sale in [each["sale"] for each in self.all("/v1/sales", "sales")]:
            path = f"/v1/sales/{sale}"
            found[sale, None] = list(self.all(f"{path}/history", "events"))
            for lot in [each["lot"] for each in self.all(f"{path}/lots", "lots")]:
                found[sale, lot] = list(self.all(f"{path}/lots/{lot}/history", "events"))
        return found
