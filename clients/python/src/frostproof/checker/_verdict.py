"""Maps a manifest file and a bundle file to a verdict."""

from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Literal

from ._encoding import hash_object
from ._schema import (
    MAX_BUNDLE_BYTES,
    MAX_MANIFEST_BYTES,
    Bundle,
    Exclusion,
    Manifest,
    UnreadableError,
    read_document,
)
from ._steps import IncompleteManifestError, NotProvenError, verify_equivocation, verify_exclusion

Verdict = Literal["proven", "not_proven", "unchecked", "unreadable"]


@dataclass(frozen=True)
class Report:
    verdict: Verdict
    evidence_id: str | None
    """In hexadecimal. `None` if the verdict is `unreadable`."""
    details: list[str]
    """The proven statements, or the reason for any other verdict."""


def check_files(manifest_path: str | PathLike[str], bundle_path: str | PathLike[str]) -> Report:
    """Check the untrusted bundle at `bundle_path` against the keys at `manifest_path`."""
    try:
        bundle = read_document(Path(bundle_path), Bundle, MAX_BUNDLE_BYTES)
        manifest = read_document(Path(manifest_path), Manifest, MAX_MANIFEST_BYTES)
    except UnreadableError as error:
        return Report("unreadable", None, [str(error)])
    evidence_id = hash_object(bundle.evidence).hex()
    claim = bundle.evidence.get_claim()
    try:
        if isinstance(claim, Exclusion):
            statements = verify_exclusion(manifest, claim)
        else:
            statements = verify_equivocation(manifest, claim)
    except NotProvenError as error:
        return Report("not_proven", evidence_id, [str(error)])
    except IncompleteManifestError as error:
        advice = "Use the full manifest, or the extract that `frostproof evidence export` writes."
        return Report("unchecked", evidence_id, [str(error), advice])
    return Report("proven", evidence_id, statements)
