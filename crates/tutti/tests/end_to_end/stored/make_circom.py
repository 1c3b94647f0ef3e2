#!/usr/bin/env python3
"""Usage: make_circom.py EARLIER_TUTTI OUT.tar.gz SET...

Has an earlier program make test keys for circom circuits that today's setup treats otherwise. `circom.rs` lists them."""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[5]
MODULES = "tests/js/node_modules"
AFTER = "After() { signal balance; signal count; }"
SETS = {
    "crossed": ("ledger", "bn128", {AFTER: "After() { signal count; signal balance; }"}),
    "renamed": ("ledger", "bn128", {AFTER: "After() { signal left; signal count; }", "out.balance": "out.left"}),
    "lax": ("ratio", "bn128", {}),
    "strict": ("ratio", "bn128", {"input a, b;": "input a, b; assert(a != 8);"}),
    "gadget": ("poseidon", "bls12381", {}),
}
SETS["audited"] = SETS["renamed"]

tutti, out = (Path(name).resolve() for name in sys.argv[1:3])
with tempfile.TemporaryDirectory() as scratch, tarfile.open(out, "w:gz") as archive:
    for name in sys.argv[3:]:
        circuit, prime, changes = SETS[name]
        text = (REPOSITORY / f"crates/circom/tests/circuits/{circuit}.circom").read_text()
        for old, new in changes.items():
            text = text.replace(old, new)
        source = Path(scratch, f"{name}.circom")
        source.write_text(text)
        flags = ["--r1cs", "--wasm", "--sym", "--O1", "--prime", prime, "-l", MODULES, "-o", scratch]
        subprocess.run(["node", f"{MODULES}/circom2/cli.js", source, *flags], cwd=REPOSITORY, check=True)
        steps = ["--steps", "2"]
        if name == "gadget":  # Its wasm is large, and a plain circuit needs none.
            Path(scratch, "gadget_js/gadget.wasm").unlink()
            steps = []
        origin = ["--insecure-test-keys"]
        if name == "audited":
            new = ["ceremony", "new", "c", "--curve", "bn254", "--slices", "2", "--rows-log2", "8"]
            subprocess.run([tutti, *new], cwd=scratch, check=True)
            said = subprocess.check_output([tutti, "ceremony", "contribute", "c", "--name", "Ada"], cwd=scratch)
            Path(scratch, "fingerprint").write_bytes(said.split()[-1])
            archive.add(Path(scratch, "fingerprint"), f"./{name}/fingerprint")
            origin = ["--ceremony", "c", "--slices", "2"]
        setup = ["setup", "--dir", name, "--circuit", f"{name}.r1cs", *steps, *origin]
        subprocess.run([tutti, *setup], cwd=scratch, check=True)
        archive.add(Path(scratch, name, "keys"), f"./{name}")
