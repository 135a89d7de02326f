"""Delays, loses or chokes what this machine sends to some others.

Not every kernel has netem, so the packets are routed into a TUN device and sent on from there. The
device and its routes go when this process does.

As a program, it takes a JSON object of addresses and their conditions, and keeps those until killed.
"""

import fcntl
import json
import os
import random
import socket
import struct
import subprocess
import sys
import time
from queue import SimpleQueue
from threading import Event, Thread
from typing import NamedTuple

DEVICE = "drill"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DESTINATION = slice(16, 20)
LONGEST_QUEUE_S = 4


class Conditions(NamedTuple):
    delay_s: float = 0
    loss: float = 0
    bytes_a_second: float = float("inf")
    jitter_s: float = 0  # Up to this much more delay. No packet overtakes another.


def _ip(*words: str) -> bytes:
    return subprocess.check_output(["ip", *words])


class Links:
    def __init__(self, neighbour: str) -> None:
        """`neighbour` is the address of any other machine."""
        (route,) = json.loads(_ip("-json", "route", "get", neighbour))
        self._source: str = route["prefsrc"]
        self._impaired: dict[str, Conditions] = {}
        self._delayed: dict[str, SimpleQueue[tuple[float, bytes]]] = {}
        self._out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self._out.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, route["dev"].encode())
        self._tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tun, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
        _ip("link", "set", DEVICE, "up")
        Thread(target=self._take, daemon=True).start()

    def impair(self, address: str, conditions: Conditions) -> None:
        if address not in self._delayed:
            self._delayed[address] = SimpleQueue()
            Thread(target=self._send_on, args=(address,), daemon=True).start()
        self._impaired[address] = conditions
        _ip("route", "replace", address, "dev", DEVICE, "src", self._source)

    def mend(self, address: str) -> None:
        _ip("route", "delete", address, "dev", DEVICE)
        self._impaired[address] = Conditions()

    def _take(self) -> None:
        busy_until = 0.0
        while True:
            packet = os.read(self._tun, 65536)
            now, address = time.monotonic(), socket.inet_ntoa(packet[DESTINATION])
            link = self._impaired.get(address)
            if link and random.random() >= link.loss and busy_until < now + LONGEST_QUEUE_S:
                busy_until = max(busy_until, now) + len(packet) / link.bytes_a_second
                due = busy_until + link.delay_s + random.uniform(0, link.jitter_s)
                self._delayed[address].put((due, packet))

    def _send_on(self, address: str) -> None:
        while True:
            due, packet = self._delayed[address].get()
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            self._out.sendto(packet, (address, 0))


if __name__ == "__main__":
    far = json.loads(sys.argv[1])
    links = Links(next(iter(far)))
    for far_address, values in far.items():
        links.impair(far_address, Conditions(*values))
    Event().wait()
