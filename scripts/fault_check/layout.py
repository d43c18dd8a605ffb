"""The machines, the special groups, the editions and the schedule of the fault check."""

import hashlib
import json
from pathlib import Path
from typing import Any

from nacl.signing import SigningKey

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
# In the order of the `--hosts` option.
MACHINES = ["g0", "g1", "g2", "g3", "g4", "c0", "c1", "c2", "s0", "s1", "s2", "s3", "s4", "load"]
ROLES = {"g": "gateway", "c": "coordinator", "s": "signer", "l": "load"}
TARGETS = {
    "all": MACHINES,
    "zone-0": ["g0", "g1", "c0"],
    **{role: [name for name in MACHINES if name[0] == prefix] for prefix, role in ROLES.items()},
}
BACKUP_MACHINE = "g2"
RECORDED_GROUP_COUNT = 192
DECLINING_GROUP = "group-191"
PAUSED_GROUP = "group-192"
RETIRED_GROUP = "group-193"
UNAPPROVED_GROUP = "group-198"
UNAPPROVED_REQUESTER = "client-1"
OLD_COORDINATOR, NEW_COORDINATOR = "coordinator-1", "coordinator-4"
# By serial: the node that leaves, the node that joins, and the node whose machine that one takes.
REPLACEMENTS = {
    2: (OLD_COORDINATOR, NEW_COORDINATOR, OLD_COORDINATOR),
    3: ("gateway-4", "gateway-5", "gateway-4"),
    4: ("gateway-0", None, "gateway-0"),
    5: (None, "gateway-6", "gateway-0"),
}
# A retired coordinator keeps its address in the manifest.
NEW_COORDINATOR_PORT = 6999
# A re-keyed gateway runs beside its predecessor, so its ports are higher by this offset.
REKEY_PORT_OFFSET = 100


def derive_key(name: str) -> SigningKey:
    return SigningKey(hashlib.sha256(name.encode()).digest())


def derive_public_key(name: str) -> str:
    return bytes(derive_key(name).verify_key).hex()


def offset_port(address: str) -> str:
    host, port = address.split(":")
    return f"{host}:{int(port) + REKEY_PORT_OFFSET}"


def build_edition(first_edition_path: Path, serial: int) -> Any:
    manifest = json.loads(first_edition_path.read_text()) | {"serial": serial}
    nodes = {node["name"]: node for node in manifest["gateways"] + manifest["coordinators"]}
    groups = {group["id"]: group for group in manifest["groups"]}

    def add_requester(name: str, group_ids: list[str]) -> None:
        manifest["requesters"].append({"name": name, "key": derive_public_key(name)})
        for group_id in group_ids:
            groups[group_id]["requesters"].append(name)

    groups[RETIRED_GROUP]["retired"] = True
    add_requester(UNAPPROVED_REQUESTER, [UNAPPROVED_GROUP])
    for old_name, new_name, model_name in map(REPLACEMENTS.__getitem__, range(2, serial + 1)):
        model = nodes[model_name]
        entry = model | {"name": new_name, "key": derive_public_key(new_name or "")}
        if model_name.startswith("coordinator"):
            address = f"{model['address'].split(':')[0]}:{NEW_COORDINATOR_PORT}"
            manifest["coordinators"].append(entry | {"address": address})
            model["retired"] = True
            continue
        if old_name and new_name:
            entry |= {key: offset_port(model[key]) for key in ("address", "replication_address")}
        if old_name:
            manifest["gateways"].remove(model)
            requester = next(item for item in manifest["requesters"] if item["name"] == old_name)
            requester |= {"retired": True, "former_gateway": "replaced"}
        if new_name:
            manifest["gateways"].append(entry)
            add_requester(new_name, list(groups))
    return manifest


def relocate_cluster(directory: Path) -> None:
    """Make a copy of the load machine's directory acceptable to the history checker."""
    cluster = json.loads((directory / "cluster.json").read_text())
    cluster |= {"directory": str(directory), "manifest": str(directory / "manifest.json")}
    (directory / "cluster.json").write_text(json.dumps(cluster))
    (directory / "final-state.json").touch()


def read_schedule() -> list[tuple[float, str, list[str]]]:
    lines = (PACKAGE_DIRECTORY / "schedule.txt").read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    return [(float(row[0]), row[1], row[2:]) for row in rows]
