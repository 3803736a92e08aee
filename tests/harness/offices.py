"""Word-processor files: zip archives, in which only the text differs from one to the next."""

import io
import random
import zipfile
from pathlib import Path


def prose(seed: str, words: int) -> str:
    dice = random.Random(seed)
    return " ".join("".join(dice.choices("etaoinshrdlucm", k=dice.randint(2, 9))) for _ in range(words))


def document(text: str) -> bytes:
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as parts:
        for name, part in (("word/styles.xml", prose("styles", 600)), ("word/document.xml", text)):
            parts.writestr(zipfile.ZipInfo(name), part, zipfile.ZIP_DEFLATED)
    return archive.getvalue()


def text_of(data: bytes) -> str:
    return zipfile.ZipFile(io.BytesIO(data)).read("word/document.xml").decode()


def save(file: Path, text: str) -> None:
    """Saves as office programs do, by way of a new file."""
    draft = file.with_name(".goutputstream-1")
    draft.write_bytes(document(text))
    draft.rename(file)
