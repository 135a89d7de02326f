"""Starts each system on a rig, and returns how many seconds it took to be ready."""

import contextlib
import http.client
import json
import os
import subprocess
import time
from pathlib import Path

from rig import BIDDERS, Rig

TERMS = {
    "title": "A sale",
    "currency": "GBP",
    "registration": "open",
    "increments": [{"from": 0, "step": 1}],
    "premium": [{"from": 0, "bps": 2400}],
    "tax_bps": 2000,
}

BID_SCRIPT = """
local known = redis.call('GET', KEYS[1])
if known then return {ok = string.sub(known, 3, 18) == ARGV[1] and known or 'key_reused'} end
local lot = redis.call('HMGET', KEYS[2], 'price', 'version')
local price, version, code = lot[1] or '999', lot[2] or '0', 'R'
if tonumber(ARGV[1]) > tonumber(price) then
  price, version, code = ARGV[1], tostring(version + 1), 'A'
  redis.call('HSET', KEYS[2], 'price', price, 'version', version, 'leader', ARGV[2])
end
local outcome = code .. ' ' .. ARGV[1] .. ' ' .. price .. ' ' .. version
redis.call('SET', KEYS[1], outcome)
redis.call('RPUSH', KEYS[2] .. ':history', KEYS[1] .. outcome)
return {ok = outcome}"""


def call(port: int, method: str, path: str, body: object = None, token: str = "") -> bytes:
    """Repeats the request while the node is down or unavailable."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    if path.endswith("/bids"):
        headers["Idempotency-Key"] = "top"
    for _ in range(1200):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        with contextlib.suppress(OSError), contextlib.closing(link):
            link.request(method, path, None if body is None else json.dumps(body), headers)
            reply = link.getresponse()
            if reply.status < 300:
                return reply.read()
            if reply.status != 503:
                raise SystemExit(f"{method} {path}: {reply.read()!r}")
        time.sleep(0.1)
    raise SystemExit(f"{method} {path}: no answer")


def gavel(rig: Rig, launcher: Path, witness: str) -> float:
    port = rig.port
    subprocess.run([launcher, "secrets", "secrets"], check=True, stdout=subprocess.DEVNULL)
    secrets = "--secrets=secrets"
    ledgers = [f"127.0.0.1:{port + 100 + n}" for n in range(3)]
    seeds = ",".join(ledgers)
    accounts = f"127.0.0.1:{port + 99}"
    began = time.monotonic()
    rig.spawn("accounts", 4, launcher, "accounts", secrets, f"--listen={accounts}", "--data=books")
    for n, address in enumerate(ledgers):
        options = (
            f"--name=l{n} --listen={address} --data=l{n} --seed={seeds} --witness={witness}/l{n} "
            f"--monitor=127.0.0.1:{port + 150 + n} --accounts=http://{accounts}/v1/settlements"
        )
        rig.spawn(f"replica{n}", n, launcher, "ledger", secrets, *options.split())
    options = f"--listen=127.0.0.1:{port} --ledger={seeds} --max-bid-rate=5000"
    rig.spawn("gateway", 3, launcher, "gateway", secrets, *options.split())
    init = [str(launcher), "init", secrets, f"--ledger={seeds}"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    for each in port + 150, port + 151, port + 152, port:
        call(each, "GET", "/readyz")
    ready = time.monotonic() - began
    token = [str(launcher), "token", "staff", "--role=admin", "--house=h", secrets]
    stock(port, subprocess.check_output(token, text=True).strip())
    return ready


def open_sale(port: int, sale: str, count: int) -> None:
    staff = Path("staff").read_text()
    ends = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86_400))
    lots = [
        {"lot": str(n + 1), "title": "A lot", "opening": 1000, "ends_at": ends}
        for n in range(count)
    ]
    call(port, "PUT", f"/v1/sales/{sale}", TERMS, staff)
    for first in range(0, count, 500):
        call(port, "POST", f"/v1/sales/{sale}/lots", lots[first : first + 500], staff)


def stock(port: int, staff: str) -> None:
    tokens = [
        json.loads(call(port, "POST", "/v1/tokens", {"bidder": f"b{n:05}"}, staff))["token"]
        for n in range(BIDDERS + 1)
    ]
    Path("tokens").write_text("\n".join(tokens))
    Path("staff").write_text(staff)
    for sale in "hot-00", *(f"many-{n:02}" for n in range(40)):
        open_sale(port, sale, 5)
    # Against a maximum that nobody reaches, every rising bid is accepted.
    top = {"amount": 10**13, "kind": "max"}
    call(port, "POST", "/v1/sales/hot-00/lots/1/bids", top, tokens[-1])


def valkey(rig: Rig, folder: str) -> float:
    began = time.monotonic()
    server = os.path.join(folder, "valkey-server")
    for n in range(3):
        os.mkdir(f"v{n}")
        options = (
            f"--bind 127.0.0.1 --port {rig.port + n} --dir v{n} --appendonly yes --appendfsync always "
            "--auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0"
        )
        follows = ["--replicaof", "127.0.0.1", rig.port] if n else []
        rig.spawn(f"replica{n}", n, server, *options.split(), "--save", "", *follows)
    cli = [os.path.join(folder, "valkey-cli"), "-p", str(rig.port)]
    while subprocess.run([*cli, "info"], capture_output=True).stdout.count(b"state=online") < 2:
        if time.monotonic() - began > 60:
            raise SystemExit(subprocess.getoutput("tail -n 4 *.log"))
        time.sleep(0.1)
    ready = time.monotonic() - began
    sha = subprocess.check_output([*cli, "script", "load", BID_SCRIPT], text=True)
    rig.driver_env["SHA"] = sha.strip()
    time.sleep(2)
    return ready
