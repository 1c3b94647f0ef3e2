//! Text as editors and shells save it: in UTF-8, or in the encoding that its byte order mark names.

use std::borrow::Cow;
use std::io::{self, BufReader, Read};
use std::path::Path;

use encoding_rs::UTF_8;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// Reads a file in which every character counts. No error quotes the file.
pub fn read(path: &Path) -> io::Result<String> {
    match UTF_8.decode(&std::fs::read(path)?) {
        (text, _, false) if !text.contains('\0') => Ok(text.into_owned()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the file is not text in UTF-8; save it again as UTF-8")),
    }
}

/// The text of a file in which only ASCII counts. What cannot be decoded becomes U+FFFD.
pub fn decode(file: &[u8]) -> Cow<'_, str> {
    UTF_8.decode(file).0
}

/// The text that comes down a pipe, in UTF-8.
pub fn piped<R: Read>(pipe: R) -> BufReader<impl Read> {
    BufReader::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(pipe))
}
