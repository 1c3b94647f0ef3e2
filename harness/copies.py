"""The ledger's copies as files: where a body lies, whether the copies are level, and what a power cut leaves of them."""

import fcntl
import os
import re
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

# What every copy must come to have. A copy may keep or drop old states as it likes.
SHARED = ("chain/label", "chain/eras/*", "chain/packs/*/*.index", "chain/packs/*/*.entries", "chain/bodies/**/*")
PART = re.compile(rb"(?:\d{12}|seal)-[0-9a-f]{64}")  # How a bundle's index names a chunk or a seal.
DISK_BYTES = 2 << 30
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, and its flag.


def contents(folder: Path) -> dict[Path, bytes]:
    """Every file of a folder that may be changing."""
    found = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                found[Path(parent, name)] = Path(parent, name).read_bytes()
    return found


def places_of(text: bytes, folder: Path) -> list[tuple[Path, int]]:
    """Each file under `folder` that has `text`, and where."""
    return [(path, content.find(text)) for path, content in sorted(contents(folder).items()) if text in content]


def flip(path: Path, at: int, mask: bytes) -> None:
    """A file that has gone meanwhile needs no damage."""
    with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(a ^ b for a, b in zip(os.pread(file.fileno(), len(mask), at), mask)), at)


def objects_of(copy: Path) -> set[Path]:
    """Of the log, only the latest era counts, since a repair sets an earlier era's losers aside."""
    while True:
        with suppress(FileNotFoundError):
            latest = sorted(copy.glob("chain/log/*"), key=lambda era: (len(era.name), era.name))[-1:]
            paths = [path for pattern in SHARED for path in copy.glob(pattern)]
            paths += [path for era in latest for path in era.iterdir()]
            files = [path for path in paths if path.is_file() and not path.name.startswith(".")]
            return {name.relative_to(copy) for file in files for name in objects_in(file)}


def objects_in(file: Path) -> list[Path]:
    """A mirror keeps a body's parts in one bundle."""
    if not file.name.endswith("-bundle"):
        return [file]
    return [file.with_name(part.decode()) for part in PART.findall(file.read_bytes())]


def become_level(copies: list[Path]) -> Callable[[], set[Path]]:
    """Returns a look at what has been in some copies and not in others at every look. Writes under way drop out of that."""
    lacking = None

    def look() -> set[Path]:
        nonlocal lacking
        held = [objects_of(copy) for copy in copies]
        uneven = set.union(*held) - set.intersection(*held)
        lacking = uneven if lacking is None else lacking & uneven
        return lacking

    return look


@cache
def can_cut_power() -> bool:
    if not shutil.which("mkfs.ext4"):
        return False
    with tempfile.NamedTemporaryFile() as image, tempfile.TemporaryDirectory() as folder:
        make_disk(Path(image.name), Path(folder))
        command = ["unshare", "--mount", "mount", "-o", "loop", image.name, folder]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0


def make_disk(image: Path, folder: Path) -> None:
    with open(image, "wb") as file:
        file.truncate(DISK_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-F", "-E", "lazy_journal_init=1", "-d", folder, image], check=True)


@contextmanager
def on_disks_of_their_own(folders: list[Path]) -> Iterator[None]:
    """Moves each folder to a file system in a file, and back. No node may run at either moment.

    The kernel writes nothing there for minutes unless it is asked to, so a power cut loses all that was not synced.
    """
    for folder in folders:
        make_disk(folder.with_suffix(".img"), folder)
        plug_in(folder)
        (folder / "lost+found").rmdir()
        subprocess.run(["sync", "--file-system", folder], check=True)
    yield
    for folder in folders:
        subprocess.run(["cp", "-a", folder, folder.with_suffix(".moved")], check=True)
        subprocess.run(["umount", folder], check=True)
        shutil.rmtree(folder)
        folder.with_suffix(".moved").rename(folder)
        folder.with_suffix(".img").unlink()


def plug_in(folder: Path) -> None:
    subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", folder.with_suffix(".img"), folder], check=True)


def cut_power(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
    os.close(descriptor)


def restore_power(folder: Path) -> None:
    subprocess.run(["umount", folder], check=True)
    plug_in(folder)
