#!/usr/bin/env python3
"""Has a `tutti` that has `--left-over` write the fixture of left_over.rs.   usage: make_left_over.py OLD_TUTTI NAME

Never make the fixture again with a later program.
"""

import fcntl
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import termios
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
CRATES = HERE.parents[3]
PAYMENTS = CRATES / "payments/tests/fixtures/bn254"
PIPE_BYTES = 4096


def main(program: str, name: str) -> None:
    tutti = Path(program).resolve()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        shutil.copy(PAYMENTS / "accounts.json", ".")
        run(f"{tutti} setup --curve bn254 --slices 1 --rows-log2 15 --insecure-test-keys")
        first, second, third = (json.dumps(one) for one in json.loads((PAYMENTS / "payments.json").read_text()))
        pack = f"{tutti} payments pack --state state - --left-over payments"
        run(f"{pack} --genesis accounts.json --out batch", first + second)
        kill_at_the_seal(f"{pack} --out -", Path("payments").read_text() + third, Path("payments.sealing"))

        shutil.copy(CRATES / "circom/tests/circuits/fees.circom", ".")
        run(f"node {CRATES.parent}/tests/js/node_modules/circom2/cli.js fees.circom --O1 --r1cs --wasm --sym")
        run(f"{tutti} setup --dir circom --circuit fees.r1cs --steps 1 --insecure-test-keys")
        pack = f"{tutti} circom pack --dir circom - --left-over steps"
        run(f"{pack} --out batch", '{"step_in": [50], "batch_constants": [3, 10]} {"amount": 1} {"amount": 2}')
        steps = '{"step_in": [51], "batch_constants": [3, 10]}' + Path("steps").read_text() + '{"amount": 4}'
        kill_at_the_seal(f"{pack} --out -", steps, Path("steps.sealing"))

        names = sorted(path.name for start in ("state", "payments", "steps") for path in Path().glob(f"{start}*"))
        run(f"tar -czf {HERE}/{name}-left-over.tar.gz {' '.join(names)}")


def run(command: str, text: str = "") -> None:
    subprocess.run(command.split(), input=text, text=True, check=True)


def kill_at_the_seal(command: str, text: str, sealing: Path) -> None:
    """The packer stops at its last write, since its output is a pipe that has been filled up."""
    batch, output = os.pipe()
    source, producer = os.pipe()
    fcntl.fcntl(output, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    with subprocess.Popen(command.split(), stdin=source, stdout=output) as packer:
        os.write(producer, text.encode())
        time.sleep(3)
        (unread,) = struct.unpack("i", fcntl.ioctl(batch, termios.FIONREAD, bytes(4)))
        os.write(output, bytes(PIPE_BYTES - unread))
        os.close(producer)
        time.sleep(3)
        packer.kill()
    assert sealing.exists(), "the packer was not at its seal; try again on a quieter machine"


if __name__ == "__main__":
    main(*sys.argv[1:])
