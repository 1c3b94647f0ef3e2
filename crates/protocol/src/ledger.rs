//! What tells one ledger from another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The id that a ledger gets when it is made. A restore keeps it. As text it is 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerId {
    /// When it was made, in milliseconds since 1970.
    pub made_ms: u64,
    /// Sets it apart from any other that was made then.
    pub random: u64,
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.made_ms, self.random)
    }
}

impl FromStr for LedgerId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        let number = number.ok_or("a ledger's id is 32 hexadecimal digits, as `tutti status` shows it")?;
        Ok(LedgerId { made_ms: (number >> 64) as u64, random: number as u64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_read_as_it_is_written_and_in_no_other_form() {
        let id = LedgerId { made_ms: 0x18f, random: u64::MAX - 1 };
        assert_eq!(id.to_string(), "000000000000018ffffffffffffffffe");
        assert_eq!(id.to_string().parse(), Ok(id));
        for text in ["", "18ffffffffffffffffe", "+00000000000018ffffffffffffffffe"] {
            assert!(text.parse::<LedgerId>().is_err(), "{text}");
        }
    }
}
