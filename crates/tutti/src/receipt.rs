//! Receipts, read exactly as the frozen verifier reads them.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use serde::Serialize;
use tutti_circuit::Circuit;
use tutti_circuit::batch::to_word;

use crate::python_json::{self, Json};

/// Python counts characters, and takes `\r\n` for one.
const FILE_CHARS_MAX: usize = 1 << 24;
/// How often a receipt may have `[` or `{`, inside its strings too.
const BRACKETS_MAX: usize = 64;

/// A statement and its proof, as in SPEC.md. Other fields may stand beside these.
#[derive(Debug, Serialize)]
pub struct Receipt {
    pub batch_id: u64,
    pub public_inputs: Vec<String>,
    pub proof: String,
}

impl Receipt {
    pub fn read(path: &Path) -> Result<Self> {
        Receipt::parse(&read_plain_text(path, char::MAX.len_utf8() * FILE_CHARS_MAX)?)
    }

    fn parse(text: &str) -> Result<Self> {
        ensure!(!text.is_empty(), "not a receipt: the file is empty, as after a `tutti submit` that failed");
        let chars = text.chars().count() - text.matches("\r\n").count();
        ensure!(chars <= FILE_CHARS_MAX, "the file has more than {FILE_CHARS_MAX} characters");
        ensure!(text.matches(['[', '{']).count() <= BRACKETS_MAX, "the file is too deeply nested for a receipt");
        let json = python_json::parse(text).context("not a receipt")?;
        Receipt::from_json(&json).context(
            "not a receipt, which has a batch_id, public_inputs and a proof; if the batch is not published yet, wait for it",
        )
    }

    fn from_json(json: &Json) -> Option<Self> {
        Some(Receipt {
            batch_id: json.field("batch_id")?.integer()?,
            public_inputs: json.field("public_inputs")?.list()?.iter().map(Json::text).collect::<Option<_>>()?,
            proof: json.field("proof")?.text()?,
        })
    }

    /// Accepts the proof only if it is valid for exactly this batch id and these public inputs, under one of the keys.
    pub fn verify(&self, keys: &[Vec<u8>]) -> Result<()> {
        let (inputs, proof) = (self.input_words()?, from_hex(&self.proof)?);
        let verdicts = keys.iter().map(|key| tutti_verifier::verify_bytes(key, self.batch_id, &inputs, &proof));
        Ok(verdicts.reduce(Result::or).context("there is no key")??)
    }

    /// The call that has an exported contract verify this receipt.
    #[cfg(feature = "circom")]
    pub fn call_data(&self) -> Result<Vec<u8>> {
        Ok(tutti_solidity::verify_call(self.batch_id, &self.input_words()?, &from_hex(&self.proof)?))
    }

    pub fn input_words(&self) -> Result<Vec<[u8; 32]>> {
        let word = |text: &String| from_hex(text)?.try_into().map_err(|_| anyhow!("a public input is not 32 bytes"));
        self.public_inputs.iter().map(word).collect()
    }
}

/// Reads one or more verifying keys from a file that has one to a line, as 0x and hex.
pub fn read_keys(path: &Path) -> Result<Vec<Vec<u8>>> {
    // Python strips four separators too.
    let is_space = |c: char| c.is_whitespace() || ('\x1c'..='\x1f').contains(&c);
    let read = || {
        let text = read_plain_text(path, FILE_CHARS_MAX)?;
        text.trim_matches(is_space).split('\n').map(|line| from_hex(line.trim_matches(is_space))).collect::<Result<_>>()
    };
    read().with_context(|| format!("cannot read a verifying key from {}", path.display()))
}

/// The frozen verifier takes no other encoding, and both must give one verdict.
fn read_plain_text(path: &Path, bytes_max: usize) -> Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(bytes_max as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= bytes_max, "the file has more than {bytes_max} bytes");
    let text = String::from_utf8(bytes).ok().filter(|text| !text.starts_with('\u{feff}') && !text.contains('\0'));
    text.context("the file is not plain UTF-8; save it again as UTF-8, with no byte order mark")
}

/// What a batch claims, as its receipt will have it.
pub fn public_inputs<F: PrimeField>(circuit: &dyn Circuit<F>, batch: &Bytes) -> Result<Vec<String>> {
    Ok(circuit.split(batch)?.public_inputs.into_iter().map(|value| to_hex(&to_word(value))).collect())
}

pub fn to_hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

pub fn from_hex(text: &str) -> Result<Vec<u8>> {
    let digits = text.strip_prefix("0x").filter(|digits| !digits.contains(|c: char| c.is_ascii_uppercase()));
    digits.and_then(|digits| hex::decode(digits).ok()).context("a field is not 0x and lower-case hex bytes")
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const RECEIPT: &str = r#"{"batch_id": 1, "public_inputs": ["0x00"], "proof": "0xab", "state": "published"}"#;

    #[test]
    fn an_ambiguous_receipt_is_refused() {
        assert!(Receipt::parse(RECEIPT).is_ok());
        for (good, bad) in [(": 1,", ": 1.0,"), (": 1,", ": -1,"), (": 1,", r#": 1, "batch_id": 2,"#)] {
            assert!(Receipt::parse(&RECEIPT.replace(good, bad)).is_err(), "{bad}");
        }
        assert!(Receipt::parse(r#"[1, [], "0x"]"#).is_err());
        assert!(["ab", "0xAB", "0Xab", "0xa"].iter().all(|text| from_hex(text).is_err()));
    }

    #[test]
    fn an_empty_file_is_called_empty() {
        assert!(Receipt::parse("").unwrap_err().to_string().contains("is empty"));
    }

    #[test]
    fn the_fields_beside_the_statement_are_read_as_the_frozen_verifier_reads_them() {
        let is_read = |field: &str| Receipt::parse(&RECEIPT.replacen('{', &format!("{{{field},"), 1)).is_ok();
        let lists = |count: usize| format!(r#""stats": [{}]"#, vec!["[]"; count].join(","));
        assert!(is_read(r#""stats": {"state": [1, -1, 0.5, true, null, "text"]}"#));
        assert!(is_read(&lists(BRACKETS_MAX - 3)));
        for field in [
            r#""state": "failed""#,
            r#""st\u0061te": "failed""#,
            r#""stats": [{"ms": 1, "ms": 2}]"#,
            &lists(BRACKETS_MAX - 2),
            &format!(r#""note": "{}""#, "{".repeat(BRACKETS_MAX)),
            &format!(r#""count": {}"#, "9".repeat(5000)),
        ] {
            assert!(!is_read(field), "{field}");
        }
    }

    #[test]
    fn odd_json_is_read_if_the_frozen_verifier_reads_it() {
        let is_read = |value: &str| Receipt::parse(&RECEIPT.replacen('{', &format!(r#"{{"odd": {value},"#), 1)).is_ok();
        let digits = |count| "9".repeat(count);
        for value in [
            "[NaN, Infinity, -Infinity, 1e999, -0, 0.0E-1]",
            r#"{"\ud800": "\udc00\ud800\n", "\ud801": "\u0000\/"}"#,
            &format!("[-{}, {}.0]", digits(4300), digits(5000)),
            &format!(r#""{}""#, "é".repeat(FILE_CHARS_MAX / 2)),
            &format!("{}0", "\r\n".repeat(FILE_CHARS_MAX / 2)),
        ] {
            assert!(is_read(value), "{value:.100}");
        }
        for value in [
            "-NaN",
            "nan",
            "+1",
            "01",
            "1.",
            ".5",
            "1e",
            "-",
            "[1,]",
            "{1: 1}",
            "\u{c}1",
            "\"\t\"",
            r#""\x41""#,
            r#""\u+041""#,
            r#"{"\ud83d\ude00": 1, "😀": 2}"#,
            &digits(4301),
            &format!("{}0", " ".repeat(FILE_CHARS_MAX)),
        ] {
            assert!(!is_read(value), "{value:.100}");
        }
        assert_eq!(Receipt::parse(&RECEIPT.replace(": 1,", ": -0,")).unwrap().batch_id, 0);
        assert!(Receipt::parse(&format!("{RECEIPT} 1")).is_err());
    }

    #[test]
    fn a_mutated_receipt_is_refused_without_a_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut bytes = RECEIPT.as_bytes().to_vec();
            bytes[rng.random_range(0..RECEIPT.len())] = rng.random();
            let receipt = Receipt::parse(&String::from_utf8_lossy(&bytes));
            assert!(receipt.and_then(|receipt| receipt.verify(&[vec![0; 1120]])).is_err());
        }
    }
}
