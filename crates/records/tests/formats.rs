//! The bytes of every edit, subject and state are stored for ever. `formats.txt` pins them, and a line of it never changes.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tutti_records::*;

use crate::common::*;

/// Every variant of every stored type, with no two fields alike. Applied in order, they fill every part of a state.
fn edits() -> Vec<(&'static str, Edit)> {
    let q = || QueueName::from("q");
    let upload = |number| UploadId { epoch: 41, number };
    let body = |number| BodyRef { upload: upload(number), seal: [8; 32] };
    let link = StateTransition { rewinds: true, ..link(1, 2) };
    let (digest, cancel) = ([3; 32], Some(Cancel::FlawedKeys));
    let (accepted_at_ms, sealed_at_ms, is_in_doubt) = (300, 301, true);
    let old = Batch {
        job: 9,
        digest,
        bytes: 10,
        accepted_at_ms,
        sealed_at_ms,
        link: Some(link),
        cancel,
        key_set: 0,
        is_in_doubt,
    };
    let new = Batch { cancel: None, is_in_doubt: false, ..old };
    let settings = QueueSettings { cadence_s: Some(1), deadline_s: Some(2), is_background: true, backlog_max: Some(3) };
    let sets = |alternate| KeySets {
        all: vec![KeySetRecord { first_id: Some(1), ..keys("a") }, keys("b")],
        current: 0,
        alternate,
    };
    let record =
        |alternate| QueueRecord { name: q(), rank: 7, settings, sets: sets(Some(alternate)), is_removed: false };
    let tips = Tips::from([([1; 32], Tip::Free), ([2; 32], Tip::Failure { id: 2, end: [6; 32] })]);
    let standing = Standing { progress: Progress { last_accepted: 5, last_published: 4 }, tips, deadlines_missed: 3 };
    let publish =
        |id, outcome, tip| Edit::Publish { queue: q(), id, batch: new.fingerprint(), outcome, is_late: true, tip };
    let outcome = |batch, outcome| Edit::Imported(Imported::Outcome { queue: q(), id: 2, batch, outcome });
    let leader = LeaderRecord { name: "a".into(), address: "a:1".into(), epoch: 51 };
    let (ledger, fork) = (LedgerId { made_ms: 1, random: 2 }, Some((LedgerId { made_ms: 3, random: 4 }, 1)));
    let last_ids = |id| LastIds::from([(q(), id)]);
    let queue = Imported::Queue { queue: q(), record: Some(record(Alternate::Next(1))), standing, last_deleted: 1 };
    let accept = |id| Edit::Accept { queue: q(), id, batch: new, body: body(id), key: Some([5; 32]), rewinds: true };
    vec![
        ("start", Edit::Start { ledger, mirrors: 3, old_slot: Some("log/9".into()) }),
        ("imported-epoch", Edit::Imported(Imported::Epoch(41))),
        ("imported-restore", Edit::Imported(Imported::Restore { epoch: 30, last_ids: last_ids(5) })),
        ("imported-queue", Edit::Imported(queue)),
        ("imported-failure", outcome(Some(old.fingerprint()), failure())),
        ("imported-deleted", outcome(None, Outcome::Deleted { last: 2 })),
        ("imported-lost", Edit::Imported(Imported::Lost { queue: q(), ids: 3..=4 })),
        ("imported-waiting", Edit::Imported(Imported::Waiting { queue: q(), id: 5, batch: old, body: body(5) })),
        ("accept", accept(6)),
        ("accept-another", accept(7)),
        ("accept-a-third", accept(8)),
        ("publish-lost", publish(5, Outcome::Lost(Some("why".into())), Tip::Unknown { last_lost: 5 })),
        ("publish-proof", publish(6, proof(6), Tip::Proof { id: 6, end: [2; 32] })),
        ("cancel", Edit::Cancel { queue: q(), id: 7, reason: Cancel::Asked }),
        ("cancel-for-its-body", Edit::Cancel { queue: q(), id: 8, reason: Cancel::BodyLost }),
        ("body", Edit::Body { queue: q(), id: 8, body: body(9) }),
        ("bind", Edit::Bind([9; 32])),
        ("queue", Edit::Queue(record(Alternate::Previous(1)))),
        ("revoke", Edit::Revoke("w".into())),
        ("verifying-key", Edit::VerifyingKey { queue: q(), key: "small".into() }),
        ("key", Edit::Key { queue: q(), hash: [10; 32], id: 6, request: [11; 32] }),
        ("link", Edit::Link { queue: q(), id: 8, link }),
        ("mirrors", Edit::Mirrors(5)),
        ("repair", Edit::Gap(None)),
        ("restore", Edit::Gap(Some(Restore { era: 49, epoch: 50, last_ids: last_ids(9), lose: vec![(q(), 7)], fork }))),
        ("term", Edit::Term { leader, carried: vec![UploadId { epoch: 50, number: 1 }] }),
        ("drop", Edit::Drop { below: 3, spared: vec![2] }),
        ("found", Edit::Found { queue: q(), id: 9, batch: Some(new.fingerprint()), outcome: "proof".into() }),
        ("note", Edit::Note),
    ]
}

fn line<T: Serialize + DeserializeOwned + PartialEq + Debug>(name: &str, value: &T) -> String {
    let bytes = postcard::to_stdvec(value).unwrap();
    assert_eq!(&postcard::from_bytes::<T>(&bytes).unwrap(), value);
    format!("{name} {}\n", hex::encode(bytes))
}

#[test]
fn the_stored_bytes_are_the_pinned_ones() {
    let (mut lines, mut state) = (String::new(), State::default());
    for (name, edit) in edits() {
        lines += &line(name, &edit);
        apply(&mut state, &edit);
        if ["imported-waiting", "note"].contains(&name) {
            lines += &line(&format!("state-after-{name}"), &state);
        }
    }
    lines += &line("subjects", &(Subject::of_id("q", 1), Subject::of_key("q", "k")));
    lines += &line("request-digests", &[false, true].map(|rewinds| request_digest(digest(b"body"), rewinds)));
    assert!(lines == include_str!("formats.txt"), "the bytes are now:\n{lines}");
}

#[test]
fn an_edit_that_is_cut_short_or_has_a_bad_bit_causes_no_panic() {
    let mut state = State::default();
    for (_, edit) in edits() {
        let bytes = postcard::to_stdvec(&edit).unwrap();
        assert!((0..bytes.len()).all(|end| postcard::from_bytes::<Edit>(&bytes[..end]).is_err()));
        for bit in 0..bytes.len() * 8 {
            let mut bytes = bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            if let Ok(damaged) = postcard::from_bytes::<Edit>(&bytes) {
                apply(&mut state.clone(), &damaged);
            }
        }
        apply(&mut state, &edit);
    }
}
