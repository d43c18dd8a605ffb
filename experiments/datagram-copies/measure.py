"""Runs a lab scenario with two thirds of the signers behind a link that drops real packets."""

import argparse
import ctypes
import fcntl
import json
import os
import signal
import struct
import subprocess
import tempfile
import time
from pathlib import Path

CLONE_NEWNS, CLONE_NEWNET = 0x00020000, 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
SIDES = {"near": ["10.7.0.1"], "far": ["10.7.0.2", "10.7.0.3"]}
WARM_UP_S = 5


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_side(side: str, options: argparse.Namespace) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"uplink", IFF_TUN | IFF_NO_PI))
    run_shell(
        f"ip netns add {side} && ip link set uplink netns {side} && ip -n {side} link set lo up"
    )
    for host in SIDES[side]:
        run_shell(f"ip -n {side} address add {host}/24 dev uplink")
    run_shell(f"ip -n {side} link set uplink mtu {options.mtu} txqueuelen 10000 up")
    run_shell(
        f"ip -n {side} route change 10.7.0.0/24 dev uplink proto kernel"
        f" congctl {options.congestion} {options.route}"
    )
    for setting in options.sysctl:
        run_shell(f"ip netns exec {side} sysctl -w {setting}")
    return device


def read_counters() -> list[int]:
    """Returns the packets and bytes on the link, and the UDP datagrams among them."""
    link = json.loads(run_shell("ip -n near -s -j link show uplink"))[0]["stats64"]
    datagram_count = sum(
        int(run_shell(f"ip netns exec {side} grep Udp: /proc/net/snmp").splitlines()[1].split()[4])
        for side in SIDES
    )
    return [
        link["rx"]["packets"] + link["tx"]["packets"],
        link["rx"]["bytes"] + link["tx"]["bytes"],
        datagram_count,
    ]


def read_cpu_seconds(supervisors: list[subprocess.Popen[bytes]]) -> float:
    lists = (
        path
        for process in supervisors
        for path in Path(f"/proc/{process.pid}/task").glob("*/children")
    )
    stats = (
        Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        for path in lists
        for pid in path.read_text().split()
    )
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def measure(directory: Path, options: argparse.Namespace, scenario: list[str]) -> None:
    lab = f"{options.bin_dir}/frostproof-lab"
    devices = [create_side(side, options) for side in SIDES]
    run_shell(f"cc -O2 -o {directory}/forward {Path(__file__).with_name('forward.c')}")
    settings = [
        *devices,
        options.round_trip_ms / 2,
        options.jitter_ms / 2,
        options.loss,
        options.burst_ms,
    ]
    forwarder = subprocess.Popen(
        [directory / "forward", *map(str, settings)], pass_fds=devices, process_group=0
    )
    os.setpriority(os.PRIO_PGRP, forwarder.pid, -20)
    (directory / "hosts").write_text("10.7.0.1\n10.7.0.2 signer\n10.7.0.3 signer\n")
    supervisors = []
    try:
        for host in ["load", *SIDES["near"], *SIDES["far"]]:
            subprocess.run(
                [
                    lab,
                    "run",
                    *scenario,
                    "--prepare",
                    "--dir",
                    directory / host,
                    "--hosts",
                    directory / "hosts",
                    "--host",
                    host,
                ],
                check=True,
            )
        for side, hosts in SIDES.items():
            for host in hosts:
                command = [
                    "ip",
                    "netns",
                    "exec",
                    side,
                    lab,
                    "up",
                    "--dir",
                    directory / host,
                    "--host",
                    host,
                ]
                supervisors.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        for process in supervisors:
            assert process.stdout
            assert b"ready" in process.stdout.readline()
        command = [
            "ip",
            "netns",
            "exec",
            "near",
            lab,
            "run",
            *scenario,
            "--attach",
            "--dir",
            directory / "load",
            "--json",
            directory / "report.json",
        ]
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        time.sleep(WARM_UP_S - 1)
        os.killpg(forwarder.pid, signal.SIGUSR1)
        counters, cpu_s = read_counters(), read_cpu_seconds(supervisors)
        status = load.wait()
        cpu_s = read_cpu_seconds(supervisors) - cpu_s
        packets, byte_count, datagrams = (
            end - start for start, end in zip(counters, read_counters(), strict=True)
        )
        report = json.loads((directory / "report.json").read_text())
        figures, seconds = report["figures"], report["load"]["latency_by_second"]
        print("p99 by second:", *(f"{second['p99_ms'] or 0:.0f}" for second in seconds))
        names = [
            "latency.p50_ms",
            "latency.p99_ms",
            "latency.p999_ms",
            "release_latency.p50_ms",
            "release_latency.max_ms",
            "attempts_per_signature",
        ]
        print(
            *(f"{name}={figures[name]:.4g}" for name in names if figures.get(name) is not None),
            end=" ",
        )
        print(
            f"cpu_s={cpu_s:.1f} packets={packets} mb={byte_count / 1e6:.0f}"
            f" datagrams={datagrams} status={status}"
        )
    finally:
        for process in [*supervisors, forwarder]:
            process.terminate()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Further arguments go to `frostproof-lab run`."
    )
    parser.add_argument("--bin-dir", required=True)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--jitter-ms", type=float, default=10)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--burst-ms", type=float, default=0)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--congestion", default="cubic")
    parser.add_argument("--route", default="", help="options of `ip route`, such as `initcwnd 100`")
    parser.add_argument("--sysctl", action="append", default=[])
    options, scenario = parser.parse_known_args()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise SystemExit(f"unshare failed: {os.strerror(ctypes.get_errno())}")
    run_shell("mount --make-rprivate / && mkdir -p /run/netns && mount -t tmpfs netns /run/netns")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_shell(f"mount -t tmpfs -o size=8g data {directory}")
        try:
            measure(Path(directory), options, scenario)
        finally:
            run_shell(f"umount --lazy {directory}")


main()
