#!/usr/bin/env python3
"""Holds a ceremony, makes keys from it and audits them, and prints what each step cost.

usage: ceremony.py DIR CURVE SLICES ROWS_LOG2 CONTRIBUTIONS THREADS [the circuit's flags]
The processor time for each point is what scales: docs/protocol/CEREMONY.md's core-hours are that times its points.
DIR is left with the ceremony and the keys, for `tutti up --dir DIR`.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

TUTTI = os.environ.get("TUTTI", Path(__file__).resolve().parents[1] / "target/release/tutti")


def processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run(points, *arguments):
    """Runs a command, and prints a line for each step that it reports and for the whole."""

    def report(what, wall, processor, more=""):
        each = processor / points * 1e6
        print(f"{what:44} {wall:8.1f} s {processor:9.1f} core-s {each:7.2f} us a point{more}", flush=True)

    start = step_start = time.monotonic()
    child = subprocess.Popen([TUTTI, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    step_used, said = 0, []
    for line in child.stderr:
        said.append(line)
        if line.endswith("…\n"):
            step_start, step_used = time.monotonic(), processor_seconds(child.pid)
        elif ": done in" in line:
            report("  " + line.split(":")[0], time.monotonic() - step_start, processor_seconds(child.pid) - step_used)
    _, status, usage = os.wait4(child.pid, 0)
    if status:
        sys.exit("".join(said))
    name = " ".join(arguments[: 2 if arguments[0] == "ceremony" else 1])
    report(name, time.monotonic() - start, usage.ru_utime + usage.ru_stime, f", at most {usage.ru_maxrss >> 10} MiB")


def size(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def main(folder, curve, slices, rows_log2, contributions, threads, *circuit):
    folder, points = Path(folder), int(slices) << int(rows_log2)
    ceremony, shape = folder / "ceremony", ["--slices", slices, "--rows-log2", rows_log2]
    work = ["--work", folder / "work", "--threads", threads]
    run(points, "ceremony", "new", ceremony, "--curve", curve, *shape)
    for number in range(int(contributions)):
        run(points, "ceremony", "contribute", ceremony, "--name", f"Contributor {number + 1}", *work)
    run(points, "ceremony", "check", ceremony, *work)
    run(points, "setup", "--ceremony", ceremony, "--dir", folder, "--setup-threads", threads, *shape, *circuit)
    fingerprint = re.findall(r"\b[0-9a-f]{64}\b", subprocess.check_output([TUTTI, "ceremony", "show", ceremony], text=True))[-1]
    run(points, "audit", "--dir", folder, "--trust", fingerprint, *shape, *circuit)
    print(f"the ceremony has {size(ceremony):,} bytes, and the keys {size(folder / 'keys'):,}")


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if sys.argv[6:] else __doc__)
