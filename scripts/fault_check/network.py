"""A network namespace for each machine, joined by TUN devices that can drop and delay packets."""

import ctypes
import fcntl
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections import deque

import layout

HOSTS = [f"10.7.0.{index + 1}" for index in range(len(layout.MACHINES))]
MTU_BYTES = 65000
# Of linux/sched.h and linux/if_tun.h.
CLONE_NEWNS, CLONE_NEWNET = 0x00020000, 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
IPV4_DESTINATION_FIELD = slice(16, 20)


class Network:
    """Moves this process into private namespaces, so that nothing outlasts it. Needs root."""

    def __init__(self) -> None:
        count = len(HOSTS)
        self.is_dropped = multiprocessing.RawArray(ctypes.c_bool, count * count)
        self.delays_s = multiprocessing.RawArray(ctypes.c_double, count)
        self.loss_rates = multiprocessing.RawArray(ctypes.c_double, count)
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
            raise SystemExit(f"unshare failed: {os.strerror(ctypes.get_errno())}")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        os.makedirs("/run/netns", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "netns", "/run/netns"], check=True)
        self.devices = list(map(create_namespace, layout.MACHINES, HOSTS))
        context = multiprocessing.get_context("fork")
        for index in range(count):
            context.Process(target=self._forward_packets, args=[index], daemon=True).start()

    def drop_packets(self, sources: list[str], destinations: list[str]) -> None:
        indexes = (map(layout.MACHINES.index, side) for side in (sources, destinations))
        for source, destination in itertools.product(*indexes):
            self.is_dropped[source * len(HOSTS) + destination] = True

    def heal_partitions(self) -> None:
        self.is_dropped[:] = [False] * len(self.is_dropped)

    def impair_egress(self, name: str, delay_ms: float, loss_percent: float) -> None:
        self.delays_s[layout.MACHINES.index(name)] = delay_ms / 1000
        self.loss_rates[layout.MACHINES.index(name)] = loss_percent / 100

    def _forward_packets(self, source: int) -> None:
        indexes = {socket.inet_aton(host): index for index, host in enumerate(HOSTS)}
        device = self.devices[source]
        queue: deque[tuple[float, int, bytes]] = deque()
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
            if select.select([device], [], [], timeout_s)[0]:
                packet = os.read(device, MTU_BYTES)
                destination = indexes.get(packet[IPV4_DESTINATION_FIELD])
                if destination is not None and random.random() >= self.loss_rates[source]:
                    queue.append((time.monotonic() + self.delays_s[source], destination, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, destination, packet = queue.popleft()
                if not self.is_dropped[source * len(HOSTS) + destination]:
                    os.write(self.devices[destination], packet)


def create_namespace(name: str, host: str) -> int:
    """Returns the descriptor of the namespace's only device."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"uplink", IFF_TUN | IFF_NO_PI))
    for command in [
        f"netns add {name}",
        f"link set uplink netns {name}",
        f"-netns {name} link set lo up",
        f"-netns {name} address add {host}/24 dev uplink",
        f"-netns {name} link set uplink mtu {MTU_BYTES} txqueuelen 10000 up",
    ]:
        subprocess.run(["ip", *command.split()], check=True)
    return device
