//! The cache's rows, in a Merkle trie on redb. A leaf that has grown too large becomes a branch, so a read or a write of one
//! row takes a few small nodes at any size.
//!
//! redb checks no checksum when it reads, and its file keeps earlier versions of its pages. So a checksum beside a row would not
//! show that the row is the latest. Here each node's checksum is in its parent, and the root stays in memory. A row is absent only
//! if the leaf that the root vouches for lacks it.

use std::error::Error;
use std::sync::Arc;

use redb::{Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition};
use serde::{Deserialize, Serialize};
use tutti_records::digest;

use crate::entry::Mark;
use crate::object::{decode, encode};

/// A row's key is a hash, so that the rows spread evenly.
pub type Key = [u8; 24];
pub type Failure = Box<dyn Error + Send + Sync>;
/// A node's key in the file: its kind, its path and its depth.
type Place = [u8; 24];
/// A row, or some bytes for its end.
type Record<'a> = (&'a Key, &'a [u8]);
type Branch = [Link; 16];
type Nodes<'a> = Table<'a, &'static Place, &'static [u8]>;

const NODES: TableDefinition<&Place, &[u8]> = TableDefinition::new("subjects");
const ROOT: Place = [1; 24];
/// The root of an earlier version's rows, which are built again.
const EARLIER_ROOT: Place = [0; 24];
/// The root has a child for each first byte of a key. Each branch beneath it takes half a byte more.
const CHILDREN_OF_ROOT: usize = 256;
const DEPTH_FIRST: u8 = 2;
const DEPTH_MAX: u8 = 42;
const LEAF_BYTES_MAX: usize = 8000;
const DAMAGED: &str = "a row is damaged, missing or out of date";

/// A node's checksum, whose last bit is set for a leaf. An empty leaf has the default, and is not stored.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Link([u8; 8]);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Branch = 2,
    Leaf = 3,
}

impl Link {
    fn to(kind: Kind, node: &[u8]) -> Link {
        let mut sum: [u8; 8] = *digest(node).first_chunk().expect("a hash is longer");
        sum[7] = sum[7] & !3 | kind as u8;
        Link(sum)
    }

    fn kind(self) -> Kind {
        if self.0[7] & 3 == Kind::Branch as u8 { Kind::Branch } else { Kind::Leaf }
    }
}

/// The rows as one transaction left them.
pub struct Rows {
    nodes: ReadOnlyTable<&'static Place, &'static [u8]>,
    root: Vec<Link>,
    /// The last entry that the rows cover. There is none until they have been filled.
    pub last: Option<Mark>,
    database: Arc<Database>,
}

impl Rows {
    /// An earlier root that the file shows by mistake names an earlier entry, and vouches only for the rows of its time.
    pub fn open(database: Arc<Database>) -> Result<Rows, Failure> {
        let nodes = match database.begin_read()?.open_table(NODES) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Rows::empty(database),
            nodes => nodes?,
        };
        if nodes.get(&EARLIER_ROOT)?.is_some() {
            drop(nodes);
            return Rows::empty(database);
        }
        let stored = nodes.get(&ROOT)?.ok_or("its root is missing")?;
        let sound = stored.value().split_last_chunk().filter(|(root, sum)| Link::to(Kind::Branch, root).0 == **sum);
        let (root, last) = sound.and_then(|(root, _)| decode(root)).ok_or("its root is damaged")?;
        drop(stored);
        Ok(Rows { nodes, root, last, database })
    }

    fn empty(database: Arc<Database>) -> Result<Rows, Failure> {
        let transaction = database.begin_write()?;
        transaction.delete_table(NODES)?;
        Rows::commit(database, transaction, vec![Link::default(); CHILDREN_OF_ROOT], None)
    }

    pub fn cleared(&self) -> Result<Rows, Failure> {
        Rows::empty(self.database.clone())
    }

    /// The row's bytes, of which an absent row has none.
    pub fn get(&self, key: &Key) -> Result<Vec<u8>, Failure> {
        let (mut link, mut depth) = (self.root[usize::from(key[0])], DEPTH_FIRST);
        while link.kind() == Kind::Branch {
            (link, depth) = (self.branch(key, depth, link)?[digit(key, depth)], depth + 1);
        }
        let leaf = self.node(key, depth, link)?;
        Ok(records(&leaf)?.into_iter().find(|(held, _)| *held == key).map_or(Vec::new(), |(_, row)| row.to_vec()))
    }

    fn branch(&self, key: &Key, depth: u8, link: Link) -> Result<Branch, Failure> {
        Ok(decode(&self.node(key, depth, link)?).ok_or(DAMAGED)?)
    }

    fn node(&self, key: &Key, depth: u8, link: Link) -> Result<Vec<u8>, Failure> {
        if link == Link::default() {
            return Ok(Vec::new());
        }
        let stored = self.nodes.get(&place_of(link.kind(), key, depth))?;
        Ok(stored.filter(|stored| Link::to(link.kind(), stored.value()) == link).ok_or(DAMAGED)?.value().to_vec())
    }

    /// The rows with more bytes at their ends. `added` gives the records whose keys begin with a byte, from [`push_record`].
    pub fn extended(
        &self,
        mut added: impl FnMut(u8) -> Result<Vec<u8>, Failure>,
        last: Option<Mark>,
    ) -> Result<Rows, Failure> {
        let (transaction, mut root) = (self.database.begin_write()?, self.root.clone());
        let mut nodes = transaction.open_table(NODES)?;
        for (link, first_byte) in root.iter_mut().zip(0..=u8::MAX) {
            let bytes = added(first_byte)?;
            let mut records = records(&bytes)?;
            records.sort_by_key(|&(key, _)| key);
            if !records.is_empty() {
                *link = self.extend(&mut nodes, DEPTH_FIRST, *link, &records)?;
            }
        }
        drop(nodes);
        Rows::commit(self.database.clone(), transaction, root, last)
    }

    /// Writes the node's next version. The `added` records are in order, and all belong beneath it.
    fn extend(&self, nodes: &mut Nodes, depth: u8, link: Link, added: &[Record]) -> Result<Link, Failure> {
        let key = added[0].0;
        if link.kind() == Kind::Branch {
            return self.extend_branch(nodes, depth, self.branch(key, depth, link)?, added);
        }
        let held = self.node(key, depth, link)?;
        let mut all = records(&held)?;
        all.extend(added);
        all.sort_by_key(|&(key, _)| key);
        let rows = || all.chunk_by(|one, other| one.0 == other.0);
        let bytes = rows().count() * size_of::<Key>() + all.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        if bytes > LEAF_BYTES_MAX && rows().nth(1).is_some() && depth < DEPTH_MAX {
            nodes.remove(&place_of(Kind::Leaf, key, depth))?;
            return self.extend_branch(nodes, depth, Branch::default(), &all);
        }
        let (mut leaf, mut row) = (Vec::new(), Vec::new());
        for pieces in rows() {
            row.clear();
            pieces.iter().for_each(|(_, bytes)| row.extend_from_slice(bytes));
            push_record(&mut leaf, pieces[0].0, &row);
        }
        put(nodes, Kind::Leaf, key, depth, &leaf)
    }

    fn extend_branch(
        &self,
        nodes: &mut Nodes,
        depth: u8,
        mut branch: Branch,
        added: &[Record],
    ) -> Result<Link, Failure> {
        for of_child in added.chunk_by(|one, other| digit(one.0, depth) == digit(other.0, depth)) {
            let link = &mut branch[digit(of_child[0].0, depth)];
            *link = self.extend(nodes, depth + 1, *link, of_child)?;
        }
        put(nodes, Kind::Branch, added[0].0, depth, &encode(&branch))
    }

    fn commit(
        database: Arc<Database>,
        mut transaction: redb::WriteTransaction,
        root: Vec<Link>,
        last: Option<Mark>,
    ) -> Result<Rows, Failure> {
        let encoded = encode(&(&root, last));
        transaction.open_table(NODES)?.insert(&ROOT, &*[&encoded[..], &Link::to(Kind::Branch, &encoded).0].concat())?;
        transaction.set_durability(Durability::Immediate)?;
        // Otherwise a start after a crash would read the whole file.
        transaction.set_quick_repair(last.is_some());
        transaction.commit()?;
        Ok(Rows { nodes: database.begin_read()?.open_table(NODES)?, root, last, database })
    }
}

pub fn push_record(records: &mut Vec<u8>, key: &Key, bytes: &[u8]) {
    records.extend_from_slice(key);
    records.extend_from_slice(postcard::to_slice(&bytes.len(), &mut [0; 10]).expect("a length has at most 10 bytes"));
    records.extend_from_slice(bytes);
}

fn records(mut rest: &[u8]) -> Result<Vec<Record<'_>>, Failure> {
    let mut records = Vec::new();
    while let Some((key, after_key)) = rest.split_first_chunk() {
        let bytes;
        (bytes, rest) = postcard::take_from_bytes(after_key)?;
        records.push((key, bytes));
    }
    Ok(records)
}

fn put(nodes: &mut Nodes, kind: Kind, key: &Key, depth: u8, node: &[u8]) -> Result<Link, Failure> {
    nodes.insert(&place_of(kind, key, depth), node)?;
    Ok(Link::to(kind, node))
}

/// The half of a byte that leads on from this depth.
fn digit(key: &Key, depth: u8) -> usize {
    usize::from(key[usize::from(depth / 2)] >> (4 - depth % 2 * 4) & 15)
}

fn place_of(kind: Kind, key: &Key, depth: u8) -> Place {
    let (mut place, whole_bytes) = (Place::default(), usize::from(depth / 2));
    place[1..=whole_bytes].copy_from_slice(&key[..whole_bytes]);
    place[1 + whole_bytes] = key[whole_bytes] & (0xf0 * (depth % 2));
    (place[0], place[23]) = (kind as u8, depth);
    place
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use redb::{Builder, backends::InMemoryBackend};

    use super::*;

    fn database() -> Arc<Database> {
        Arc::new(Builder::new().create_with_backend(InMemoryBackend::new()).unwrap())
    }

    fn nodes_of(rows: &Rows) -> BTreeMap<Place, Vec<u8>> {
        rows.nodes.iter().unwrap().map(Result::unwrap).map(|(at, node)| (*at.value(), node.value().into())).collect()
    }

    /// The keys have only two first bytes, so that the trie is as deep as a far larger one.
    fn key(number: u32) -> Key {
        let mut key: Key = *digest(&number.to_le_bytes()).first_chunk().unwrap();
        key[0] &= 1;
        key
    }

    fn with(rows: &Rows, numbers: Range<u32>, bytes: &[u8]) -> Rows {
        let mut added = vec![Vec::new(); CHILDREN_OF_ROOT];
        numbers.map(key).for_each(|key| push_record(&mut added[usize::from(key[0])], &key, bytes));
        rows.extended(|first_byte| Ok(added[usize::from(first_byte)].clone()), None).unwrap()
    }

    /// A bad pointer in the file shows an earlier version of some nodes, or none.
    #[test]
    fn no_earlier_version_of_any_node_hides_a_row() {
        let (database, first, second) = (database(), [1; 500], [2; 500]);
        let old = with(&Rows::open(database.clone()).unwrap(), 0..30, &first);
        let new = with(&old, 0..60, &second);
        let (before, after) = (nodes_of(&old), nodes_of(&new));
        assert!(after.keys().any(|place| place[0] == Kind::Branch as u8));
        let expected = |number| if number < 30 { [first, second].concat() } else { second.to_vec() };
        assert!((0..60).all(|number| new.get(&key(number)).unwrap() == expected(number)));
        assert!(new.get(&key(99)).unwrap().is_empty());
        for place in after.keys().filter(|&&place| place != ROOT) {
            let transaction = database.begin_write().unwrap();
            let mut nodes = transaction.open_table(NODES).unwrap();
            after.iter().for_each(|(place, node)| drop(nodes.insert(place, &node[..]).unwrap()));
            match before.get(place) {
                Some(node) => drop(nodes.insert(place, &node[..]).unwrap()),
                None => drop(nodes.remove(place).unwrap()),
            }
            drop(nodes);
            transaction.commit().unwrap();
            let stale = Rows::open(database.clone()).unwrap();
            assert!((0..60).all(|number| stale.get(&key(number)).ok().is_none_or(|row| row == expected(number))));
            assert!((0..60).any(|number| stale.get(&key(number)).is_err()));
        }
    }

    #[test]
    fn one_more_row_rewrites_a_few_small_nodes_at_any_size() {
        let mut rows = Rows::open(database()).unwrap();
        for numbers in [0..100, 100..1_000, 1_000..10_000, 10_000..100_000] {
            rows = with(&rows, numbers.clone(), &[7; 7]);
            let (before, after) = (nodes_of(&rows), nodes_of(&with(&rows, 0..1, &[8])));
            let rewritten = after.iter().filter(|(place, node)| before.get(*place) != Some(node));
            assert!(rewritten.map(|(_, node)| node.len()).sum::<usize>() < 12_000, "{numbers:?}");
            rows = Rows::open(rows.database.clone()).unwrap();
            assert!((1..numbers.end).step_by(97).all(|number| rows.get(&key(number)).unwrap() == [7; 7]));
        }
    }

    #[test]
    fn an_earlier_versions_rows_are_given_up() {
        let database = database();
        let transaction = database.begin_write().unwrap();
        transaction.open_table(NODES).unwrap().insert(&EARLIER_ROOT, &b"earlier"[..]).unwrap();
        transaction.commit().unwrap();
        assert_eq!(Vec::from_iter(nodes_of(&Rows::open(database).unwrap()).into_keys()), [ROOT]);
    }
}
