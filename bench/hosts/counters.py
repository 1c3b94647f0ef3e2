"""Prints this host's counters of processor time, traffic and disk time, 20 times a second, for ../breakdown.py."""

import time
from pathlib import Path

PERIOD_S = 0.05
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def counters() -> list[int]:
    ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1 : 1 + len(TICKS)]]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    # The busiest device stands for the host, since a tunnel or a partition repeats the counts of another device.
    received, sent = (max(int(link[column]) for link in links if link[0] != "lo") for column in (1, 9))
    return [*ticks, received, sent, max(int(disk[12]) for disk in disks)]


if __name__ == "__main__":
    print("time", *TICKS, "received", "sent", "disk_ms", sep="\t")
    while True:
        print(f"{time.time():.3f}", *counters(), sep="\t", flush=True)
        time.sleep(PERIOD_S)
