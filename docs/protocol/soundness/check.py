#!/usr/bin/env python3
"""Checks the proof of soundness, and then that it would notice a verifier that is not sound.

usage: check.py
`cargo xtask soundness` installs Coq and runs this. All its output goes to a temporary folder.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from changes import HARMFUL, HARMLESS, NOT_COVERED

HERE = Path(__file__).resolve().parent
PROTOCOL = HERE.parent
NO_AXIOMS = "Closed under the global context"
COQ_PROCESSES_MAX = 4  # Each takes 600 MB.


def run(command, folder):
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def output_of(result):
    """What a command printed. If it failed, so does this check."""
    if result.returncode != 0:
        sys.exit(f"{' '.join(map(str, result.args))} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def coq(name, folder):
    return run(["coqc", "-w", "-notation-overridden,-ambiguous-paths", f"{name}.v"], folder)


def python(script, protocol):
    return output_of(run([sys.executable, "-B", HERE / script, protocol], HERE))


def require_no_axioms(name, folder):
    assumptions = output_of(coq(name, folder)).splitlines()
    if not assumptions or set(assumptions) != {NO_AXIOMS}:
        sys.exit(f"{name}.v rests on something that is not proven:\n" + "\n".join(assumptions))


def check_proof(folder):
    if python("translate.py", PROTOCOL) != (HERE / "Verifier.v").read_text():
        sys.exit("Verifier.v is not what translate.py makes of verify.py; run `translate.py .. > Verifier.v`")
    for source in HERE.glob("*.v"):
        shutil.copy(source, folder)
    for name in "Model", "Verifier", "Counting", "Steps":
        output_of(coq(name, folder))
    require_no_axioms("Soundness", folder)


def where_the_proof_breaks(edits, proven):
    """Tries the proof on a changed copy of verify.py. Returns the lemma that fails, or None if the theorem holds.

    A change that cannot be translated, or that gives no valid Coq, says nothing about the proof. That ends the check.
    """
    source = (PROTOCOL / "verify.py").read_text()
    for old, new in edits:
        if source.count(old) != 1:
            sys.exit(f"verify.py does not have `{old}` exactly once")
        source = source.replace(old, new)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for file in "Model.vo", "Counting.vo", "Steps.v", "Soundness.v":
            shutil.copy(proven / file, folder)
        (folder / "verify.py").write_text(source)
        (folder / "Verifier.v").write_text(python("translate.py", folder))
        output_of(coq("Verifier", folder))
        steps = coq("Steps", folder)
        if steps.returncode == 0:
            require_no_axioms("Soundness", folder)
            return None

    error = re.search(r'File "./Steps.v", line (\d+),.*\nError', steps.stderr)
    if not error:
        sys.exit(f"Coq failed, but not on the proof:\n{steps.stderr}")
    lines_so_far = (HERE / "Steps.v").read_text().splitlines()[: int(error[1])]
    return [line.split()[1] for line in lines_so_far if line.startswith("Lemma ")][-1]


def main():
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(min(os.cpu_count(), COQ_PROCESSES_MAX)) as pool:
        folder = Path(name)
        check_proof(folder)
        print("The theorem is proven, with no axioms.", flush=True)

        vectors = pool.submit(python, "vectors.py", PROTOCOL)
        example = pool.submit(require_no_axioms, "Example", folder)
        changes = HARMFUL | HARMLESS | NOT_COVERED
        outcomes = pool.map(lambda edits: where_the_proof_breaks(edits, folder), changes.values())
        surprises = []
        for change, lemma in zip(changes, outcomes):
            print(f"If {change}, the proof {f'breaks at {lemma}' if lemma else 'still holds'}.", flush=True)
            if (lemma is not None) != (change in HARMFUL):
                surprises.append(change)
        example.result()
        print(vectors.result(), end="")

    if surprises:
        sys.exit("These changes did not do what changes.py says: " + "; ".join(surprises))
    print(f"Each of the {len(HARMFUL)} harmful changes breaks the proof.")


if __name__ == "__main__":
    main()
