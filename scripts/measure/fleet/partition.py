"""Drops the nodes' packets in this machine's kernel, in both directions and without a reset.

Unlike a change of the network, that takes effect at a known time.
"""

import json
import socket
import subprocess

NODE_PORTS = "7000-16383"
SINK_DEVICE = "lab-sink"
SINK_TABLE = 7000


class Partition:
    def __init__(self, peer_host: str) -> None:
        """Prepares to disconnect the interface that leads to `peer_host`."""
        command = ["ip", "-json", "route", "get", socket.gethostbyname(peer_host)]
        [route] = json.loads(subprocess.check_output(command))
        self.rules = [
            f"{rule} ipproto tcp {port_field} {NODE_PORTS}"
            for rule in [
                f"pref 1 iif {route['dev']} blackhole",
                f"pref 3 iif lo table {SINK_TABLE}",
            ]
            for port_field in ["sport", "dport"]
        ]
        if SINK_DEVICE not in dict(socket.if_nameindex()).values():
            # Unlike a blackhole route, a device without a reader returns no error to the sender.
            run_ip_commands(
                f"tuntap add {SINK_DEVICE} mode tun",
                f"link set {SINK_DEVICE} mtu 65000 up",
                f"route add default dev {SINK_DEVICE} src {route['prefsrc']} table {SINK_TABLE}",
                "rule add pref 2 table local",
                "rule del pref 0",
            )

    def start(self) -> None:
        run_ip_commands(*(f"rule add {rule}" for rule in self.rules))

    def stop(self) -> None:
        run_ip_commands(*(f"rule del {rule}" for rule in self.rules))


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
