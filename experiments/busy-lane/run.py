"""Runs the drill's lost gateway and lost quorum on one machine, with one gateway short of CPU."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from drill import machine, runs
from drill.__main__ import main as drill
from drill.timetable import OutsideStep, Timetable

CORES = {
    "ledger-1": "0",
    "ledger-2": "1",
    "ledger-3": "2",
    "gateway-1": "3",
    "gateway-2": "4",
    "accounts": "5",
    "client": "5-11",
}
ADDRESSES = {node: f"10.9.0.{number + 1}" for number, node in enumerate(CORES)}
RUN = "busy-lane"
LEAD_S = 12


def timetable() -> Timetable:
    t = Timetable(3, rate=1500)
    with t.storm():
        runs.lossy_network(t)
        runs.no_quorum(t)
    return t


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def make_hosts() -> None:
    shell("mkdir -p /run/netns && mount -t tmpfs none /run/netns")
    shell("ip link add switch up type bridge")
    for node, address in ADDRESSES.items():
        shell(f"ip netns add {node}")
        peer = f"peer name eth0 mtu 60000 netns {node}"
        shell(f"ip link add {node} up mtu 60000 master switch type veth {peer}")
        shell(f"ip -n {node} addr add {address}/24 dev eth0")
        shell(f"ip -n {node} link set eth0 up && ip -n {node} link set lo up")
        chain = "add chain inet faults in { type filter hook input priority 0; }"
        shell(f"ip netns exec {node} nft 'add table inet faults; {chain}'")


def inflict(step: OutsideStep) -> None:
    drop = "add rule inet faults in iif eth0 {} drop"
    rule = {
        "lossy_network": drop.format("numgen random mod 100 lt 3"),
        "partition": drop.format(f"ip saddr {ADDRESSES['ledger-1']}-{ADDRESSES['ledger-3']}"),
    }.get(step.fault, "flush chain inet faults in")
    for node in timetable().ledgers if step.fault == "partition" else CORES:
        subprocess.Popen(["ip", "netns", "exec", node, "nft", rule])


def on_each(gavel: str, folder: Path, *words: str) -> list["subprocess.Popen[bytes]"]:
    hosts = ",".join(f"{node}={address}" for node, address in ADDRESSES.items())
    started = []
    for node, cores in CORES.items():
        line = ["ip", "netns", "exec", node, "taskset", "-c", cores, sys.executable, __file__, RUN]
        line += [*words, "--hosts", hosts, "--host", ADDRESSES[node], "--gavel", gavel]
        line += [f"--secrets={folder}/secrets", f"--token-file={folder}/token"]
        line += [f"--{name}={folder}/{name}/{node}" for name in ("disk", "witness", "work", "out")]
        started.append(subprocess.Popen(line))
    return started


def finish(processes: list["subprocess.Popen[bytes]"]) -> None:
    for process in processes:
        process.wait()


def compete(niceness: str, seconds: float) -> None:
    """A busy loop in a scheduling group of its own, on the surviving gateway's core."""
    loop = f"echo {niceness} >/proc/self/autogroup; while :; do :; done"
    line = ["taskset", "-c", CORES["gateway-2"], "timeout", str(seconds), "sh", "-c", loop]
    subprocess.Popen(line, start_new_session=True)


def play(gavel: str, niceness: str) -> int:
    folder = Path(tempfile.mkdtemp(prefix=RUN))
    shell(f"{gavel} secrets {folder}/secrets")
    shell(f"{gavel} token checker --role admin --secrets {folder}/secrets >{folder}/token")
    make_hosts()
    try:
        finish(on_each(gavel, folder, "found"))
        start = time.time() + LEAD_S
        compete(niceness, LEAD_S + timetable().now)
        following = on_each(gavel, folder, "follow", f"--start={start}")
        for step in timetable().outside:
            time.sleep(max(0, start + step.at - time.time()))
            inflict(step)
        finish(following)
    finally:
        finish(on_each(gavel, folder, "stop"))
    print("records and logs are in", folder)
    return subprocess.run([sys.executable, __file__, RUN, "report", folder / "out"]).returncode


if __name__ == "__main__":
    runs.RUNS[RUN] = timetable
    machine.AFTERMATH_S = 5
    sys.exit(drill() if sys.argv[1] == RUN else play(os.path.abspath(sys.argv[1]), sys.argv[2]))
