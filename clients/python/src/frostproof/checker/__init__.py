"""An offline checker for evidence bundles that follows docs/evidence.md.

It shares no code with the Rust checker. Section and step numbers refer to that document.
"""

from ._verdict import Report, Verdict, check_files

__all__ = ["Report", "Verdict", "check_files"]
