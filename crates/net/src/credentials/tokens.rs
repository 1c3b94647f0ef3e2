//! The bearer tokens that the API accepts, and the role of each.
//!
//! They are listed in `coordinator/tokens`, one on a line: a name, a role, the token's BLAKE3 hash, and the queue that
//! it is for, or `*` for all. The list holds no token itself, so reading it lets nobody in.

use std::collections::HashMap;
use std::fmt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use super::error::Error;
use super::files::{check_name, read, write_private};

const LIST: &str = "coordinator/tokens";
/// The name under which the token in the file `token` is first listed.
const FIRST_NAME: &str = "admin";
const ALL_QUEUES: &str = "*";
/// The queue that carries on the batches of a cluster from before there were queues.
const FIRST_QUEUE: &str = "default";
const TOKEN_CHARACTERS_MIN: usize = 16;
/// Whoever has this many of a token's 64 hex digits must still guess 96 bits.
const HARMLESS_DIGITS_MAX: usize = 40;

/// What a token's holder may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TokenRole {
    /// See the status, the dashboard and the outcomes.
    Read,
    /// Submit and cancel batches too.
    Submit,
    /// Change the cluster too, such as by draining a worker.
    Admin,
}

/// One accepted token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// What its holder may do.
    pub role: TokenRole,
    /// The one queue that it is for, or `None` if it is for all.
    pub queue: Option<Arc<str>>,
    hash: blake3::Hash,
}

impl Grant {
    /// Tells its token from every other, and lets nobody in.
    pub fn token_id(&self) -> String {
        self.hash.to_string()
    }
}

/// Every token that the API accepts, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tokens {
    listed: Vec<(String, Grant)>,
    /// The same by their hashes, since every request looks its token up.
    by_hash: HashMap<blake3::Hash, Grant>,
}

impl Tokens {
    /// Reads the list from the credentials in `dir`. The file `token` never stands in for it, since that may hold a
    /// token that was taken off the list.
    ///
    /// An empty list is an error: the last admin token cannot be removed, so the file is still being copied.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(LIST);
        if matches!(path.try_exists(), Ok(false)) {
            return Err(Error::Refused(format!(
                "the list of tokens, {}, is missing; copy it from another machine, or begin a new one with `tutti \
                 credentials add-token NAME --role admin --new-list`",
                path.display()
            )));
        }
        let parse = |text: &str| match text.trim() {
            "" => Err("it lists no token".into()),
            _ => text.split_inclusive('\n').filter(|line| !line.trim().is_empty()).map(parse_line).collect(),
        };
        read(&path, parse).map(Tokens::of)
    }

    fn of(listed: Vec<(String, Grant)>) -> Self {
        Tokens { by_hash: listed.iter().rev().map(|(_, grant)| (grant.hash, grant.clone())).collect(), listed }
    }

    /// Writes the list in place of the one in `dir`.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let lines = self.listed.iter().map(|(name, Grant { role, queue, hash })| {
            format!("{name} {role} {hash} {}\n", queue.as_deref().unwrap_or(ALL_QUEUES))
        });
        write_private(&dir.join(LIST), &lines.collect::<String>())
    }

    /// Makes a token for one queue, or with `None` for all, lists it, and returns it. It cannot be recovered from the list.
    pub fn add(&mut self, name: &str, role: TokenRole, queue: Option<&str>) -> Result<String, Error> {
        check_name(name)?;
        if self.listed.iter().any(|(taken, _)| taken == name) {
            return Err(Error::Refused(format!("a token is named {name} already; choose another name")));
        }
        let token = hex::encode(rand::random::<[u8; 32]>());
        let grant = Grant { role, queue: queue.map(Arc::from), hash: blake3::hash(token.as_bytes()) };
        self.by_hash.insert(grant.hash, grant.clone());
        self.listed.push((name.into(), grant));
        Ok(token)
    }

    /// Takes a token off the list, unless it is the last with the role `admin` for all queues.
    pub fn remove(&mut self, name: &str) -> Result<(), Error> {
        if self.listed.iter().all(|(listed, _)| listed != name) {
            return Err(Error::Refused(format!("no token is named {name}; `tutti credentials show` lists them")));
        }
        let is_fleet_admin = |grant: &Grant| grant.role == TokenRole::Admin && grant.queue.is_none();
        if self.grants().all(|(listed, grant)| listed == name || !is_fleet_admin(grant)) {
            return Err(Error::Refused(format!("{name} is the last admin token; add its successor first")));
        }
        *self = Tokens::of(self.listed.iter().filter(|(listed, _)| listed != name).cloned().collect());
        Ok(())
    }

    /// Each token's name, and what it grants.
    pub fn grants(&self) -> impl Iterator<Item = (&str, &Grant)> {
        self.listed.iter().map(|(name, grant)| (name.as_str(), grant))
    }

    /// What the holder of `token` is granted, if it is listed.
    pub fn find(&self, token: &str) -> Option<Grant> {
        self.by_hash.get(&blake3::hash(token.as_bytes())).cloned() // Its time can tell only of a hash.
    }

    /// Whether `text` may hold a token of any list, or most of one.
    pub fn may_be_in(text: &str) -> bool {
        text.split(|it: char| !it.is_ascii_hexdigit()).any(|digits| digits.len() > HARMLESS_DIGITS_MAX)
    }

    /// Whether a token that was found earlier is still listed, and grants the same.
    pub fn contains(&self, grant: &Grant) -> bool {
        self.by_hash.get(&grant.hash) == Some(grant)
    }
}

/// Lists one admin token, and then writes it to the file `token`.
pub(super) fn create(dir: &Path) -> Result<(), Error> {
    let mut tokens = Tokens::default();
    let token = tokens.add(FIRST_NAME, TokenRole::Admin, None)?;
    tokens.save(dir)?;
    write_private(&dir.join("token"), &token)
}

/// The operator's own token, from the file `token`.
pub fn admin_token(dir: &Path) -> Result<String, Error> {
    read(&dir.join("token"), |text| match text.trim() {
        token if token.len() < TOKEN_CHARACTERS_MIN => {
            Err(format!("a token has at least {TOKEN_CHARACTERS_MIN} characters"))
        }
        token => Ok(token.to_owned()),
    })
}

fn parse_line(line: &str) -> Result<(String, Grant), String> {
    let (name, role, hash, queue) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        // One queue's name may begin another's, so only the newline shows that a name is whole.
        [name, role, hash, queue] if line.ends_with('\n') || queue == ALL_QUEUES => (name, role, hash, queue),
        // A list from before there were queues. Without its newline, this may be a line that is still being copied.
        [name, role, hash] if line.ends_with('\n') => {
            (name, role, hash, if role.parse() == Ok(TokenRole::Admin) { ALL_QUEUES } else { FIRST_QUEUE })
        }
        _ => return Err("each line must have a name, a role, a hash and a queue, and end with a newline".into()),
    };
    let hash = hash.parse().map_err(|_| format!("the hash of {name} is not 64 hex digits"))?;
    Ok((name.into(), Grant { role: role.parse()?, queue: (queue != ALL_QUEUES).then(|| queue.into()), hash }))
}

impl fmt::Display for TokenRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            TokenRole::Read => "read",
            TokenRole::Submit => "submit",
            TokenRole::Admin => "admin",
        })
    }
}

impl FromStr for TokenRole {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut roles = [TokenRole::Read, TokenRole::Submit, TokenRole::Admin].into_iter();
        roles
            .find(|role| role.to_string() == text)
            .ok_or_else(|| format!("{text} is no role: choose read, submit or admin"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_from_before_queues_is_read_but_a_line_that_is_cut_short_is_not() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("coordinator")).unwrap();
        let queue_of = |role, end| {
            std::fs::write(dir.path().join(LIST), format!("name {role} {}{end}", blake3::hash(b"token"))).unwrap();
            Tokens::load(dir.path()).ok().map(|tokens| tokens.find("token").unwrap().queue)
        };
        assert_eq!(queue_of("admin", "\n"), Some(None));
        assert_eq!(queue_of("submit", "\n"), Some(Some("default".into())));
        assert_eq!([queue_of("admin", ""), queue_of("admin", " ")], [None, None]);
    }
}
