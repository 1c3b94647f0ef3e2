//! Reads a file or a pipe of operations: docs/building/payments.md.

use std::fmt;
use std::io::Read;
use std::marker::PhantomData;
use std::path::Path;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use tutti_files::{END_MARK, Ending, Piece, Progress, text};

use crate::disk::{json_error, read};
use crate::json::Fields;
use crate::{FileError, Packable, Payment, PaymentField};

/// Reads a file of signed payments. It does not check them.
pub fn read_payments<F: PaymentField>(path: &Path) -> Result<Vec<Payment<F>>, FileError> {
    read_operations::<F>(path)
}

/// [`read_payments`] for either circuit.
pub fn read_operations<R: Packable>(path: &Path) -> Result<Vec<R::Operation>, FileError> {
    parse_operations::<R>(&read(path)?).map_err(json_error(path))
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
