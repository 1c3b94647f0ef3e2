//! Keeps batches' digests out of the archive's errors. Whoever has such a digest can test guesses at its batch.

use crate::Digest;

const DIGITS: usize = 2 * size_of::<Digest>();

/// Cuts the digest out of each name of a body's object, `QUEUE.JOB.DIGEST`, that `text` quotes.
pub(super) fn without_digests(text: &str) -> String {
    let cut = |piece: &str| match piece.split_at_checked(DIGITS) {
        Some((digits, rest)) if digits.bytes().all(|digit| digit.is_ascii_hexdigit()) => format!("*{rest}"),
        _ => piece.to_owned(),
    };
    text.split_inclusive('.').map(cut).collect()
}

#[cfg(test)]
mod tests {
    use crate::archive::Fault;

    #[test]
    fn a_fault_names_a_body_by_its_queue_and_job_alone() {
        let path = format!("bodies/default.00ff.{}", "5e".repeat(32));
        let text = format!("PUT https://s3.test/{path}: refused. {path}.list is missing");
        let shown = "PUT https://s3.test/bodies/default.00ff.*: refused. bodies/default.00ff.*.list is missing";
        assert_eq!(Fault::Failing(text.clone()).to_string(), format!("fails: {shown}"));
        assert_eq!(Fault::Damaged(text).to_string(), format!("is damaged: {shown}"));
    }
}
