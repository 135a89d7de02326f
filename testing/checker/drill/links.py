"""Delays, loses or chokes what this machine sends to some others.

Not every kernel has netem, so the packets are routed into a TUN device and sent on from there. The
device and its routes go when this process does.
"""

import fcntl
import json
import os
import random
import socket
import struct
import subprocess
import time
from queue import SimpleQueue
from threading import Thread
from typing import NamedTuple

DEVICE = "drill"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
DESTINATION = slice(16, 20)
LONGEST_QUEUE_S = 4


class Conditions(NamedTuple):
    delay_s: float = 0
    loss: float = 0
    bytes_a_second: float = float("inf")


def _ip(*words: str) -> bytes:
    return subprocess.check_output(["ip", *words])


class Links:
    def __init__(self, neighbour: str) -> None:
        """`neighbour` is the address of any other machine."""
        (route,) = json.loads(_ip("-json", "route", "get", neighbour))
        self._source: str = route["prefsrc"]
        self._impaired: dict[str, Conditions] = {}
        self._delayed: SimpleQueue[tuple[float, bytes, str]] = SimpleQueue()
        self._out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self._out.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, route["dev"].encode())
        self._tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tun, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
        _ip("link", "set", DEVICE, "up")
        for work in (self._take, self._send_on):
            Thread(target=work, daemon=True).start()

    def impair(self, address: str, conditions: Conditions) -> None:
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
                self._delayed.put((busy_until + link.delay_s, packet, address))

    def _send_on(self) -> None:
        while True:
            due, packet, address = self._delayed.get()
            time.sleep(max(0, due - time.monotonic()))
            self._out.sendto(packet, (address, 0))
