//! The reader, on logs and snapshots that are written here by hand.

use std::fs;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tutti_ledger::etcd::requests::to_commit;
use tutti_ledger::store::Transaction;

use super::*;

/// A log segment in the making: the kind and data of each record.
#[derive(Clone)]
struct Segment(Vec<(i64, Vec<u8>)>);

impl Segment {
    /// Member 1's log, in which 1, 2 and 3 have founded a cluster.
    fn founded() -> Self {
        let empty =
            Self(Vec::new()).with(Record::CRC, ()).with(Record::METADATA, Metadata { member_id: 1, cluster_id: 7 });
        let marked = empty.with(Record::SNAPSHOT, SnapshotMark { index: 0, term: 0 });
        (1..=3).fold(marked, |segment, id| segment.change(1, id, ConfChange::ADD, id)).commit(3)
    }

    fn with(mut self, kind: i64, message: impl Message) -> Self {
        self.0.push((kind, message.encode_to_vec()));
        self
    }

    fn commit(self, commit: u64) -> Self {
        self.with(Record::STATE, HardState { term: 2, vote: 0x8e9e_05c5_2164_694d, commit })
    }

    fn write(self, term: u64, index: u64) -> Self {
        self.with(Record::ENTRY, Entry { kind: 0, term, index, data: "a write".into() })
    }

    fn put(self, term: u64, index: u64, key: &str) -> Self {
        let txn = to_commit(&Transaction::default().check("seat", None).put(key, "a value".into()));
        let data = Request { txn: Some(txn), ..Request::default() }.encode_to_vec().into();
        self.with(Record::ENTRY, Entry { kind: 0, term, index, data })
    }

    fn change(self, term: u64, index: u64, kind: i32, member_id: u64) -> Self {
        let context = json!({"peerURLs": [member_id.to_string()], "isLearner": kind == ConfChange::ADD_LEARNER});
        let data = ConfChange { kind, member_id, context: context.to_string().into() }.encode_to_vec().into();
        self.with(Record::ENTRY, Entry { kind: Entry::CONF_CHANGE, term, index, data })
    }

    fn bytes(&self) -> Vec<u8> {
        let (mut bytes, mut crc) = (Vec::new(), 0);
        for (kind, data) in &self.0 {
            crc = crc32c::crc32c_append(crc, data);
            let record = Record { kind: *kind, crc, data: data.clone().into() }.encode_to_vec();
            let padding = record.len().next_multiple_of(8) - record.len();
            let top = if padding == 0 { 0 } else { 0x80 | padding as u64 };
            bytes.extend((record.len() as u64 | top << 56).to_le_bytes());
            bytes.extend(record.into_iter().chain(std::iter::repeat_n(0, padding)));
        }
        bytes
    }
}

/// A snapshot at entry 50 of term 4, whose one member is 10.
fn snapshot() -> Vec<u8> {
    let member = json!({"Children": {"raftAttributes": {"Value": r#"{"peerURLs": ["a"]}"#}}});
    let tree = json!({"Root": {"Children": {"0": {"Children": {"members": {"Children": {"a": member}}}}}}});
    let metadata = format::SnapshotMetadata { index: 50, term: 4 };
    format::Snapshot { data: tree.to_string().into(), metadata }.encode_to_vec()
}

fn disk(segment: &[u8], snapshot: &[u8]) -> Disk {
    read(folder(segment, snapshot).path())
}

fn folder(segment: &[u8], snapshot: &[u8]) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let snapshot = SnapshotFile { crc: crc32c::crc32c(snapshot), data: snapshot.to_vec().into() }.encode_to_vec();
    for (path, bytes) in [("member/wal/0-0.wal", segment), ("member/snap/4-32.snap", &snapshot)] {
        let path = dir.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
    dir
}

#[track_caller]
fn check(segment: &[u8], end: (u64, u64), members: &[u64], members_at_end: &[u64]) {
    let Disk::Holds(log) = disk(segment, &snapshot()) else { panic!("no log") };
    let ids = |members: Members| members.into_keys().collect::<Vec<_>>();
    assert_eq!((log.cluster_id, log.member_id, log.end), (7, 1, end));
    assert_eq!([ids(log.members), ids(log.members_at_end)], [members, members_at_end]);
}

#[test]
fn a_change_counts_once_committed_and_not_if_overwritten_or_refused() {
    let removing = Segment::founded().change(2, 4, ConfChange::REMOVE, 3).write(2, 5);
    check(&removing.bytes(), (2, 5), &[1, 2, 3], &[1, 2]);
    check(&removing.clone().write(3, 4).bytes(), (3, 4), &[1, 2, 3], &[1, 2, 3]);
    check(&removing.change(2, 6, ConfChange::ADD_LEARNER, 3).commit(6).bytes(), (2, 6), &[1, 2], &[1, 2]);
}

#[tokio::test]
async fn a_milestone_counts_before_the_database_has_it_and_damage_may_hide_one() {
    let count = async |segment: &Segment, database: &[u8]| {
        let dir = folder(&segment.bytes(), &snapshot());
        fs::write(dir.path().join("member/snap/db"), database).unwrap();
        milestones(dir.path(), None).await.map(|milestones| milestones.len())
    };
    let restored = Segment::founded().put(2, 4, "progress/restore");
    assert_eq!(count(&restored, &[]).await, Some(1));
    assert_eq!(count(&restored.write(3, 4), &[]).await, Some(0));
    assert_eq!(count(&Segment::founded(), &[0x5a; 1 << 16]).await, None);
}

#[test]
fn heartbeats_are_not_writes() {
    let last_write = |segment: &Segment| match disk(&segment.bytes(), &snapshot()) {
        Disk::Holds(log) => log.last_write,
        other => panic!("{other:?}"),
    };
    let idle = Segment::founded().put(2, 4, "seat").put(2, 5, "seat/beat").put(2, 6, "coordinator/a");
    assert_eq!(last_write(&idle), 4);
    assert_eq!(last_write(&idle.clone().write(2, 7)), 7);
    assert_eq!(last_write(&idle.clone().change(2, 7, ConfChange::REMOVE, 3)), 7);
    assert_eq!(last_write(&idle.put(3, 4, "seat/beat")), 3);
}

#[test]
fn a_torn_entry_is_not_in_the_log() {
    let long = Entry { kind: 0, term: 2, index: 5, data: vec![1; 2000].into() };
    let whole = Segment::founded().write(2, 4).with(Record::ENTRY, long).write(2, 6).bytes();
    check(&whole[..1000], (2, 4), &[1, 2, 3], &[1, 2, 3]);
    for unwritten in [512..1024, 1024..whole.len()] {
        let mut bytes = whole.clone();
        bytes[unwritten].fill(0);
        check(&bytes, (2, 4), &[1, 2, 3], &[1, 2, 3]);
    }
}

/// etcd syncs neither a state that only moves the commit, nor between the entries and the state that it saves together.
#[test]
fn a_hole_in_what_was_never_synced_is_a_torn_end() {
    let states = (0..100).fold(Segment::founded().write(2, 4), |segment, _| segment.commit(4));
    let mut bytes = (5..100).fold(states, |segment, index| segment.write(2, index)).commit(5).bytes();
    bytes[512..1024].fill(0);
    check(&bytes, (2, 4), &[1, 2, 3], &[1, 2, 3]);
}

/// No checksum covers a record's length or its kind.
#[test]
fn no_bad_bit_makes_a_log_pass_for_another() {
    let entries = Segment::founded().write(2, 4).write(2, 5);
    for segment in [entries.clone().commit(5), entries] {
        let whole = [segment.bytes(), vec![0; 4096]].concat();
        let dir = folder(&whole, &snapshot());
        let sound = read(dir.path());
        for bit in 0..segment.bytes().len() * 8 {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join("member/wal/0-0.wal"), bytes).unwrap();
            let found = read(dir.path());
            assert!(found == sound || matches!(found, Disk::Damaged(_)), "bit {bit}: {found:?}");
        }
    }
}

#[test]
fn a_log_with_a_hole_is_damaged() {
    let is_damaged = |segments: &[&[u8]]| {
        let dir = folder(&[], &snapshot());
        for (number, bytes) in segments.iter().enumerate() {
            fs::write(dir.path().join(format!("member/wal/{number}-{}.wal", 5 * number)), bytes).unwrap();
        }
        matches!(read(dir.path()), Disk::Damaged(_))
    };
    assert!(is_damaged(&[&Segment::founded().write(2, 5).bytes()]));

    let start = Segment::founded().write(2, 4);
    let first = start.clone().commit(4);
    let mut bytes = first
        .clone()
        .with(Record::CRC, ())
        .with(Record::METADATA, Metadata { member_id: 1, cluster_id: 7 })
        .write(2, 5)
        .bytes();
    let (hole, seam) = (start.bytes().len(), first.bytes().len());
    assert!(!is_damaged(&[&bytes[..seam], &bytes[seam..]]));
    assert!(is_damaged(&[&bytes[..hole], &bytes[seam..]]));
    bytes[hole..hole + 8].fill(0);
    assert!(is_damaged(&[&bytes[..seam], &bytes[seam..]]) && is_damaged(&[&bytes]));
}

#[test]
fn a_snapshot_counts_only_once_the_log_vouches_for_it() {
    let marked = Segment::founded().with(Record::SNAPSHOT, SnapshotMark { index: 50, term: 4 });
    check(&marked.bytes(), (1, 3), &[1, 2, 3], &[1, 2, 3]);
    check(&marked.commit(50).bytes(), (4, 50), &[10], &[10]);
}

#[test]
fn a_database_is_ruined_only_if_both_its_headers_are() {
    let is_ruined = |length: usize, header: Option<usize>| {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut bytes = vec![0x5a; length];
        if let Some(page) = header {
            bytes[page + 16..page + 20].copy_from_slice(&0xed0c_daed_u32.to_ne_bytes());
        }
        fs::write(&file, bytes).unwrap();
        database::is_ruined(file.path())
    };
    assert!(is_ruined(1 << 15, None));
    assert!(![0, 4096, 16384].into_iter().any(|page| is_ruined(1 << 15, Some(page))));
    assert!(!is_ruined(0, None) && !database::is_ruined(Path::new("/no/such/file")));
}

#[test]
fn no_bytes_make_the_reader_panic() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut mutate = |bytes: &mut Vec<u8>| {
        if !bytes.is_empty() && rng.random_ratio(1, 6) {
            let at = rng.random_range(0..bytes.len());
            bytes.splice(at..=at, (0..rng.random_range(0..3)).map(|_| rng.random()).collect::<Vec<_>>());
        }
    };
    let whole = Segment::founded().with(Record::SNAPSHOT, SnapshotMark { index: 50, term: 4 }).commit(50);
    for _ in 0..3000 {
        // Records are changed under valid checksums too, so that the damage reaches their decoders.
        let (mut segment, mut snapshot) = (whole.clone().change(4, 51, ConfChange::ADD_LEARNER, 7), snapshot());
        segment.0.iter_mut().for_each(|(_, data)| mutate(data));
        let mut bytes = segment.bytes();
        mutate(&mut bytes);
        mutate(&mut snapshot);
        disk(&bytes, &snapshot);
    }
}

/// Whether the log loads is all that a running member's guard asks of it.
#[tokio::test]
async fn a_zeroed_block_amid_a_running_members_log_is_found() {
    let long = Entry { kind: 0, term: 2, index: 4, data: vec![1; 5000].into() };
    let start = Segment::founded().with(Record::ENTRY, long);
    let mut bytes = (5..1000).fold(start, |segment, index| segment.write(2, index).commit(index)).bytes();
    check(&bytes, (2, 999), &[1, 2, 3], &[1, 2, 3]);
    bytes[4096..8192].fill(0);
    let found = load(folder(&bytes, &snapshot()).path()).await;
    assert!(matches!(found, Disk::Damaged(_)), "a hole in the last segment passes for a torn end");
}
