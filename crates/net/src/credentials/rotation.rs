//! Replacing the three authorities, in steps that each work together with the step before.
//!
//! ```text
//!                  trusts         shows certificates of
//! before           old            old
//! after begin      old and new    old
//! after switch     old and new    new
//! after finish     new            new
//! ```
//!
//! The steps change only the operator's folder. Every machine must have taken up one step before any gets the next.
//! A step that was cut short, or that is done already, can be run again.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyPair;
use time::{Duration, OffsetDateTime};
use tutti_files::exists;

use super::authority::{Authority, COORDINATOR_NAME};
use super::certificate::Certificate;
use super::error::Error;
use super::files::{read, read_if_sound, read_text, remove, write_private};
use super::workers;

/// How long an authority lasts, unless the operator says otherwise.
pub const DAYS_DEFAULT: u16 = 5 * 365;
/// This program is no older.
const YEAR_MIN: i32 = 2026;

/// Makes new authorities that last for `days`, and trusts them beside the old. It keeps nothing of a `begin` that was
/// cut short, since the folder may have leaked since then. After one that ran to its end, it changes nothing.
pub fn begin(dir: &Path, days: u16) -> Result<(), Error> {
    check_clock(OffsetDateTime::now_utc())?;
    check_is_whole(dir)?;
    check_last_has_ended(dir)?;
    if !has_begun(dir)? {
        Authority::ALL.into_iter().try_for_each(|authority| discard_next(dir, authority))?;
    }
    trust_next(dir, days)
}

/// A machine that is kept offline may have lost its time, and would make authorities that have expired already.
fn check_clock(now: OffsetDateTime) -> Result<(), Error> {
    if now.year() < YEAR_MIN {
        return Err(Error::Refused(format!("this machine's date is {}; set its clock first", now.date())));
    }
    Ok(())
}

fn check_last_has_ended(dir: &Path) -> Result<(), Error> {
    for authority in Authority::ALL {
        if !exists(next_file(dir, authority))? && trusts_both(dir, authority.trust_files()[0])? {
            return Err(Error::Refused("the last rotation has not ended; finish it first".into()));
        }
    }
    Ok(())
}

/// Stops trusting a new authority, and then deletes it. One that a `switch` has begun to sign with must stay.
fn discard_next(dir: &Path, authority: Authority) -> Result<(), Error> {
    let next = next_file(dir, authority);
    if !exists(&next)? {
        return Ok(());
    }
    let pem = read_text(&next)?;
    let (certificate, key) = pem.split_at(first_certificate(&pem).len());
    if read_if_sound(&dir.join(authority.key_file()), |signing| Ok::<_, Infallible>(signing == key))? == Some(true) {
        return Ok(());
    }
    for file in authority.trust_files().iter().map(|file| dir.join(file)) {
        if !exists(&file)? {
            continue;
        }
        match read_text(&file)?.replace(certificate, "").as_str() {
            "" => remove(&file)?,
            others => write_private(&file, others)?,
        }
    }
    remove(&next)
}

/// A machine has only its own role's files. A rotation of those would cut it off from the others.
fn check_is_whole(dir: &Path) -> Result<(), Error> {
    for file in Authority::Nodes.trust_files() {
        if !exists(dir.join(file))? {
            return Err(not_whole(dir, file));
        }
    }
    // A machine with both roles has both of those files.
    if exists(dir.join(workers::OWN_FILE))? && !exists(dir.join("authority"))? {
        return Err(not_whole(dir, &format!("authority/, but a worker's {}", workers::OWN_FILE)));
    }
    Ok(())
}

/// A copy that lacks the new authorities' keys cannot have switched.
fn check_has_switched(dir: &Path) -> Result<(), Error> {
    let trusted = Authority::Nodes.trusted(dir)?;
    let is_old = |shown: &Certificate| trusted.iter().rev().skip(1).any(|old| old.expires == shown.expires);
    // A damaged certificate must not hold this rotation up, since the next one replaces it.
    if read_if_sound(&dir.join("coordinator/cert.pem"), Certificate::parse_all)?.is_some_and(|shown| is_old(&shown[0]))
    {
        return Err(not_whole(dir, "keys of the new authorities"));
    }
    Ok(())
}

fn not_whole(dir: &Path, missing: &str) -> Error {
    Error::Refused(format!(
        "{} has no {missing}; give --credentials the whole folder that `tutti setup` made, not a machine's copy",
        dir.display()
    ))
}

fn trust_next(dir: &Path, days: u16) -> Result<(), Error> {
    for authority in Authority::ALL {
        let is_trusting = exists(dir.join(authority.trust_files()[0]))?;
        let trusted = if is_trusting { authority.trusted(dir)? } else { Vec::new() };
        let next = next_file(dir, authority);
        if !exists(&next)? {
            let mut expires = OffsetDateTime::now_utc().truncate_to_second() + Duration::days(days.into());
            if trusted.iter().any(|old| old.expires == expires) {
                expires += Duration::SECOND; // The date tells the two authorities' certificates apart.
            }
            authority.generate(expires)?.save_as(&next)?;
        }
        let new = first_certificate(&read_text(&next)?).to_owned();
        let old = if is_trusting { read_text(&dir.join(authority.trust_files()[0]))? } else { String::new() };
        trust(dir, authority, &(old.replace(&new, "") + &new))?;
    }
    Ok(())
}

/// Whether [`begin`] has run to its end, and [`finish`] has not run since.
pub fn has_begun(dir: &Path) -> Result<bool, Error> {
    Ok(!trust_in_both(dir)?.contains(&false) && expiry_that_has_passed(dir)?.is_none())
}

/// When the new authorities expired, if they have before any began to sign. A clock that is behind makes such ones.
fn expiry_that_has_passed(dir: &Path) -> Result<Option<OffsetDateTime>, Error> {
    let first = |pem: &str| Certificate::parse_all(first_certificate(pem)).map(|all| all[0].expires);
    let expires = read_if_sound(&next_file(dir, Authority::ALL[0]), first)?;
    Ok(expires.filter(|&expires| expires + Duration::MINUTE < OffsetDateTime::now_utc()))
}

/// Whether [`finish`] has an old authority left to drop.
pub fn is_unfinished(dir: &Path) -> Result<bool, Error> {
    Ok(trust_in_both(dir)?.contains(&true))
}

/// For each file of trusted authorities, whether it has an old one and a new one.
fn trust_in_both(dir: &Path) -> Result<Vec<bool>, Error> {
    Authority::ALL.into_iter().flat_map(Authority::trust_files).map(|file| trusts_both(dir, file)).collect()
}

fn trusts_both(dir: &Path, file: &str) -> Result<bool, Error> {
    Ok(read_if_sound(&dir.join(file), Certificate::parse_all)?.is_some_and(|all| all.len() > 1))
}

/// Signs with the new authorities from now on, and replaces every certificate in `dir`.
pub fn switch(dir: &Path) -> Result<(), Error> {
    check_is_whole(dir)?;
    if let Some(expired) = expiry_that_has_passed(dir)? {
        return Err(Error::Refused(format!(
            "the new authorities expired on {}. Check this machine's clock, and run `tutti credentials rotate begin` again",
            expired.date()
        )));
    }
    if !has_begun(dir)? {
        return Err(Error::Refused("no rotation has begun; run `tutti credentials rotate begin` first".into()));
    }
    sign_with_next(dir)?;
    check_has_switched(dir)
}

/// Stops trusting the old authorities.
pub fn finish(dir: &Path) -> Result<(), Error> {
    check_is_whole(dir)?;
    for authority in Authority::ALL {
        if exists(next_file(dir, authority))? {
            let advice = "the old authorities still sign; run `tutti credentials rotate switch` first";
            return Err(Error::Refused(advice.into()));
        }
    }
    check_has_switched(dir)?;
    for authority in Authority::ALL {
        let trusted = read_text(&dir.join(authority.trust_files()[0]))?;
        trust(dir, authority, &trusted[trusted.rfind(BEGIN).unwrap_or(0)..])?;
    }
    Ok(())
}

/// Makes the first authorities, in a new folder.
pub(super) fn found(dir: &Path) -> Result<(), Error> {
    trust_next(dir, DAYS_DEFAULT)?;
    sign_with_next(dir)
}

fn sign_with_next(dir: &Path) -> Result<(), Error> {
    for authority in Authority::ALL {
        let next = next_file(dir, authority);
        if !exists(&next)? {
            continue;
        }
        let key = read(&next, |text| KeyPair::from_pem(&text[first_certificate(text).len()..]))?;
        write_private(&dir.join(authority.key_file()), &key.serialize_pem())?;
        let signer = authority.signer(dir)?;
        match authority {
            Authority::Nodes => {
                let coordinator = signer.certify_hosts(vec![COORDINATOR_NAME.into()], vec![ClientAuth, ServerAuth])?;
                coordinator.save_in(&dir.join("coordinator"))?;
                workers::issue(dir, &workers::issued(dir)?)?;
            }
            Authority::Ledger => signer.certify_hosts(Vec::new(), vec![ClientAuth])?.save_in(&dir.join("ledger"))?,
            Authority::Api => {}
        }
        remove(&next)?;
    }
    Ok(())
}

/// Holds an authority's new certificate and then its key, from `begin` until `switch` has used them.
fn next_file(dir: &Path, authority: Authority) -> PathBuf {
    dir.join(format!("authority/next-{}.pem", authority.label()))
}

fn trust(dir: &Path, authority: Authority, pem: &str) -> Result<(), Error> {
    authority.trust_files().iter().try_for_each(|file| write_private(&dir.join(file), pem))
}

const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const END: &str = "-----END CERTIFICATE-----\n";

fn first_certificate(pem: &str) -> &str {
    pem.split_inclusive(END).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::{create, lock};

    #[test]
    fn authorities_that_a_slow_clock_has_made_never_sign_and_are_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, now) = (folder.path(), OffsetDateTime::now_utc());
        create(dir).unwrap();
        for authority in Authority::ALL {
            authority.generate(now - Duration::DAY).unwrap().save_as(&next_file(dir, authority)).unwrap();
        }
        assert!(check_clock(now.replace_date(time::Date::from_ordinal_date(2021, 1).unwrap())).is_err());
        trust_next(dir, 1).unwrap();
        assert!(switch(dir).unwrap_err().to_string().contains("expired"));
        begin(dir, 1).and_then(|()| switch(dir)).and_then(|()| finish(dir)).unwrap();
        assert!(Authority::ALL.iter().all(|it| matches!(it.expiries(dir).unwrap()[..], [only] if only > now)));
    }

    #[test]
    fn a_key_that_a_killed_step_was_writing_goes_with_the_next_command() {
        let folder = tempfile::tempdir().unwrap();
        create(folder.path()).unwrap();
        let left = folder.path().join("ledger/.tmpAbC123");
        std::fs::write(&left, "a key").unwrap();
        lock(folder.path()).unwrap();
        assert!(!left.try_exists().unwrap());
    }
}
