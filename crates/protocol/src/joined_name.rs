//! The name of a worker that has joined with a token: `LABEL~FINGERPRINT`.
//!
//! The worker chooses its label, and any number may choose the same. The fingerprint is that of its key, which lasts as long
//! as its process. So nobody can take such a name, and no certificate has one.

const SEPARATOR: char = '~';

/// The name of the joined worker with this label and this fingerprint.
pub fn joined_name(label: &str, fingerprint: &str) -> String {
    format!("{label}{SEPARATOR}{fingerprint}")
}

/// The label in a joined worker's name. Any other name has none.
pub fn label_of(name: &str) -> Option<&str> {
    name.split_once(SEPARATOR).map(|(label, _)| label)
}
