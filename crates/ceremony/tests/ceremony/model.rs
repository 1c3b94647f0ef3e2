//! Byte for byte against docs/protocol/ceremony.py, and each of its cheats. `tests/ceremony_cases.py` runs the model.

use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use ark_ec::short_weierstrass::Affine;
use ark_ff::{BigInteger, PrimeField};
use bytes::Bytes;
use serde::Deserialize;
use sha3::{Digest, Keccak256};
use tutti_ceremony::{Chain, Curve, Error, Hash, HashedCircuit, Header, audit};
use tutti_circuit::{
    BatchError, Cell, Circuit, Example, Gate, Layout, Link, NoWitness, Row, Shape, SliceId, Split, Template,
    Unavailable, Witness,
};
use tutti_kernels::Backend;
use tutti_verifier::Rejected;
use tutti_verifier::encoding::Reader;

use crate::support::*;

tutti_testing::on_both_curves!(
    contributions_have_the_model_s_bytes,
    keys_have_the_model_s_bytes_and_its_certificates_pass,
    each_cheating_upload_is_rejected_and_changes_nothing,
    each_cheating_key_fails_its_audit,
);

/// The model's ceremony has slices of up to 8 rows, up to 4 of them, and 16 rows in all.
const SIZES: [u32; 3] = [3, 2, 4];
/// Its strips, by the file that holds them.
const FILES: [std::ops::Range<usize>; 3] = [0..2, 2..4, 4..20];

#[derive(Clone, Deserialize)]
#[serde(from = "String")]
struct Hex(Vec<u8>);

impl From<String> for Hex {
    fn from(text: String) -> Self {
        Hex(hex::decode(&text[2..]).unwrap())
    }
}

#[derive(Deserialize)]
struct Cases {
    contributions: Vec<Contribution>,
    keys: Vec<Audit>,
    chain_cheats: Vec<Cheat<OnlyChain>>,
    upload_cheats: Vec<Cheat<Files>>,
    audit_cheats: Vec<Cheat<Audit>>,
}

#[derive(Deserialize)]
struct Contribution {
    name: String,
    scalars: [Hex; 4],
    #[serde(flatten)]
    files: Files,
}

#[derive(Deserialize)]
struct Cheat<T> {
    name: String,
    reason: String,
    #[serde(flatten)]
    offer: T,
}

#[derive(Deserialize)]
struct OnlyChain {
    chain: Hex,
}

#[derive(Deserialize)]
struct Files {
    chain: Hex,
    strips: Vec<Hex>,
    g2: Hex,
}

#[derive(Deserialize)]
struct Audit {
    chain: Hex,
    trusted: Hex,
    circuit: ModelCircuit,
    key: Hex,
    certificate: Hex,
}

#[derive(Clone, Deserialize)]
struct ModelCircuit {
    rows: u32,
    inputs: u32,
    selectors: Vec<[Hex; 7]>,
    copies: Vec<[Vec<[u32; 3]>; 3]>,
    /// The model hashes every coefficient of every column, which no real circuit has the time for.
    digest: Hex,
}

/// The model takes a while, so its output is kept until one of its files changes.
fn cases<C: Curve>() -> Cases {
    static ONE_AT_A_TIME: [Mutex<()>; 2] = [const { Mutex::new(()) }; 2];
    let _lock = ONE_AT_A_TIME[usize::from(C::NAME == "bn254")].lock();
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let scripts = ["tests/ceremony_cases.py", "docs/protocol/ceremony.py", "docs/protocol/model.py"];
    let version = tutti_keys::Hash::of(&scripts.map(|path| std::fs::read(repository.join(path)).unwrap()).concat());
    let kept = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("ceremony-{}-{version:.16}.json", C::NAME));
    if let Some(cases) = std::fs::read(&kept).ok().and_then(|json| serde_json::from_slice(&json).ok()) {
        return cases;
    }
    let output =
        Command::new(repository.join(".venv/bin/python3")).arg(repository.join(scripts[0])).arg(C::NAME).output();
    let output = output.expect("Python is installed: `cargo xtask test` does that");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    std::fs::write(kept, &output.stdout).unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

impl Files {
    /// The same, laid out as the crate's documentation says, by code that shares nothing with it.
    fn to_folder<C: Curve>(&self) -> Folder {
        let folder = Folder::new();
        folder.write("curve", format!("{}\n", C::NAME).as_bytes());
        let (header, records) = self.chain.0.split_at(Header::BYTES);
        let records: Vec<_> = records.chunks(Chain::<C>::RECORD_BYTES).collect();
        for (number, entry) in [header].iter().chain(&records).enumerate() {
            folder.write(format!("chain/{number:05}"), entry);
        }
        let table = format!("tables/{:05}-{}", records.len(), hex::encode(&records[records.len() - 1][32..48]));
        let hashes: Vec<u8> = self.strips.iter().flat_map(|strip| Keccak256::digest(&strip.0)).collect();
        folder.write(format!("{table}/hashes"), &hashes);
        folder.write(format!("{table}/g2"), &self.g2.0);
        for (number, strips) in FILES.into_iter().enumerate() {
            let strips = self.strips.iter().take(strips.end).skip(strips.start);
            let points = strips.flat_map(|strip| strip.0.chunks(C::POINT_BYTES));
            folder.write(format!("{table}/{number:05}"), &points.flat_map(compressed::<C>).collect::<Vec<_>>());
        }
        folder
    }
}

/// A point off the curve has no compressed form. An x that has no y stands in for it.
fn compressed<C: Curve>(point: &[u8]) -> Vec<u8> {
    let is_off_curve = Reader::new(point, point.len(), "").unwrap().curve_point::<C>() == Err(Rejected::OffCurve);
    let has_no_y = |&x: &_| Affine::<C::G1>::get_point_from_x_unchecked(x, true).is_none();
    let no_point = (1u64..).map(Into::into).find(has_no_y).unwrap().into_bigint().to_bytes_be();
    if is_off_curve {
        return no_point;
    }
    let mut x = point[C::COORDINATE_BYTES - no_point.len()..C::COORDINATE_BYTES].to_vec();
    x[0] |= point[point.len() - 1] << 7;
    x
}

/// Each cell is a variable of its own, and every copy is a link.
impl<F: PrimeField> Circuit<F> for ModelCircuit {
    fn shape(&self) -> Shape {
        let slices = self.selectors.len() as u32;
        Shape { rows_log2: self.rows.ilog2(), slices, active: slices, public_inputs: self.inputs }
    }

    fn layout(&self, slice: SliceId) -> Result<Layout<F>, Unavailable> {
        let selectors = self.selectors[slice as usize].each_ref();
        let gate = |row: usize| Gate::from(selectors.map(|q| F::from_be_bytes_mod_order(&q.0[32 * row..][..32])));
        let template = Template {
            gates: (0..self.rows as usize).map(gate).collect(),
            rows: (0..self.rows)
                .map(|row| Row { gate: row, wires: [0, 1, 2].map(|s| 1 + s * self.rows + row) })
                .collect(),
            variables: 1 + 3 * self.rows,
            labels: Vec::new(),
        };
        let links = (0..).zip(self.copies[slice as usize].concat()).map(|(index, [slice, column, row])| Link {
            cell: Cell::from_index(index, self.rows.ilog2()),
            successor: (slice, Cell { column, row }),
        });
        Ok(Layout { template: template.into(), links: links.collect() })
    }

    fn batch_bytes_max(&self) -> usize {
        0
    }

    fn split(&self, _: &Bytes) -> Result<Split<F>, BatchError> {
        unreachable!("keys need no batch")
    }

    fn witness(&self, _: SliceId, _: &[u8]) -> Result<Witness<F>, NoWitness> {
        unreachable!("keys need no witness")
    }

    fn example(&self, _: SliceId) -> Result<Example, Unavailable> {
        unreachable!("no coordinator runs this circuit")
    }
}

impl Audit {
    fn run<C: Curve>(&self) -> Result<(), Error> {
        let chain = Chain::<C>::from_bytes(&self.chain.0).map_err(Error::Audit)?;
        let circuit = HashedCircuit { circuit: &self.circuit, digest: self.circuit.digest.0[..].try_into().unwrap() };
        audit(&chain, &[Hash(self.trusted.0[..].try_into().unwrap())], &circuit, &self.key.0, &self.certificate.0)
    }
}

impl<T> Cheat<T> {
    #[track_caller]
    fn assert_rejected(&self, result: Result<(), Error>) {
        let found = result.expect_err(&self.name).to_string();
        // Here a short record or a short list of strips is a file of the wrong length, which is noticed first.
        let is_short = ["cuts its record short", "leaves out the last strip"].contains(&self.name.as_str());
        assert!(found.contains(if is_short { "bytes, not" } else { &self.reason }), "{}: {found}", self.name);
    }
}

fn contributions_have_the_model_s_bytes<C: Curve>() {
    let cases = cases::<C>();
    for backend in Backend::available() {
        let ceremony = started::<C>(SIZES);
        for Contribution { name, scalars, files } in &cases.contributions {
            let secrets = known::<C>(scalars.each_ref().map(|word| PrimeField::from_be_bytes_mod_order(&word.0)));
            backend.run(1, || ceremony.contribute(name, secrets, None)).unwrap();
            assert_eq!(ceremony.files(), files.to_folder::<C>().files(), "{name} on {backend}");
        }
    }
}

fn keys_have_the_model_s_bytes_and_its_certificates_pass<C: Curve>() {
    let cases = cases::<C>();
    let ceremony = cases.contributions[2].files.to_folder::<C>();
    for offer in &cases.keys {
        // Only one certificate passes for a key, once the circuit's digest is given.
        offer.run::<C>().unwrap();
        let circuit: Arc<dyn Circuit<C::Scalar>> = Arc::new(offer.circuit.clone());
        let manifest = make_keys::<C>(&ceremony, &Folder::new(), &circuit, &RUNNER).unwrap().unwrap();
        assert_eq!(manifest.verifying_key, offer.key.0);
    }
}

fn each_cheating_upload_is_rejected_and_changes_nothing<C: Curve>() {
    let cases = cases::<C>();
    let ceremony = cases.contributions[1].files.to_folder::<C>();
    ceremony.accept::<C>(&cases.contributions[2].files.to_folder::<C>()).unwrap();
    let before = ceremony.files();
    assert_eq!(before, cases.contributions[2].files.to_folder::<C>().files());

    assert!(cases.upload_cheats.len() >= 34);
    for cheat in &cases.upload_cheats {
        let upload = cheat.offer.to_folder::<C>();
        cheat.assert_rejected(ceremony.accept::<C>(&upload));
        assert_eq!(ceremony.files(), before, "{}", cheat.name);
        // An organiser passes it on all the same, and the next contributor must let nothing out.
        if cheat.name.contains("point") {
            let next = Folder::new();
            cheat.assert_rejected(upload.contribute::<C>("Dan", tutti_ceremony::Secrets::random(), Some(&next)));
            assert!(next.files().is_empty());
        }
    }
    for cheat in &cases.chain_cheats {
        cheat.assert_rejected(Chain::<C>::from_bytes(&cheat.offer.chain.0).map(drop).map_err(Error::Audit));
    }
}

fn each_cheating_key_fails_its_audit<C: Curve>() {
    let cheats = cases::<C>().audit_cheats;
    assert!(cheats.len() >= 26);
    cheats.iter().for_each(|cheat| cheat.assert_rejected(cheat.offer.run::<C>()));
}
