//! The JSON that wallets and operators write: docs/building/payments.md.

use std::fmt;
use std::io::Read;
use std::marker::PhantomData;

use num_bigint::BigUint;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, from_str};
use tutti_files::json::{Exact, integer};
use tutti_files::{END_MARK, Ending, Piece, Progress, text};

use crate::{Account, CHAIN_ID_DEFAULT, Funds, Packable, Payment, PaymentField, Signature};

const NUMBER_CHARS_SHOWN: usize = 100;

/// What a genesis file says beside its accounts. A bare list of accounts says nothing, and gets the defaults.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Settings {
    pub curve: Option<String>,
    chain_id: Option<Number<u64>>,
    #[serde(rename = "accounts")]
    _accounts: de::IgnoredAny,
}

impl Settings {
    pub fn read(genesis: &[u8]) -> serde_json::Result<Self> {
        let genesis = &*text::decode(genesis);
        if is_list(genesis) { Ok(Settings::default()) } else { from_str(genesis) }
    }

    pub fn chain_id(&self) -> u64 {
        self.chain_id.as_ref().map_or(CHAIN_ID_DEFAULT, |number| number.0)
    }
}

pub(crate) fn accounts<F: PaymentField>(genesis: &[u8]) -> serde_json::Result<Vec<Account<F>>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, bound = "F: PaymentField")]
    struct Json<F> {
        #[serde(alias = "publicKey")]
        public_key: [Element<F>; 2],
        balance: Number<u64>,
        #[serde(default)]
        nonce: Number<u32>,
    }
    #[derive(Deserialize)]
    struct Genesis<T> {
        accounts: T,
    }
    let genesis = &*text::decode(genesis);
    let accounts: Vec<Json<F>> =
        if is_list(genesis) { from_str(genesis)? } else { from_str::<Genesis<_>>(genesis)?.accounts };
    let account = |Json { public_key, balance, nonce }: Json<F>| Account {
        key: public_key.map(|element| element.0),
        funds: Funds { nonce: nonce.0, balance: balance.0 },
    };
    Ok(accounts.into_iter().map(account).collect())
}

/// Reads signed payments: any number of objects and lists of them, one after another. It does not check them.
pub fn parse_payments<F: PaymentField>(json: &[u8]) -> serde_json::Result<Vec<Payment<F>>> {
    parse_operations::<F>(json)
}

/// [`parse_payments`] for either circuit.
pub fn parse_operations<R: Packable>(json: &[u8]) -> serde_json::Result<Vec<R::Operation>> {
    Ok(parse::<R>(json)?.0)
}

/// [`parse_operations`] for a whole batch, whose file may not be blank.
pub(crate) fn parse_batch<R: Packable>(json: &[u8]) -> serde_json::Result<Vec<R::Operation>> {
    let (payments, progress) = parse::<R>(json)?;
    Ending::Closed.check(progress).map(|()| payments)
}

/// It cannot ask `Deserializer::end` whether more follows, as a pipe's reader does: in a string, that counts every line so far.
fn parse<R: Packable>(json: &[u8]) -> serde_json::Result<(Vec<R::Operation>, Progress)> {
    let (mut payments, mut progress) = (Vec::new(), Progress::Empty);
    for group in serde_json::Deserializer::from_str(&text::decode(json)).into_iter() {
        let Group::<R>(piece, more) = group?;
        progress = Ending::Closed.after(progress, piece)?;
        payments.extend(more);
    }
    Ok((payments, progress))
}

/// [`parse_batch`] for a pipe. It hands each payment over as soon as it has been read, and fails if `take` says no.
pub(crate) fn each_payment<R: Packable>(
    json: impl Read,
    ending: Ending,
    mut take: impl FnMut(R::Operation) -> bool,
) -> serde_json::Result<()> {
    let mut json = serde_json::Deserializer::from_reader(text::piped(json));
    let mut progress = Progress::Empty;
    loop {
        match json.end() {
            // More follows, and none of it has been consumed.
            Err(error) if error.is_syntax() => {
                progress = ending.after(progress, json.deserialize_any(GroupVisitor(&mut take, PhantomData::<R>))?)?;
            }
            ended => return ended.and_then(|()| ending.check(progress)),
        }
    }
}

/// One of a file's values, and its payments.
struct Group<R: Packable>(Piece, Vec<R::Operation>);

impl<'de, R: Packable> Deserialize<'de> for Group<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut payments = Vec::new();
        let keep = |payment| {
            payments.push(payment);
            true
        };
        let piece = deserializer.deserialize_any(GroupVisitor(keep, PhantomData::<R>))?;
        Ok(Group(piece, payments))
    }
}

/// Hands over one payment, or each of a list of them.
struct GroupVisitor<T, R>(T, PhantomData<R>);

impl<R: Packable, T: FnMut(R::Operation) -> bool> GroupVisitor<T, R> {
    fn take<E: de::Error>(&mut self, Written(payment): Written<R>) -> Result<(), E> {
        if self.0(payment) { Ok(()) } else { Err(E::custom("no more payments are wanted")) }
    }
}

impl<'de, R: Packable, T: FnMut(R::Operation) -> bool> Visitor<'de> for GroupVisitor<T, R> {
    type Value = Piece;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "one {0} or a list of {0}s", R::NOUN)
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, fields: A) -> Result<Piece, A::Error> {
        self.take(Written::deserialize(de::value::MapAccessDeserializer::new(fields))?).map(|()| Piece::Item)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut list: A) -> Result<Piece, A::Error> {
        while let Some(Fields(payment)) = list.next_element()? {
            self.take(payment)?;
        }
        Ok(Piece::List)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Piece, E> {
        if text == END_MARK { Ok(Piece::End) } else { Err(E::invalid_type(de::Unexpected::Other("a string"), &self)) }
    }
}

/// An operation, as its circuit has it written.
struct Written<R: Packable>(R::Operation);

impl<'de, R: Packable> Deserialize<'de> for Written<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        R::from_json(deserializer).map(Written)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "F: PaymentField", rename_all = "UPPERCASE")]
pub(crate) struct SignatureJson<F> {
    r8: [Element<F>; 2],
    s: Element<F>,
}

impl<F> From<Fields<SignatureJson<F>>> for Signature<F> {
    fn from(Fields(SignatureJson { r8, s }): Fields<SignatureJson<F>>) -> Self {
        Signature { r8: r8.map(|element| element.0), s: s.0 }
    }
}

pub(crate) fn of_signature<F: PaymentField>(Signature { r8: [x, y], s }: Signature<F>) -> String {
    format!(r#"{{"R8":["{x}","{y}"],"S":"{s}"}}"#)
}

/// A struct that must be written as an object. Serde would take a list of its values too.
pub(crate) struct Fields<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Fields<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor(PhantomData))
    }
}

struct FieldsVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for FieldsVisitor<T> {
    type Value = Fields<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, fields: A) -> Result<Self::Value, A::Error> {
        T::deserialize(de::value::MapAccessDeserializer::new(fields)).map(Fields)
    }
}

fn is_list(json: &str) -> bool {
    json.trim_ascii_start().starts_with('[')
}

/// A whole number that fits in `T`: a JSON number, or a [string of one](integer).
#[derive(Default)]
pub(crate) struct Number<T>(pub T);

impl<'de, T: TryFrom<BigUint>> Deserialize<'de> for Number<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Exact(value) = Exact::deserialize(deserializer)?;
        let number = match &value {
            Value::String(text) => integer(text).and_then(|number| number.to_biguint()),
            _ => value.as_u64().map(BigUint::from),
        };
        let error = |fault: &str| de::Error::custom(format!("{:.NUMBER_CHARS_SHOWN$} {fault}", value.to_string()));
        let number = number
            .ok_or_else(|| error("must be a whole number that is not negative, with no fraction or exponent,"))?;
        T::try_from(number).map(Number).map_err(|_| error(&format!("has more than {} bits", 8 * size_of::<T>())))
    }
}

/// A number below the field's modulus.
pub(crate) struct Element<F>(pub F);

impl<'de, F: PaymentField> Deserialize<'de> for Element<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Number::<F::BigInt>(number) = Number::deserialize(deserializer)?;
        let outside = || de::Error::custom(format!("{number} is outside the scalar field of {}", F::NAME));
        F::from_bigint(number).map(Element).ok_or_else(outside)
    }
}
