"""What a case leaves behind to explain a failure. `tests/run` names a folder in EVIDENCE, and keeps it only if the case fails."""

import json
import os
from collections.abc import Iterable
from pathlib import Path
from typing import IO

FOLDER = os.environ.get("EVIDENCE")


def output(name: str) -> IO[bytes]:
    """A file for what a program prints."""
    return open(Path(FOLDER, f"{Path(name).name}.log") if FOLDER else os.devnull, "ab")


def keep(name: str, rows: Iterable[object]) -> None:
    with output(name) as file:
        file.writelines(json.dumps(row, default=repr).encode() + b"\n" for row in list(rows))
