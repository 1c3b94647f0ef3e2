"""What the kernel says that the nodes use: bytes written to sockets, CPU, memory and disk."""

import os
import re
import subprocess
from collections import Counter
from pathlib import Path

from cluster import process_groups


def bytes_written(workers):
    """For each worker, all that it has written to each of its open TCP connections."""
    by_pid, written = {worker.pid: worker.name for worker in workers}, {worker.name: {} for worker in workers}
    for line in subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout.splitlines():
        pid, acknowledged = re.search(r"pid=(\d+)", line), re.search(r"bytes_acked:(\d+)", line)
        if pid and acknowledged and int(pid[1]) in by_pid:
            _, _, queued, local, *_ = line.split()
            written[by_pid[int(pid[1])]][local] = int(acknowledged[1]) + int(queued)
    return written


def cpu_s(nodes):
    stats = {
        node.name: Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
        for node in nodes
        if node.running()
    }
    return {name: (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK") for name, fields in stats.items()}


def watch_usage(cluster, stopped):
    while not stopped.wait(2):
        memory_kib = Counter()
        for pid, group in process_groups().items():
            try:
                memory_kib[group] += sum(
                    map(int, re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()))
                )
            except OSError:
                pass
        used = {
            node.name: {"memory": memory_kib[node.pid] >> 10, "disk": disk_mib(node.disk)} for node in cluster.nodes
        }
        cluster.record.write("usage", mib=used, load=os.getloadavg()[0])


def disk_mib(folder):
    blocks = 0
    for parent, _, files in os.walk(folder):
        for name in files:
            try:
                blocks += os.lstat(os.path.join(parent, name)).st_blocks
            except OSError:
                pass
    return blocks >> 11
