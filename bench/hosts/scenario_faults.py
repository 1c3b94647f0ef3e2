"""Strikes this host's node with those of a scenario's faults that fall on it. `rollups faults` runs this script.

The faults of a zone are the network's, so they are left to whoever runs that network.
"""

import argparse
import os
import signal
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import NamedTuple

# A slow worker runs for this many seconds, and then stands still for four times as long.
SLOW_TURN = 0.004
# Of every five spot machines that go, these get no notice.
UNWARNED = (1, 3)


class Strike(NamedTuple):
    begins: float
    ends: float
    fault: str
    # How many strikes of the same fault came before this one.
    turn: int


def strikes(scenario_file: Path, start: float) -> list[Strike]:
    scenario = tomllib.loads(scenario_file.read_text())
    duration = scenario["duration"]
    found = []
    for fault in scenario.get("faults", []):
        seconds = sorted(at for first in fault["at"] for at in range(first, duration, fault.get("every", duration)))
        found += [Strike(start + at, start + at + fault["for"], fault["fault"], turn) for turn, at in enumerate(seconds)]
    return sorted(found)


def falls_here(strike: Strike, role: str, rank: int, workers: int) -> bool:
    """Spot machines have the odd ranks. A stride of seven spreads the victims over the zones."""
    even_rank = 2 * (7 * strike.turn % (workers // 2))
    match role, strike.fault:
        case "worker", "churn":
            return rank == even_rank + 1
        case "worker", "slow-worker":
            return rank == even_rank
        case "coordinator", "kill-leader":
            with urllib.request.urlopen("http://localhost:7700/metrics", timeout=5) as metrics:
                return b"tutti_leading 1" in metrics.read().splitlines()
    return False


def node_pids() -> list[int]:
    pattern = f"^[^ ]*tutti (worker|coordinator) .*--data-dir {os.environ['STATE']}/"
    return [int(pid) for pid in subprocess.run(["pgrep", "-f", pattern], capture_output=True, check=False).stdout.split()]


def send(pids: list[int], sent: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, sent)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def slow_down(until: float) -> None:
    pids = node_pids()
    while time.time() < until:
        send(pids, signal.SIGSTOP)
        time.sleep(4 * SLOW_TURN)
        send(pids, signal.SIGCONT)
        time.sleep(SLOW_TURN)


def replace(strike: Strike, start_command: list[str]) -> None:
    """A machine that goes with no notice closes no connection, so its worker is frozen."""
    churn_signal = signal.SIGSTOP if strike.turn % 5 in UNWARNED else signal.SIGTERM
    send(node_pids(), churn_signal if strike.fault == "churn" else signal.SIGKILL)
    sleep_until(strike.ends - 1)
    send(node_pids(), signal.SIGKILL)
    sleep_until(strike.ends)
    subprocess.run(start_command, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("start", type=float, help="the Unix time at which the scenario starts")
    parser.add_argument("workers", type=int)
    parser.add_argument("command", nargs="+", help="what starts this host's node: rollups ROLE RANK ...")
    options = parser.parse_args()
    role, rank = options.command[1], int(options.command[2])
    for strike in strikes(options.scenario, options.start):
        sleep_until(strike.begins)
        if falls_here(strike, role, rank, options.workers):
            print(f"at {time.time() - options.start:.1f} s: {strike.fault} {strike.turn}, {role} {rank}", flush=True)
            if strike.fault == "slow-worker":
                slow_down(strike.ends)
            else:
                replace(strike, options.command)


if __name__ == "__main__":
    main()
