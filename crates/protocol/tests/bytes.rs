//! The bytes of every message are pinned. If this test fails, see "Changing a format" in CONTRIBUTING.md.

use std::fmt::Debug;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tutti_protocol::*;

const RUN: RunId = RunId { job: JobId(7), slice: 300 };
const KEY: KeyId = KeyId { srs: SrsId(6), slice: 5 };

fn check<T: Serialize + DeserializeOwned + PartialEq + Debug>(cases: &[(T, &str)]) {
    let actual: Vec<_> = cases.iter().map(|(message, _)| hex::encode(postcard::to_stdvec(message).unwrap())).collect();
    assert_eq!(actual, Vec::from_iter(cases.iter().map(|&(_, bytes)| bytes)));
    for (message, bytes) in cases {
        assert_eq!(&postcard::from_bytes::<T>(&hex::decode(bytes).unwrap()).unwrap(), message);
    }
}

fn set() -> KeySetId {
    KeySetId::of(&[1; 32])
}

fn tasks() -> TaskSet {
    [TaskId(1), TaskId(9)].into_iter().collect()
}

#[test]
fn the_version_and_the_hello() {
    assert_eq!(PROTOCOL_VERSION, 9);
    let hello = Hello {
        name: "w".into(),
        host: "h".into(),
        kernels: "avx2".into(),
        release: "1".into(),
        zone: "z".into(),
        memory_mib: 100,
        threads: 8,
        is_transient: false,
    };
    check(&[(hello, "0177016804617678320131017a6408")]);
}

#[test]
fn from_a_coordinator() {
    let (input, challenges) = (Some(Bytes::from_static(b"in")), vec![Bytes::from_static(b"c")]);
    let assignment = Assignment {
        run: RUN,
        set: set(),
        generation: 3,
        input,
        resumes: Some(JobId(9)),
        challenges,
        tasks: tasks(),
        witness_ms_max: 5,
        grouping: Some(Grouping { slices_max: 16, is_open: true, hold_us: 9 }),
        resend: TaskId(1).into(),
    };
    let other = Assignment { challenges: vec!["c".into(), "d".into()], input: None, ..assignment.clone() };
    let bundled = [assignment.clone(), other.clone(), other];
    let bundle = Bundle::new(bundled.clone());
    assert_eq!(bundle.clone().unpack(), bundled);
    let entries = [
        "07ac020101010101010101030102696e0109010163820405011001090200",
        "07ac0201010101010101010300010902000164820405011001090201",
        "07ac02010101010101010103000109020000820405011001090203",
    ];
    check(&[(Down::Bundle(bundle), &format!("0303{}", entries.concat()))]);
    let ledger = LedgerId { made_ms: 1, random: 2 };
    let keys = NamedKeys { name: "n".into(), other_folders: vec!["o".into()], manifest: [1; 32], srs: SrsId(6) };
    check(&[
        (Down::Order(Order::KeySets(vec![keys])), &format!("000001016e01016f{}06", "01".repeat(32))),
        (Down::Order(Order::Batches(vec![JobId(7), JobId(8)])), "0001020708"),
        (Down::Order(Order::Assign(assignment)), "000207ac020101010101010101030102696e01090101638204050110010902"),
        (Down::Order(Order::Discard(RUN)), "000307ac02"),
        (Down::Order(Order::Reset), "0004"),
        (
            Down::Order(Order::Keys { srs: SrsId(6), fetch: vec![1], urgent: 0, home_slices: vec![2, 3] }),
            "000506010100020203",
        ),
        (Down::Order(Order::DropKey(KEY)), "00060605"),
        (Down::Order(Order::Probe(9)), "000709"),
        (Down::Order(Order::Dismiss), "0008"),
        (Down::Order(Order::Expect(Some(JobId(7)))), "00090107"),
        (Down::Order(Order::Restart), "000a"),
        (Down::Order(Order::Drain), "000b"),
        (Down::Order(Order::Crowded(1)), "000c01"),
        (Down::Leads(Some(4)), "010104"),
        (Down::Ledger(ledger), "020102"),
    ]);
}

#[test]
fn from_a_worker() {
    let inventory = Inventory {
        boot: 1,
        cores: 2,
        disk_bytes: 3,
        point_ns: 4,
        abilities: vec![(set(), Ability::Able { runs_max: 3 })],
        keys: vec![HeldKeys { srs: SrsId(6), slices: vec![5], home_slices: vec![6], pace_us: Some(4) }],
        runs: vec![(RUN, tasks())],
        early_batches: vec![(JobId(7), set())],
        is_draining: true,
    };
    let (tag, usage) = (Tag::first(RUN).then(b"c"), Some(Usage { cpu_ms: 3, memory_peak_mib: 4 }));
    let done = Done { tag, task: TaskId(1), busy_us: 2, reply: Bytes::from_static(b"r"), usage };
    let known_tag = KnownTag { tag: 9, task: TaskId(1), busy_us: 2, reply: done.reply.clone() };
    let (slices, reply) = (vec![5, 300], done.reply.clone());
    let sum = Sum { job: JobId(7), task: TaskId(1), slices, tag: Tag::of_group([tag, tag]), reply };
    let delta = Delta { done: done.clone(), base: 5, kept_words: 6, check: [7; 4] };
    check(&[
        (
            Up::Report(Report::Inventory(inventory)),
            "000001020304010101010101010101000301060105010601040107ac0282040107010101010101010101",
        ),
        (Up::Report(Report::Done(done)), "000197836e46abc2fe1401020172010304"),
        (Up::Report(Report::Echo { number: 9, is_computing: true }), "00020901"),
        (Up::Report(Report::Refused(Tag::first(RUN))), "0003b8c756275eb1b4c4"),
        (Up::Report(Report::Failed), "0004"),
        (Up::Report(Report::KeysHeld(KEY.srs, vec![KEY.slice])), "0005060105"),
        (Up::Report(Report::KeyLost(KEY)), "00060605"),
        (Up::Report(Report::Ability(set(), Ability::Unable("u".into()))), "00070101010101010101010175"),
        (Up::Report(Report::Draining), "0008"),
        (Up::Report(Report::Problems(vec![(set(), "p".into())])), "00090101010101010101010170"),
        (Up::Report(Report::Crashed(RUN)), "000a07ac02"),
        (Up::Report(Report::Sum(sum)), "000b07010205ac02c5387297d6503a470172"),
        (Up::Report(Report::Interrupted(RUN)), "000c07ac02"),
        (Up::Follows(4), "0104"),
        (Up::LedIn(Some(4)), "020104"),
        (Up::Delta(delta), "0397836e46abc2fe1401020172010304050607070707"),
        (Up::KnownTag(known_tag), "040901020172"),
        (Up::ServesAnother(true), "0501"),
    ]);
}
