//! The bytes of every message are pinned. If this test fails, see "Changing a format" in CONTRIBUTING.md.

use std::fmt::Debug;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tutti_protocol::*;

const RUN: RunId = RunId { job: JobId(7), slice: 300 };

fn check<T: Serialize + DeserializeOwned + PartialEq + Debug>(cases: &[(T, &str)]) {
    let actual: Vec<_> = cases.iter().map(|(message, _)| hex::encode(postcard::to_stdvec(message).unwrap())).collect();
    assert_eq!(actual, Vec::from_iter(cases.iter().map(|&(_, bytes)| bytes)));
    for (message, bytes) in cases {
        assert_eq!(&postcard::from_bytes::<T>(&hex::decode(bytes).unwrap()).unwrap(), message);
    }
}

fn tasks() -> TaskSet {
    [TaskId(1), TaskId(9)].into_iter().collect()
}

#[test]
fn the_version_and_the_hello() {
    assert_eq!(PROTOCOL_VERSION, 4);
    let hello =
        Hello { keys: [1; 32], name: "w".into(), host: "h".into(), kernels: "avx2".into(), release: "1".into() };
    check(&[(hello, &("01".repeat(32) + "0177016804617678320131"))]);
}

#[test]
fn from_a_coordinator() {
    let (input, challenges) = (Some(Bytes::from_static(b"in")), vec![Bytes::from_static(b"c")]);
    let assignment = Assignment { run: RUN, generation: 3, input, challenges, tasks: tasks() };
    let keys = NamedKeys { name: "n".into(), manifest: [1; 32] };
    let plan = KeyPlan { proving: keys.clone(), other: Some(keys) };
    check(&[
        (Down::Order(Order::Queue(vec![JobId(7), JobId(8)])), "0000020708"),
        (Down::Order(Order::Assign(assignment)), "000107ac02030102696e0101638204"),
        (Down::Order(Order::Discard(RUN)), "000207ac02"),
        (Down::Order(Order::Reset), "0003"),
        (Down::Order(Order::Keys { fetch: vec![1], home_slices: vec![2, 3] }), "00040101020203"),
        (Down::Order(Order::DropKey(5)), "000505"),
        (Down::Order(Order::Probe(9)), "000609"),
        (Down::Order(Order::Dismiss), "0007"),
        (Down::Leads(Some(4)), "010104"),
        (Down::LeadsWith(4, plan), &format!("0204016e{0}01016e{0}", "01".repeat(32))),
    ]);
}

#[test]
fn from_a_worker() {
    let inventory = Inventory {
        boot: 1,
        cores: 2,
        runs_max: 3,
        pace_us: Some(4),
        keys: vec![5],
        home_slices: vec![6],
        runs: vec![(RUN, tasks())],
        is_draining: true,
    };
    let (tag, usage) = (Tag::first(RUN).then(b"c"), Some(Usage { cpu_ms: 3, memory_peak_mib: 4 }));
    let done = Done { tag, task: TaskId(1), busy_us: 2, reply: Bytes::from_static(b"r"), usage };
    check(&[
        (Up::Report(Report::Inventory(inventory)), "00000102030104010501060107ac02820401"),
        (Up::Report(Report::Done(done)), "000174d47b2401020172010304"),
        (Up::Report(Report::Echo { number: 9, is_computing: true }), "00020901"),
        (Up::Report(Report::Refused(Tag::first(RUN))), "0003b8c75627"),
        (Up::Report(Report::Failed), "0004"),
        (Up::Report(Report::KeyHeld(5)), "000505"),
        (Up::Report(Report::KeyLost(5)), "000605"),
        (Up::Report(Report::Draining), "0007"),
        (Up::Report(Report::Problems(vec!["p".into()])), "0008010170"),
        (Up::Follows(4), "0104"),
        (Up::Orphaned(true), "0201"),
        (
            Up::FetchedAhead(FetchedAhead { manifest: [1; 32], slices: Ok(vec![5]) }),
            &format!("03{}000105", "01".repeat(32)),
        ),
    ]);
}
