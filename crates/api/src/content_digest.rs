//! The digest that a client sends with a batch, so that no damage on the way, or in a coordinator, is taken for its own bytes.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use sha2::{Digest, Sha256};

/// The field of RFC 9530. It is a header, or a trailer if the batch is sent while it fills.
pub const CONTENT_DIGEST: &str = "content-digest";

/// A body's SHA-256. As text it is the value of [`CONTENT_DIGEST`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ContentDigest([u8; 32]);

/// Computes a [`ContentDigest`] from a body's parts.
#[derive(Clone, Default)]
pub struct ContentHasher(Sha256);

impl ContentDigest {
    /// The digest of a whole body.
    pub fn of(body: &[u8]) -> Self {
        ContentDigest(Sha256::digest(body).into())
    }
}

impl ContentHasher {
    /// Adds the next part.
    pub fn update(&mut self, part: &[u8]) {
        self.0.update(part);
    }

    /// The digest of the parts so far.
    pub fn digest(&self) -> ContentDigest {
        ContentDigest(self.0.clone().finalize().into())
    }
}

impl fmt::Display for ContentDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sha-256=:{}:", BASE64_STANDARD.encode(self.0))
    }
}

impl FromStr for ContentDigest {
    type Err = &'static str;

    /// The field may list other algorithms too, which are passed over.
    fn from_str(field: &str) -> Result<Self, Self::Err> {
        let base64 = field.split(',').find_map(|member| member.trim().strip_prefix("sha-256=:")?.strip_suffix(':'));
        let digest = base64.and_then(|base64| BASE64_STANDARD.decode(base64).ok()?.try_into().ok());
        digest.map(ContentDigest).ok_or("a Content-Digest is `sha-256=:DIGEST:`, with the body's SHA-256 in base64")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_spelt_as_in_the_rfc() {
        let (digest, field) =
            (ContentDigest::of(b"{\"hello\": \"world\"}\n"), "sha-256=:RK/0qy18MlBSVnWgjwz6lZEWjP/lF5HF9bvEF8FabDg=:");
        assert_eq!(digest.to_string(), field);
        assert!(field.parse() == Ok(digest) && format!("sha-512=:AAAA:, {field}").parse() == Ok(digest));
        for field in ["", "sha-256=:AAAA:", "sha-512=:AAAA:", field.trim_end_matches(':')] {
            assert!(field.parse::<ContentDigest>().is_err(), "{field}");
        }
    }
}
