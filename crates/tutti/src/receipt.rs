//! Receipts, read as strictly as the frozen verifier reads them.

use std::collections::BTreeSet;
use std::fmt;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use ark_ff::PrimeField;
use bytes::Bytes;
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tutti_circuit::Circuit;
use tutti_circuit::batch::to_word;

const FILE_BYTES_MAX: u64 = 1 << 24;
/// How often a receipt may have `[` or `{`, inside its strings too.
const BRACKETS_MAX: usize = 64;

/// A statement and its proof, as in SPEC.md. Other fields may stand beside these.
#[derive(Debug, Deserialize, Serialize)]
pub struct Receipt {
    pub batch_id: u64,
    pub public_inputs: Vec<String>,
    pub proof: String,
}

impl Receipt {
    pub fn read(path: &Path) -> Result<Self> {
        Receipt::parse(&read_text(path)?)
    }

    fn parse(text: &str) -> Result<Self> {
        // serde would also take the three fields as a list.
        ensure!(text.trim_start().starts_with('{'), "a receipt is a JSON object");
        ensure!(text.matches(['[', '{']).count() <= BRACKETS_MAX, "the file is too deeply nested for a receipt");
        serde_json::from_str::<WithoutRepeats>(text).context("not a receipt")?;
        serde_json::from_str(text).context("not a receipt; if the batch is not published yet, wait for it")
    }

    /// Accepts the proof only if it is valid for exactly this key, batch id and public inputs.
    pub fn verify(&self, key: &[u8]) -> Result<()> {
        Ok(tutti_verifier::verify_bytes(key, self.batch_id, &self.input_words()?, &from_hex(&self.proof)?)?)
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

/// Any JSON in which no object gives a field twice. Two readers of such an object might take different values.
struct WithoutRepeats;

impl<'de> Deserialize<'de> for WithoutRepeats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WithoutRepeats)
    }
}

impl<'de> Visitor<'de> for WithoutRepeats {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("JSON")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        let mut names = BTreeSet::new();
        while let Some((name, WithoutRepeats)) = fields.next_entry::<String, _>()? {
            if !names.insert(name) {
                return Err(de::Error::custom("a field is given twice"));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while let Some(WithoutRepeats) = items.next_element()? {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }
}

/// Reads a verifying key from a file of 0x and hex.
pub fn read_key(path: &Path) -> Result<Vec<u8>> {
    let key = read_text(path).and_then(|text| from_hex(text.trim()));
    key.with_context(|| format!("cannot read a verifying key from {}", path.display()))
}

fn read_text(path: &Path) -> Result<String> {
    let mut text = String::new();
    std::fs::File::open(path)?.take(FILE_BYTES_MAX + 1).read_to_string(&mut text)?;
    ensure!(text.len() as u64 <= FILE_BYTES_MAX, "the file has more than {FILE_BYTES_MAX} bytes");
    Ok(text)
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
    fn a_mutated_receipt_is_refused_without_a_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut bytes = RECEIPT.as_bytes().to_vec();
            bytes[rng.random_range(0..RECEIPT.len())] = rng.random();
            let receipt = Receipt::parse(&String::from_utf8_lossy(&bytes));
            assert!(receipt.and_then(|receipt| receipt.verify(&[0; 1120])).is_err());
        }
    }
}
