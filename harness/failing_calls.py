"""Runs an unchanged program, lists its calls on the files in one folder, and makes one of those calls fail with EIO.

A seccomp filter stops the program at each file call, and a thread here lets the call go on, or answers it. That needs Linux 5.5.
"""

import ctypes
import errno
import fcntl
import os
import platform
import re
import select
import socket
import struct
import subprocess
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

# How a call names its file: by a descriptor, by a path, or by a folder's descriptor and a path.
FD, PATH, AT = "fd", "path", "at"
# Each kind of call, with its numbers on x86-64 and on AArch64.
CALLS: list[tuple[str, str, list[int], list[int]]] = [
    ("open", PATH, [2], []),
    ("open", AT, [257], [56]),
    ("stat", PATH, [4, 6, 21], []),
    ("stat", AT, [262, 332], [79, 291]),
    ("stat", FD, [5, 138], [80, 44]),
    ("readlink", PATH, [89], []),
    ("readlink", AT, [267], [78]),
    ("list", FD, [217], [61]),
    ("read", FD, [0, 17], [63, 67]),
    ("write", FD, [1, 18, 77], [64, 68, 46]),
    ("sync", FD, [74, 75], [82, 83]),
    ("lock", FD, [73], [32]),
    ("rename", PATH, [82, 86], []),
    ("rename", AT, [264, 265, 316], [37, 38, 276]),
    ("delete", PATH, [84, 87], []),
    ("delete", AT, [263], [35]),
    ("mkdir", PATH, [83], []),
    ("mkdir", AT, [258], [34]),
]
IS_ARM = platform.machine() == "aarch64"
BY_NUMBER = {number: (kind, form) for kind, form, *numbers in CALLS for number in numbers[IS_ARM]}
SECCOMP = 277 if IS_ARM else 317
RECEIVE, SEND, AT_FDCWD = 0xC0502100, 0xC0182101, -100
# Parts of names that differ from run to run.
RANDOM = re.compile(r"(?<=\.tmp)\w{6}|(?<![0-9a-f])(?:[0-9a-f]{32}|0*1\d{12})(?![0-9a-f])")
# A mirror has over a hundred spare files, of two kinds. The calls on all of one kind count as calls on one file.
SPARE = re.compile(r"(?<=spare-files/#/)\d+|(?<=spare-files/#/chain\+log\+)[\d+]+")
LIBC = ctypes.CDLL(None, use_errno=True)


class Fault(NamedTuple):
    """The call of this kind on this file that has `earlier` such calls before it. A lasting fault takes the later ones too."""

    kind: str
    name: str
    earlier: int
    is_lasting: bool = False

    def __str__(self) -> str:
        return f"{self.kind} {self.earlier + 1}{' and all later' * self.is_lasting} of {self.name}"


class Traced:
    """A process, with `calls`, which counts its calls by their kind and their file under `root`."""

    def __init__(self, argv: list[str], root: Path, fault: Fault | None, **options: Any) -> None:
        self.root, self.fault, self.has_failed = root.resolve(), fault, False
        self.calls: Counter[tuple[str, str]] = Counter()
        ours, theirs = socket.socketpair()
        self.thread = threading.Thread(target=self.serve, args=(ours,), daemon=True)
        self.thread.start()
        with theirs:
            # The child takes no lock that another thread could hold.
            self.process = subprocess.Popen(argv, preexec_fn=lambda: stop_at_file_calls(theirs), **options)  # noqa: PLW1509

    def serve(self, channel: socket.socket) -> None:
        with channel:
            [listener] = socket.recv_fds(channel, 1, 1)[1]
        poll = select.poll()
        poll.register(listener, select.POLLIN)
        while poll.poll()[0][1] & select.POLLIN:
            with suppress(FileNotFoundError, InterruptedError):  # The caller has been killed.
                call = bytearray(80)
                fcntl.ioctl(listener, RECEIVE, call)
                token, pid, _, number, _, _, first, second = struct.unpack_from("QIIiIQQQ", call)
                fails = self.note(pid, number, first, second)
                fcntl.ioctl(listener, SEND, struct.pack("QqiI", token, 0, -errno.EIO * fails, not fails))
        os.close(listener)

    def note(self, pid: int, number: int, first: int, second: int) -> bool:
        """Counts a call, and says whether it must fail."""
        kind, form = BY_NUMBER[number]
        try:
            descriptor = AT_FDCWD if form == PATH else ctypes.c_int(first).value
            base = os.readlink(f"/proc/{pid}/{'cwd' if descriptor == AT_FDCWD else f'fd/{descriptor}'}")
            rest = "" if form == FD else text_at(pid, first if form == PATH else second)
            name = RANDOM.sub("#", str(Path(os.path.normpath(os.path.join(base, rest))).relative_to(self.root)))
            name = SPARE.sub("#", name)
        except (OSError, ValueError):
            return False
        earlier, fault = self.calls[kind, name], self.fault
        self.calls[kind, name] += 1
        is_aimed_at = fault is not None and (fault.kind, fault.name) == (kind, name)
        fails = is_aimed_at and (earlier == fault.earlier or (fault.is_lasting and earlier > fault.earlier))
        self.has_failed |= fails
        return fails


def text_at(pid: int, address: int) -> str:
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.fsdecode(os.pread(memory.fileno(), 4096, address).partition(b"\0")[0])


def stop_at_file_calls(channel: socket.socket) -> None:
    """Installs the filter in this process, and sends its listener."""
    load_number, jump_if_equal, answer, allow, notify = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
    tests = [(jump_if_equal, len(BY_NUMBER) - index, 0, number) for index, number in enumerate(BY_NUMBER)]
    steps = [(load_number, 0, 0, 0), *tests, (answer, 0, 0, allow), (answer, 0, 0, notify)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    no_new_privileges, set_filter, with_listener = 38, 1, 8
    LIBC.prctl(no_new_privileges, 1, 0, 0, 0)
    listener = LIBC.syscall(SECCOMP, set_filter, with_listener, struct.pack("HP", len(steps), ctypes.addressof(code)))
    if listener < 0:
        raise OSError(ctypes.get_errno(), "cannot install a seccomp filter")
    socket.send_fds(channel, [b"!"], [listener])
    os.close(listener)
