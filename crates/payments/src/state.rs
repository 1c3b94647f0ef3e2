//! What the operator keeps between batches, and its file.
//!
//! ```text
//! "tutti/s1"   the curve's name, padded with zeros to 16 bytes   chain id: u64   accounts: u32   the payments hash
//! (key's x   key's y   nonce: u32   balance: u64)*   the tree's nodes in use, from the leaves up   BLAKE3 of all that
//! ```
//!
//! The nodes are stored because hashing them again would take longer than packing a batch.

use bytes::BufMut;
use rayon::prelude::*;
use tutti_circuit::batch::{Reader, WORD_BYTES, to_word};
use tutti_kernels::advise_huge_pages;

use crate::field::{from_words, hash_all};
use crate::tree::{ROOT, Tree};
use crate::{Account, Checkpoint, DEPTH, Funds, PackError, PaymentField};

/// What a state's file starts with.
pub const STATE_MAGIC: &[u8; 8] = b"tutti/s1";
const NAME_BYTES: usize = 16;
const ACCOUNT_BYTES: usize = 2 * WORD_BYTES + 12;
/// So many records are converted together, and stay in the cache meanwhile.
const RECORDS_AT_ONCE: usize = 1024;

/// The accounts, their tree, and the hash of the payments so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State<F> {
    pub(crate) chain_id: u64,
    pub(crate) accounts: Vec<Account<F>>,
    pub(crate) tree: Tree<F>,
    pub(crate) payments_hash: F,
}

impl<F: PaymentField> State<F> {
    /// The state before the first payment. An account's index is its place in `accounts`.
    pub fn genesis(accounts: Vec<Account<F>>, chain_id: u64) -> Result<Self, PackError> {
        if accounts.len() > 1 << DEPTH {
            return Err(PackError::TooManyAccounts { count: accounts.len() });
        }
        let key_hashes = hash_all(accounts.par_iter().map(|account| account.key.into()));
        let leaves = hash_all(key_hashes.into_par_iter().zip(accounts.par_iter().map(|account| account.funds.word())));
        Ok(State { chain_id, accounts, tree: Tree::new(leaves), payments_hash: F::ZERO })
    }

    /// The accounts, by index.
    pub fn accounts(&self) -> &[Account<F>] {
        &self.accounts
    }

    /// The chain that signatures must name.
    pub fn chain_id(&self) -> u64 {
        self.chain_id
    }

    /// Where the next batch starts.
    pub fn checkpoint(&self) -> Checkpoint<F> {
        Checkpoint { root: self.tree.node(ROOT), payments_hash: self.payments_hash }
    }

    /// The state's file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = large_vec(2048 + self.accounts.len() * (ACCOUNT_BYTES + 2 * WORD_BYTES));
        bytes.extend(Self::prefix());
        bytes.put_u64(self.chain_id);
        bytes.put_u32(self.accounts.len() as u32);
        bytes.extend(to_word(self.payments_hash));
        put_records(&mut bytes, &self.accounts, ACCOUNT_BYTES, |mut record, account| {
            record.put_slice(account.key.map(to_word).as_flattened());
            record.put_u32(account.funds.nonce);
            record.put_u64(account.funds.balance);
        });
        for level in &self.tree.levels {
            put_records(&mut bytes, level, WORD_BYTES, |record, &node| record.copy_from_slice(&to_word(node)));
        }
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// The inverse of [`State::to_bytes`]. `None` if the bytes are damaged, or are not a state over this field.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (bytes, digest) = bytes.split_last_chunk()?;
        let mut reader =
            Reader::new(bytes.strip_prefix(&Self::prefix()[..]).filter(|_| blake3::hash(bytes) == *digest)?);
        let (chain_id, count, payments_hash) = (reader.u64().ok()?, reader.u32().ok()? as usize, reader.scalar().ok()?);
        let accounts = read_records(&mut reader, count, read_accounts)?;
        let read_nodes = |words: &[_], nodes: &mut [F]| from_words(words.iter(), nodes);
        let levels = (0..=DEPTH).map(|height| read_records(&mut reader, count.div_ceil(1 << height), read_nodes));
        let tree = Tree { levels: levels.collect::<Option<_>>()? };
        (reader.rest().is_empty() && count <= 1 << DEPTH).then_some(State { chain_id, accounts, tree, payments_hash })
    }

    /// How the file of a state over this field starts.
    pub(crate) fn prefix() -> Vec<u8> {
        let mut prefix = [STATE_MAGIC, F::NAME.as_bytes()].concat();
        prefix.resize(STATE_MAGIC.len() + NAME_BYTES, 0);
        prefix
    }
}

fn put_records<T: Sync>(bytes: &mut Vec<u8>, items: &[T], record_bytes: usize, put: impl Fn(&mut [u8], &T) + Sync) {
    let start = bytes.len();
    bytes.resize(start + items.len() * record_bytes, 0);
    bytes[start..].par_chunks_mut(record_bytes).zip(items).for_each(|(record, item)| put(record, item));
}

fn read_records<T: Clone + Default + Send, const N: usize>(
    reader: &mut Reader,
    count: usize,
    read: impl Fn(&[[u8; N]], &mut [T]) -> Option<()> + Send + Sync,
) -> Option<Vec<T>> {
    let records = reader.bytes(count * N).ok()?.as_chunks().0.par_chunks(RECORDS_AT_ONCE);
    let mut items = large_vec(count);
    items.par_extend(rayon::iter::repeat_n(T::default(), count));
    records.zip(items.par_chunks_mut(RECORDS_AT_ONCE)).try_for_each(|(records, items)| read(records, items))?;
    Some(items)
}

fn read_accounts<F: PaymentField>(records: &[[u8; ACCOUNT_BYTES]], accounts: &mut [Account<F>]) -> Option<()> {
    let mut keys = vec![[F::ZERO; 2]; records.len()];
    from_words(records.iter().flat_map(|record| record.as_chunks().0), keys.as_flattened_mut())?;
    for ((account, record), key) in accounts.iter_mut().zip(records).zip(keys) {
        let mut funds = Reader::new(&record[2 * WORD_BYTES..]);
        *account = Account { key, funds: Funds { nonce: funds.u32().ok()?, balance: funds.u64().ok()? } };
    }
    Some(())
}

/// An empty vector with room for this many items, in huge pages. A state's small pages cost more to touch than to fill.
pub(crate) fn large_vec<T>(capacity: usize) -> Vec<T> {
    let mut vector = Vec::with_capacity(capacity);
    advise_huge_pages(&mut vector);
    vector
}

#[cfg(test)]
mod tests {
    use ark_bn254::Fr;
    use ark_ff::{BigInteger, PrimeField};

    use super::*;

    #[test]
    fn a_key_or_a_node_outside_the_field_is_refused_whatever_the_digest() {
        let account = |k: u32| Account { key: [Fr::from(k), -Fr::from(k)], funds: Funds { nonce: k, balance: 9 } };
        let state = State::genesis((0..=RECORDS_AT_ONCE as u32).map(account).collect(), 7).unwrap();
        let good = state.to_bytes();
        assert!(State::from_bytes(&good) == Some(state));
        let (first_key, end) = (State::<Fr>::prefix().len() + 12 + WORD_BYTES, good.len() - blake3::OUT_LEN);
        for at in [first_key, end - WORD_BYTES] {
            let mut bytes = good[..end].to_vec();
            bytes[at..][..WORD_BYTES].copy_from_slice(&Fr::MODULUS.to_bytes_be());
            bytes.extend(*blake3::hash(&bytes).as_bytes());
            assert!(State::<Fr>::from_bytes(&bytes).is_none());
        }
    }
}
