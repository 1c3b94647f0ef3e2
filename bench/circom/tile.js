// usage: tile.js CIRCUIT.r1cs WITNESS.wtns COPIES OUT
// Writes OUT.r1cs and OUT.wtns: a circuit larger than the compiler can make, from copies of a real one.
// Each copy's inputs and outputs are constrained to equal those of the copy before, so the whole is tied together.
const { openSync, readFileSync, writeSync } = require("node:fs");

const [r1csPath, wtnsPath, copiesText, out] = process.argv.slice(2);
const copies = Number(copiesText);
const u32 = (value) => Buffer.from(new Uint32Array([value]).buffer);
const u64 = (value) => Buffer.from(new BigUint64Array([BigInt(value)]).buffer);

// A file's sections, by their kind.
function read(path) {
  const file = readFileSync(path);
  const sections = {};
  for (let at = 12; at < file.length; ) {
    const end = at + 12 + Number(file.readBigUInt64LE(at + 4));
    sections[file.readUInt32LE(at)] = file.subarray(at + 12, end);
    at = end;
  }
  return sections;
}

function writer(path) {
  const file = openSync(path, "w");
  return (...buffers) => {
    for (const buffer of buffers) {
      for (let at = 0; at < buffer.length; ) at += writeSync(file, buffer, at);
    }
  };
}

// Calls `visit` with the offset of each term's wire.
function eachWire(constraints, visit) {
  for (let at = 0; at < constraints.length; ) {
    const end = at + 4 + 36 * constraints.readUInt32LE(at);
    for (at += 4; at < end; at += 36) visit(at);
  }
}

const { 1: header, 2: body } = read(r1csPath);
const [wires, outputs, publicInputs, privateInputs] = [36, 40, 44, 48].map((at) => header.readUInt32LE(at));
const allWires = 1 + copies * (wires - 1);

// Wire w of copy 0 equals wire w of copy 1: no product, and a sum of two terms.
const one = Buffer.concat([u32(1)], 32);
const minusOne = Buffer.from(header.subarray(4, 36));
minusOne[0] -= 1;
const tie = (wire) => Buffer.concat([u32(0), u32(0), u32(2), u32(wire), one, u32(wire + wires - 1), minusOne]);
const tieCount = Math.min(outputs + publicInputs + privateInputs, wires - 1);
const ties = Buffer.concat(Array.from({ length: tieCount }, (_, k) => tie(k + 1)));

const r1cs = writer(`${out}.r1cs`);
header.writeUInt32LE(allWires, 36);
header.writeUInt32LE(copies * header.readUInt32LE(60) + (copies - 1) * tieCount, 60);
r1cs(Buffer.from("r1cs"), u32(1), u32(3), u32(1), u64(header.length), header);
r1cs(u32(2), u64(copies * body.length + (copies - 1) * ties.length));
for (let copy = 0; copy < copies; copy++) {
  for (const constraints of copy < copies - 1 ? [body, ties] : [body]) {
    r1cs(constraints);
    eachWire(constraints, (at) => {
      const wire = constraints.readUInt32LE(at);
      if (wire !== 0) constraints.writeUInt32LE(wire + wires - 1, at);
    });
  }
}
r1cs(u32(3), u64(8 * allWires), u64(0), ...Array(copies).fill(Buffer.alloc(8 * (wires - 1))));

const { 1: witnessHeader, 2: values } = read(wtnsPath);
const wtns = writer(`${out}.wtns`);
witnessHeader.writeUInt32LE(allWires, 36);
wtns(Buffer.from("wtns"), u32(2), u32(2), u32(1), u64(witnessHeader.length), witnessHeader);
wtns(u32(2), u64(32 * allWires), values.subarray(0, 32), ...Array(copies).fill(values.subarray(32)));
