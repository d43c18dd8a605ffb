"""Measures this machine's clock against another's, with ICMP timestamp requests (RFC 792)."""

import socket
import struct
import time

DAY_MS = 86_400_000
SAMPLE_COUNT = 8
MAX_REQUEST_COUNT = 60
TIMESTAMP_REQUEST, TIMESTAMP_REPLY = 13, 14
MESSAGE = struct.Struct("!BBHHHIII")


def measure_clock_offset(host: str) -> tuple[float, float]:
    """Returns the shortest round trip to `host`, and its clock less this one, in seconds."""
    samples = []
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as icmp:
        icmp.settimeout(1)
        icmp.connect((host, 0))
        for sequence in range(MAX_REQUEST_COUNT):
            checksum = 0xFFFF - (TIMESTAMP_REQUEST << 8) - sequence
            sent_s = time.time()
            icmp.send(MESSAGE.pack(TIMESTAMP_REQUEST, 0, checksum, 0, sequence, 0, 0, 0))
            try:
                remote_ms = receive_timestamp(icmp, sequence)
            except TimeoutError:
                continue
            round_trip_s = time.time() - sent_s
            offset_ms = remote_ms - (sent_s + round_trip_s / 2) * 1000
            samples.append((round_trip_s, ((offset_ms + DAY_MS / 2) % DAY_MS - DAY_MS / 2) / 1000))
            if len(samples) == SAMPLE_COUNT:
                return min(samples)
    raise TimeoutError(f"{host} answered {len(samples)} of {MAX_REQUEST_COUNT} timestamp requests")


def receive_timestamp(icmp: socket.socket, sequence: int) -> int:
    while True:
        kind, _, _, _, reply_sequence, _, _, ms = MESSAGE.unpack(icmp.recv(1500)[-MESSAGE.size :])
        if (kind, reply_sequence) == (TIMESTAMP_REPLY, sequence):
            return int(ms)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0.0, unix_s - time.time()))
