//! JSON as the frozen verifier reads it, with Python's `json`. That takes more than serde does: `NaN`, `Infinity`, numbers
//! beyond any float, and half a surrogate pair. But no object may give a field twice.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

/// Python refuses a longer integer.
const INTEGER_DIGITS_MAX: usize = 4300;

/// A string in UTF-16, which can hold half a surrogate pair.
type Text = Vec<u16>;

pub enum Json {
    Object(BTreeMap<Text, Json>),
    List(Vec<Json>),
    Text(Text),
    /// One that fits in 64 bits, and is not negative.
    Integer(u64),
    /// A value that no field of a statement can have.
    Other,
}

/// The caller must bound how deeply `text` nests.
pub fn parse(text: &str) -> Result<Json> {
    let mut reader = Reader(text);
    let json = reader.value().filter(|_| reader.0.is_empty());
    json.with_context(|| format!("it is not JSON, or gives a field twice, near byte {}", text.len() - reader.0.len()))
}

impl Json {
    pub fn field(&self, name: &str) -> Option<&Json> {
        let Json::Object(fields) = self else { return None };
        fields.get(&Text::from_iter(name.encode_utf16()))
    }

    pub fn list(&self) -> Option<&[Json]> {
        if let Json::List(items) = self { Some(items) } else { None }
    }

    pub fn text(&self) -> Option<String> {
        if let Json::Text(text) = self { String::from_utf16(text).ok() } else { None }
    }

    pub fn integer(&self) -> Option<u64> {
        if let Json::Integer(integer) = self { Some(*integer) } else { None }
    }
}

/// What is still to be read.
struct Reader<'a>(&'a str);

impl<'a> Reader<'a> {
    /// A value, and the white space around it.
    fn value(&mut self) -> Option<Json> {
        self.skip_space();
        let value = if self.take("{") {
            let mut fields = BTreeMap::new();
            self.items("}", |reader| {
                let Json::Text(name) = reader.value()? else { return None };
                reader.expect(":")?;
                fields.insert(name, reader.value()?).is_none().then_some(())
            })?;
            Json::Object(fields)
        } else if self.take("[") {
            let mut items = Vec::new();
            self.items("]", |reader| reader.value().map(|item| items.push(item)))?;
            Json::List(items)
        } else if self.take("\"") {
            Json::Text(self.rest_of_text()?)
        } else if ["null", "true", "false", "NaN", "Infinity", "-Infinity"].iter().any(|word| self.take(word)) {
            Json::Other
        } else {
            self.number()?
        };
        self.skip_space();
        Some(value)
    }

    /// Items with commas between them, and then `end`.
    fn items(&mut self, end: &str, mut item: impl FnMut(&mut Self) -> Option<()>) -> Option<()> {
        self.skip_space();
        if self.take(end) {
            return Some(());
        }
        item(self)?;
        while self.take(",") {
            item(self)?;
        }
        self.expect(end)
    }

    fn rest_of_text(&mut self) -> Option<Text> {
        let mut text = Text::new();
        loop {
            match self.character()? {
                '"' => return Some(text),
                '\\' => text.push(self.rest_of_escape()?),
                '\0'..' ' => return None,
                plain => text.extend(&*plain.encode_utf16(&mut [0; 2])),
            }
        }
    }

    fn rest_of_escape(&mut self) -> Option<u16> {
        match self.character()? {
            'u' => (0..4).try_fold(0, |unit, _| Some(unit << 4 | self.character()?.to_digit(16)? as u16)),
            letter => r#""\/bfnrt"#.find(letter).map(|index| b"\"\\/\x08\x0c\n\r\t"[index].into()),
        }
    }

    fn number(&mut self) -> Option<Json> {
        let is_negative = self.take("-");
        let digits = if self.take("0") { "0" } else { self.digits()? };
        let has_fraction = self.take(".");
        if has_fraction {
            self.digits()?;
        }
        let has_exponent = self.take("e") || self.take("E");
        if has_exponent {
            let _sign = self.take("+") || self.take("-");
            self.digits()?;
        }
        match digits.parse() {
            _ if has_fraction || has_exponent => Some(Json::Other),
            Ok(integer) if integer == 0 || !is_negative => Some(Json::Integer(integer)),
            _ => (digits.len() <= INTEGER_DIGITS_MAX).then_some(Json::Other),
        }
    }

    /// At least one.
    fn digits(&mut self) -> Option<&'a str> {
        let digits;
        (digits, self.0) = self.0.split_at(self.0.bytes().take_while(u8::is_ascii_digit).count());
        Some(digits).filter(|digits| !digits.is_empty())
    }

    fn character(&mut self) -> Option<char> {
        let next = self.0.chars().next()?;
        self.0 = &self.0[next.len_utf8()..];
        Some(next)
    }

    fn skip_space(&mut self) {
        self.0 = self.0.trim_start_matches([' ', '\t', '\n', '\r']);
    }

    fn expect(&mut self, word: &str) -> Option<()> {
        self.take(word).then_some(())
    }

    /// Reads `word` if that comes next.
    fn take(&mut self, word: &str) -> bool {
        self.0.strip_prefix(word).map(|rest| self.0 = rest).is_some()
    }
}
