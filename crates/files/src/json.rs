//! JSON that a person or another program wrote. What could mean two things is refused, and no integer is rounded.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::marker::PhantomData;

use num_bigint::{BigInt, BigUint, Sign};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// How deeply the arrays and objects of an [`Exact`] may nest.
const DEPTH_MAX: usize = 64;
/// A sign, `0b` and 256 bits fit. The bound keeps parsing cheap.
const INTEGER_CHARS_MAX: usize = 300;
const KEY_CHARS_SHOWN: usize = 80;

/// Reads at most one sign, and then digits: in decimal, or after `0x`, `0o` or `0b`, in either case.
pub fn integer(text: &str) -> Option<BigInt> {
    let sign = if text.starts_with('-') { Sign::Minus } else { Sign::Plus };
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (radix, digits) = match unsigned.split_at_checked(2) {
        Some(("0x" | "0X", digits)) => (16, digits),
        Some(("0o" | "0O", digits)) => (8, digits),
        Some(("0b" | "0B", digits)) => (2, digits),
        _ => (10, unsigned),
    };
    // The library would take a second sign, and underscores.
    if text.len() > INTEGER_CHARS_MAX || !digits.chars().all(|digit| digit.is_digit(radix)) {
        return None;
    }
    Some(BigInt::from_biguint(sign, BigUint::parse_bytes(digits.as_bytes(), radix)?))
}

/// Any value in which no object repeats a key. An integer of more than 64 bits becomes a string of its digits.
#[derive(Clone, Debug)]
pub struct Exact(pub Value);

impl<'de> Deserialize<'de> for Exact {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        exact(&Box::<RawValue>::deserialize(deserializer)?, DEPTH_MAX).map(Exact).map_err(de::Error::custom)
    }
}

/// serde_json rounds a large integer before a visitor sees it, so this looks at each value's own text.
fn exact(raw: &RawValue, depth_left: usize) -> Result<Value, String> {
    let text = raw.get();
    let inner = |raw| exact(raw, depth_left.checked_sub(1).ok_or("arrays or objects nest too deeply")?);
    if text.starts_with('{') {
        let Object::<&RawValue>(fields) = part(text)?;
        fields.into_iter().map(|(key, raw)| Ok((key, inner(raw)?))).collect()
    } else if text.starts_with('[') {
        part::<Vec<&RawValue>>(text)?.into_iter().map(inner).collect()
    } else if text.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()) {
        let small = text.parse::<u64>().map(Value::from).or_else(|_| text.parse::<i64>().map(Value::from));
        Ok(small.unwrap_or_else(|_| text.into()))
    } else {
        part(text)
    }
}

/// Parses a part of a file. An error's line and column are left out, since they would count from the part's start.
fn part<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        let place = format!(" at line {} column {}", error.line(), error.column());
        error.to_string().trim_end_matches(&place).to_owned()
    })
}

/// An object that repeats no key.
#[derive(Clone, Debug)]
pub struct Object<T>(pub BTreeMap<String, T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor(PhantomData))
    }
}

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = Object<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some(key) = map.next_key::<String>()? {
            match fields.entry(key) {
                Entry::Vacant(place) => place.insert(map.next_value()?),
                Entry::Occupied(first) => {
                    let key = first.key();
                    return Err(de::Error::custom(format_args!("the key `{key:.KEY_CHARS_SHOWN$}` is repeated")));
                }
            };
        }
        Ok(Object(fields))
    }
}
