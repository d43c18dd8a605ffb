"""Prints the CPU time by role and function in the intervals around the restarts of `mass-restart`.

Usage, in the same boot as the run:
    perf record -k monotonic -e cpu-clock -F 999 -o FILE \\
        frostproof-lab run mass-restart --dir DIRECTORY
    stages.py FILE DIRECTORY
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

perf_file, directory = sys.argv[1], Path(sys.argv[2])
zero_s = int((directory / "time-zero").read_text()) / 1000 - (time.time() - time.monotonic())
nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
INTERVALS = {
    "start-up": (-1000, -7),
    "no fault": (0, 3),
    "coordinators down": (3, 6),
    "coordinators return": (6, 13),
    "signers down": (16, 19),
    "signers return": (19, 22),
}
CLASSES = {
    "curve": "curve25519|frostproof_frost|ed25519",
    "TLS": "rustls|ring_|ring::|graviola|aws_lc|x25519|fiat",
    "hash": "sha2|Hash::digest",
    "decode": "serde|borsh|manifest|FromStr|hex",
}
command = ["perf", "script", "-i", perf_file, "-F", "pid,time,ip,sym"]
lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
samples = [([*line.split(None, 3), ""])[:4] for line in lines]
roles = {str(node["pid"]): node["role"] for node in nodes}
roles[samples[0][0]] = "lab"
for pid, _, _, symbol in samples:
    # cluster.json has only the last process of each node.
    if match := re.search("frostproof_(signer|coordinator)::", symbol):
        roles.setdefault(pid, match[1])
for name, (start_s, end_s) in INTERVALS.items():
    totals, symbols = defaultdict(Counter), Counter()
    for pid, at, address, symbol in samples:
        if start_s <= float(at[:-1]) - zero_s < end_s:
            classes = (label for label, pattern in CLASSES.items() if re.search(pattern, symbol))
            label = "kernel" if address.startswith("ffff") else next(classes, "other")
            totals[roles.get(pid, "unknown")][label] += 1
            symbols[roles.get(pid), symbol[:110]] += 1
    print(f"\n{name}, ms of CPU time")
    for role, counts in sorted(totals.items()):
        print(f"  {role:12} {counts.total():6}", dict(counts.most_common()))
    for (role, symbol), count in symbols.most_common(12):
        print(f"    {count:6} {role} {symbol}")
