//! The cache's rows, in a Merkle tree of three levels on redb.
//!
//! redb checks no checksum when it reads, and its file keeps earlier versions of its pages. So a checksum beside a row would not
//! show that the row is the latest. Here each node's checksum is in its parent, and the root stays in memory. A row is absent only
//! if the leaf that the root vouches for lacks it.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use redb::{Database, Durability, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tutti_records::digest;

use crate::entry::Mark;
use crate::object::{decode, encode};

pub type Key = [u8; 24];
pub type Failure = Box<dyn Error + Send + Sync>;
/// A node's checksum. An empty node has the default, and is not stored.
type Sum = [u8; 8];
/// A node's key in the file.
type Place = [u8; 24];
type Leaf = BTreeMap<Key, Bytes>;

const NODES: TableDefinition<&Place, &[u8]> = TableDefinition::new("subjects");
const ROOT: Place = [0; 24];

/// The checksums of 256 nodes, in rows of 16, since serde takes no longer array.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Branch([[Sum; 16]; 16]);

impl Branch {
    fn child(&mut self, number: u8) -> &mut Sum {
        &mut self.0.as_flattened_mut()[usize::from(number)]
    }
}

/// The rows as one transaction left them.
pub struct Rows {
    nodes: ReadOnlyTable<&'static Place, &'static [u8]>,
    root: Branch,
    /// The last entry that the rows cover. There is none while they are being filled.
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
        let stored = nodes.get(&ROOT)?.ok_or("its root is missing")?;
        let sound = stored.value().split_last_chunk().filter(|(root, sum)| sum_of(root) == **sum);
        let (root, last) = sound.and_then(|(root, _)| decode(root)).ok_or("its root is damaged")?;
        drop(stored);
        Ok(Rows { nodes, root, last, database })
    }

    fn empty(database: Arc<Database>) -> Result<Rows, Failure> {
        let transaction = database.begin_write()?;
        transaction.delete_table(NODES)?;
        Rows::commit(database, transaction, Branch::default(), None)
    }

    pub fn cleared(&self) -> Result<Rows, Failure> {
        Rows::empty(self.database.clone())
    }

    /// The row's bytes, of which an absent row has none.
    pub fn get(&self, key: &Key) -> Result<Bytes, Failure> {
        let [high, low] = path_of(key);
        let mut branch: Branch = self.node(place_of(&[high]), self.root.0.as_flattened()[usize::from(high)])?;
        Ok(self.node::<Leaf>(place_of(&[high, low]), *branch.child(low))?.remove(key).unwrap_or_default())
    }

    fn node<T: Default + DeserializeOwned>(&self, place: Place, sum: Sum) -> Result<T, Failure> {
        if sum == Sum::default() {
            return Ok(T::default());
        }
        let stored = self.nodes.get(&place)?.filter(|stored| sum_of(stored.value()) == sum);
        Ok(stored.and_then(|stored| decode(stored.value())).ok_or("a row is damaged, missing or out of date")?)
    }

    /// The rows with these bytes added to their ends.
    pub fn extended(
        &self,
        added: impl IntoIterator<Item = (Key, Vec<u8>)>,
        last: Option<Mark>,
    ) -> Result<Rows, Failure> {
        let mut added = Vec::from_iter(added.into_iter().map(|(key, bytes)| (path_of(&key), key, bytes)));
        added.sort_unstable_by_key(|&(path, ..)| path);
        let (transaction, mut root) = (self.database.begin_write()?, self.root.clone());
        let mut nodes = transaction.open_table(NODES)?;
        for of_branch in added.chunk_by(|one, other| one.0[0] == other.0[0]) {
            let [high, _] = of_branch[0].0;
            let mut branch: Branch = self.node(place_of(&[high]), *root.child(high))?;
            for of_leaf in of_branch.chunk_by(|one, other| one.0 == other.0) {
                let [_, low] = of_leaf[0].0;
                let mut leaf: Leaf = self.node(place_of(&[high, low]), *branch.child(low))?;
                for (_, key, bytes) in of_leaf {
                    let row = leaf.entry(*key).or_default();
                    *row = [&row[..], bytes].concat().into();
                }
                *branch.child(low) = put(&mut nodes, place_of(&[high, low]), &leaf)?;
            }
            *root.child(high) = put(&mut nodes, place_of(&[high]), &branch)?;
        }
        drop(nodes);
        Rows::commit(self.database.clone(), transaction, root, last)
    }

    fn commit(
        database: Arc<Database>,
        mut transaction: redb::WriteTransaction,
        root: Branch,
        last: Option<Mark>,
    ) -> Result<Rows, Failure> {
        let encoded = encode(&(&root, last));
        transaction.open_table(NODES)?.insert(&ROOT, &*[&encoded[..], &sum_of(&encoded)].concat())?;
        transaction.set_durability(Durability::Immediate)?;
        // Otherwise a start after a crash would read the whole file.
        transaction.set_quick_repair(last.is_some());
        transaction.commit()?;
        Ok(Rows { nodes: database.begin_read()?.open_table(NODES)?, root, last, database })
    }
}

fn put(nodes: &mut Table<&Place, &[u8]>, place: Place, node: &impl Serialize) -> Result<Sum, Failure> {
    let encoded = encode(node);
    nodes.insert(&place, &*encoded)?;
    Ok(sum_of(&encoded))
}

/// The place of the node at the end of this path from the root, which is the first level.
fn place_of(path: &[u8]) -> Place {
    let mut place = Place::default();
    place[0] = path.len() as u8 + 1;
    place[1..=path.len()].copy_from_slice(path);
    place
}

fn path_of(key: &Key) -> [u8; 2] {
    *digest(key).first_chunk().expect("a hash is longer")
}

fn sum_of(bytes: &[u8]) -> Sum {
    *digest(bytes).first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use redb::{Builder, backends::InMemoryBackend};

    use super::*;

    fn nodes_of(rows: &Rows) -> BTreeMap<Place, Vec<u8>> {
        rows.nodes.iter().unwrap().map(Result::unwrap).map(|(at, node)| (*at.value(), node.value().into())).collect()
    }

    /// A bad pointer in the file shows an earlier version of some nodes, or none.
    #[test]
    fn no_earlier_version_of_any_node_hides_a_row() {
        let database = Arc::new(Builder::new().create_with_backend(InMemoryBackend::new()).unwrap());
        let keys = Vec::from_iter((0..40).map(|key| [key; 24]));
        let old =
            Rows::open(database.clone()).unwrap().extended(keys[..20].iter().map(|&it| (it, vec![1])), None).unwrap();
        let new = old.extended(keys.iter().map(|&key| (key, vec![2])), None).unwrap();
        let (before, after) = (nodes_of(&old), nodes_of(&new));
        let expected = |key: &Key| if key[0] < 20 { &[1, 2][..] } else { &[2] };
        assert!(keys.iter().all(|key| new.get(key).unwrap() == expected(key)));
        assert!(new.get(&[99; 24]).unwrap().is_empty());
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
            assert!(keys.iter().all(|key| stale.get(key).ok().is_none_or(|row| row == expected(key))));
            assert!(keys.iter().any(|key| stale.get(key).is_err()));
        }
    }
}
