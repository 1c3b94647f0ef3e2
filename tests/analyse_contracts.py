"""Runs Slither on contracts/, and fails on a finding that is not settled here, or on an entry that no finding needs.

The reasons are not comments in the Solidity, since `tutti audit` knows an exported verifier by its exact text.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent

# A detector, the places where it may report, and why that is harmless.
SETTLED = [
    ("incorrect-exp", "combine", "the xor compares a weight with 1"),
    ("divide-before-multiply", "blobHashes", "the division rounds up to whole blobs, on purpose"),
    ("incorrect-equality", "setAllowed", "0 stands for no time, and no balance or clock is compared"),
    ("uninitialized-local", "constructor", "the router's digests start empty"),
    ("calls-loop", "open", "at most six calls of a precompile, and a failure must refuse the batch"),
    ("calls-loop", "constructor", "the router asks each verifier once, and a failure must stop the deployment"),
    ("timestamp", "frozen mayUse", "the delays are days, and a proposer cannot choose its slot's time"),
    ("timestamp", "cross setAllowed", "these compare no time with the clock"),
    ("low-level-calls", "claim", "it clears the debt first, and checks the result"),
    ("low-level-calls", "open", "it checks the precompile's result and all its output"),
    ("assembly", "compress", "the shared vectors compare it with the circuit's hash"),
    ("assembly", "absorb addressOf callForWord combine copy evaluations squareRepeatedly", "the spec's vectors run it"),
    ("too-many-digits", "slitherConstructorConstantVariables", "the constants of the curves and of the hash"),
    ("naming-convention", "R", "it is the spec's symbol"),
]


def sources():
    """The settlement contracts as they are, and the verifier on each curve, behind a key of no meaning."""
    files = {path.name: path.read_text() for path in (ROOT / "contracts").glob("*.sol")}
    parts = {path.stem: path.read_text() for path in (ROOT / "contracts/verifier").glob("*.sol")}
    head = "// SPDX-License-Identifier: MIT\npragma solidity ^0.8.25;\nbytes constant KEY = hex'01';\n"
    router = "bytes constant KEY_DIGESTS = hex'01';\n" + parts["Router"].replace("TuttiSizeVerifier", "TuttiVerifier")
    yield files
    yield {"Bn254.sol": head + parts["Verifier"] + parts["Bn254"]}
    yield {"Bls12_381.sol": head + parts["Verifier"] + parts["Bls12_381"] + router}


def findings(files):
    """Each one's detector and place, and its description."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for file, text in files.items():
            (folder / file).write_text(text)
        settings = {"viaIR": True, "evmVersion": "cancun", "optimizer": {"enabled": True}}
        contents = {file: {"content": text} for file, text in files.items()}
        (folder / "input.json").write_text(json.dumps({"sources": contents, "settings": settings}))
        compiler = ["--compile-force-framework", "solc-json", "--solc", ROOT / "tests/js/solc-standard.js"]
        command = [sys.executable, "-m", "slither", "input.json", *compiler, "--fail-none", "--json", "-"]
        report = json.loads(subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, check=True).stdout)
    if not report["success"]:
        sys.exit(report["error"])
    for finding in report["results"].get("detectors", []):
        yield (finding["check"], place(finding["elements"][0])), finding["description"]


def place(element):
    """The function that has the element, or else the element itself."""
    is_inside = element["type"] in ("node", "variable")
    parent = element.get("type_specific_fields", {}).get("parent", {})
    return parent["name"] if is_inside and parent.get("type") == "function" else element["name"]


def main():
    settled = {(detector, name) for detector, places, _ in SETTLED for name in places.split()}
    found = [finding for files in sources() for finding in findings(files)]
    problems = [f"{key}: {text[:1000]}" for key, text in found if key not in settled]
    problems += [f"{key} is no longer found" for key in sorted(settled - {key for key, _ in found})]
    print(f"Slither has {len(found)} findings.", *problems, sep="\n")
    sys.exit(bool(problems))


main()
