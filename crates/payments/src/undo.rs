//! The undo log: what each batch changed, so that a state can return to any checkpoint that it has been at.
//!
//! It is the folder `STATE.undo`, with a file for each batch that had payments, named by the payments hash after it.
//!
//! ```text
//! checkpoint before   checkpoint after   (account: u32   (nonce: u32   balance: u64) before and after)*   BLAKE3 of all that
//! ```
//!
//! If the batch's payments came from a pipe, they lie beside its record, in `NAME.START.json`. `START` is the payments hash
//! before the batch: after a rewind, the same payments may be cut into other batches, with the same end. The record then has
//! the latest start, and an empty file `NAME.START.cut` notes each earlier one.
//!
//! Rewinding deletes no record, and a record can be applied in either direction. So a rewind can itself be undone.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use bytes::BufMut;
use tutti_circuit::batch::{Reader, Word, to_word};
use tutti_files::{Draft, follow_links};

use crate::files::{create_folder, read, read_payments, replace};
use crate::tree::{History, Write};
use crate::{FileError, Funds, Payment, PaymentField, Rewound, State};

/// The file in the log's folder that has the first state, until the state has a file of its own.
const GENESIS: &str = "genesis";
/// The file there that a pipe's payments go to until the seal. Nothing reads it, and the next pipe replaces it.
const DRAFT: &str = "unsealed";
/// The folder there for the records of a rebuild that has not passed its checks yet.
const TRIAL: &str = "unchecked";
/// The extension of the note that a batch with the same end had another start.
const CUT: &str = "cut";

/// A root and a payments hash, as a receipt's public inputs have them.
pub type CheckpointWords = [Word; 2];

/// Where a rewind goes.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// To this checkpoint.
    Checkpoint(CheckpointWords),
    /// To before this many of the latest batches. Empty ones change nothing, and do not count.
    Back(usize),
    /// To the genesis, which is the oldest checkpoint unless the log has been pruned.
    Oldest,
}

/// As much of a state as it takes to work out, later, what a batch has changed.
pub struct Snapshot {
    checkpoint: CheckpointWords,
    funds: Vec<Funds>,
}

/// The way from one checkpoint to another: back to the last that they have in common, and forward from there.
/// Each batch is named by its end.
pub(crate) struct Route {
    back: Vec<CheckpointWords>,
    pub forward: Vec<CheckpointWords>,
}

/// The undo log of one state's file.
pub struct UndoLog {
    folder: PathBuf,
}

impl UndoLog {
    /// The log that lies beside `state`. It need not exist.
    pub fn of(state: &Path) -> Self {
        UndoLog { folder: follow_links(state).with_added_extension("undo") }
    }

    /// Deletes the records of the batches up to the one that ended at `proven`, but for the last `keep` of them.
    /// Returns how many it deleted. Unless the state is known to be at `proven` or after it, use
    /// [`StateFile::prune`](crate::StateFile::prune).
    pub fn prune(&self, proven: CheckpointWords, keep: usize) -> Result<usize, FileError> {
        let lineage = self.lineage(proven)?;
        let cuts = self.files_ending(CUT)?;
        let unwanted = lineage[..lineage.len() - 1].get(self.reach(&lineage, &cuts, keep)?..).unwrap_or_default();
        // Oldest first, so that whatever a crash leaves is found the next time.
        for &end in unwanted.iter().rev() {
            let cuts = cuts.iter().filter(|(_, [of, _])| *of == end[1]).map(|(path, _)| path.clone());
            for path in self.kept_payments(end)?.into_iter().chain(cuts).chain([self.path(end)]) {
                fs::remove_file(&path).map_err(|error| FileError::Write { path, error })?;
            }
        }
        Ok(unwanted.len())
    }

    /// How far along a lineage `count` batches may go back. The log does not know which cut of the payments was proven.
    fn reach(
        &self,
        lineage: &[CheckpointWords],
        cuts: &BTreeMap<PathBuf, [Word; 2]>,
        count: usize,
    ) -> Result<usize, FileError> {
        let places: HashMap<_, _> = lineage.iter().enumerate().map(|(place, &[_, hash])| (hash, place)).collect();
        let (mut pending, mut seen, mut reach) = (VecDeque::from([(lineage[0][1], 0)]), HashSet::new(), 0);
        while let Some((end, batches)) = pending.pop_front() {
            reach = places.get(&end).map_or(reach, |&place| reach.max(place));
            // A checkpoint that is off the lineage needs the way back to it too.
            if seen.insert(end) && (batches < count || !places.contains_key(&end)) {
                let recorded = checkpoints_in(self.folder.join(hex::encode(end)))?.map(|[[_, start], _]| start);
                let earlier = cuts.values().filter(|[of, _]| *of == end).map(|&[_, start]| start);
                pending.extend(recorded.into_iter().chain(earlier).map(|start| (start, batches + 1)));
            }
        }
        Ok(reach)
    }

    /// Deletes each file of an abandoned batch whose payments were all spent by the oldest checkpoint that `state` can
    /// go back to. A file that cannot be read stays.
    pub(crate) fn delete_spent_payments<F: PaymentField>(&self, state: &State<F>) -> Result<(), FileError> {
        let lineage = self.lineage(state.checkpoint_words())?;
        let in_use: HashSet<_> = lineage.windows(2).map(|batch| self.payments_path(batch[1], batch[0])).collect();
        let mut abandoned = Vec::from_iter(self.all_kept_payments()?.into_keys());
        abandoned.retain(|path| !in_use.contains(path));
        if abandoned.is_empty() {
            return Ok(());
        }
        let mut oldest = state.snapshot().funds;
        for &end in &lineage[..lineage.len() - 1] {
            for Change { account, before, .. } in self.changes(end)? {
                *oldest.get_mut(account as usize).ok_or_else(|| FileError::DamagedUndo(self.path(end)))? = before;
            }
        }
        for path in abandoned {
            if read_payments::<F>(&path).is_ok_and(|payments| payments.iter().all(|payment| payment.is_spent(&oldest)))
            {
                fs::remove_file(&path).map_err(|error| FileError::Write { path, error })?;
            }
        }
        Ok(())
    }

    /// How many recorded batches lead to `end`.
    pub fn batches_up_to(&self, end: CheckpointWords) -> Result<usize, FileError> {
        Ok(self.lineage(end)?.len() - 1)
    }

    /// Whether `end` is `start`, or recorded batches lead from `start` to it. Those that were undone count too.
    pub fn leads(&self, start: CheckpointWords, end: CheckpointWords) -> Result<bool, FileError> {
        Ok(self.lineage(end)?.contains(&start))
    }

    /// Durably records how `state` differs from `before`.
    pub fn record<F: PaymentField>(&self, before: &Snapshot, state: &State<F>) -> Result<(), FileError> {
        self.record_among(0..state.accounts.len() as u32, before, state)
    }

    /// The same, if no accounts but these can differ. They are in order.
    pub(crate) fn record_among<F: PaymentField>(
        &self,
        accounts: impl IntoIterator<Item = u32>,
        before: &Snapshot,
        state: &State<F>,
    ) -> Result<(), FileError> {
        let after = state.checkpoint_words();
        if after == before.checkpoint {
            return Ok(());
        }
        let mut bytes = [before.checkpoint, after].as_flattened().as_flattened().to_vec();
        for index in accounts {
            if let Some((&old, account)) = before.funds.get(index as usize).zip(state.accounts.get(index as usize))
                && old != account.funds
            {
                bytes.put_u32(index);
                for funds in [old, account.funds] {
                    bytes.put_u32(funds.nonce);
                    bytes.put_u64(funds.balance);
                }
            }
        }
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        create_folder(&self.folder)?;
        self.note_earlier_cut([before.checkpoint, after])?;
        replace(&self.path(after), &bytes)
    }

    /// Call this before a batch's record takes the place of any with the same end.
    fn note_earlier_cut(&self, [before, after]: [CheckpointWords; 2]) -> Result<(), FileError> {
        // A record that cannot be read is mended by the new one.
        if let Ok(Some([_, earlier])) = self.checkpoint_before(after)
            && earlier != before[1]
        {
            replace(&self.path(after).with_added_extension(format!("{}.{CUT}", hex::encode(earlier))), &[])?;
        }
        Ok(())
    }

    /// The first state, if its packer has not got as far as writing the state's file. A rewind then starts from this.
    pub fn genesis(&self) -> Option<PathBuf> {
        Some(self.folder.join(GENESIS)).filter(|path| path.exists())
    }

    pub(crate) fn keep_genesis(&self, state: &[u8]) -> Result<(), FileError> {
        create_folder(&self.folder)?;
        replace(&self.folder.join(GENESIS), state)
    }

    /// Call this once the state has a file. If it fails, that costs only the space.
    pub(crate) fn forget_genesis(&self) {
        let _ = fs::remove_file(self.folder.join(GENESIS));
    }

    /// Writes payments to a draft as they come, if any do. The caller must hold the state's file.
    pub(crate) fn draft_payments<F: PaymentField>(
        &self,
        groups: impl IntoIterator<Item = Vec<Payment<F>>>,
    ) -> Result<Option<Draft>, FileError> {
        let (path, mut groups) = (self.folder.join(DRAFT), groups.into_iter().peekable());
        let draft = groups.peek().is_some().then(|| {
            let mut draft = Draft::create(&path)?;
            for payments in groups {
                draft.append(String::from_iter(payments.iter().map(Payment::to_json_line)).as_bytes())?;
            }
            Ok(draft)
        });
        draft.transpose().map_err(|error| FileError::Write { path, error })
    }

    /// Durably keeps the payments of the batch from `before` to `end`, and returns their file.
    pub(crate) fn keep_payments(
        &self,
        before: &Snapshot,
        end: CheckpointWords,
        draft: Draft,
    ) -> Result<PathBuf, FileError> {
        let path = self.payments_path(before.checkpoint, end);
        draft.keep_as(&path).map_err(|error| FileError::Write { path: path.clone(), error })?;
        Ok(path)
    }

    /// Takes `state` to `target`.
    pub(crate) fn rewind<F: PaymentField>(&self, state: &mut State<F>, target: Target) -> Result<Rewound, FileError> {
        let here = self.lineage(state.checkpoint_words())?;
        let batches = here.len() - 1;
        let target = match target {
            Target::Checkpoint(checkpoint) => checkpoint,
            Target::Back(count) => *here.get(count).ok_or(FileError::TooFarBack { batches })?,
            Target::Oldest if here[batches][1] == Word::default() => here[batches],
            Target::Oldest => return Err(FileError::GenesisPruned),
        };
        let Route { back, forward } = self.route(here[0], target)?;
        for &end in &back {
            state.set_funds(self.changes(end)?.iter().map(|change| (change.account, change.before)));
        }
        for end in forward {
            state.set_funds(self.changes(end)?.iter().map(|change| (change.account, change.after)));
        }
        state.payments_hash = F::from_be_bytes_mod_order(&target[1]);
        // The root was hashed afresh, so this checks every balance.
        if state.checkpoint_words() != target {
            return Err(FileError::DamagedUndo(self.folder.clone()));
        }
        let kept = back.iter().rev().filter_map(|&end| self.kept_payments(end).transpose());
        let kept = kept.collect::<Result<Vec<_>, _>>()?;
        let mut abandoned = self.payments_from(back.into_iter().chain([target]))?;
        abandoned.retain(|path| !kept.contains(path));
        Ok(Rewound { checkpoint: target, kept, abandoned })
    }

    /// The kept payments of the batches that start at these checkpoints, and of all that follow on from those. Each file
    /// comes after one that leads to its start.
    fn payments_from(&self, starts: impl Iterator<Item = CheckpointWords>) -> Result<Vec<PathBuf>, FileError> {
        let mut by_start = HashMap::<_, Vec<_>>::new();
        // A batch from a file has only a record, and one that was cut short has only its payments.
        let mut batches = BTreeMap::new();
        for path in self.files()? {
            if path.file_name().and_then(|name| hash_in(name.to_str()?)).is_some() {
                batches.extend(checkpoints_in(path)?.map(|[[_, start], [_, end]]| ([end, start], None)));
            }
        }
        batches.extend(self.all_kept_payments()?.into_iter().map(|(path, hashes)| (hashes, Some(path))));
        for ([end, start], path) in batches {
            by_start.entry(start).or_default().push((path, end));
        }
        let mut take = |start: Word| by_start.remove(&start).unwrap_or_default();
        let (mut pending, mut files) = (Vec::from_iter(starts.flat_map(|[_, start]| take(start))), Vec::new());
        while let Some((path, end)) = pending.pop() {
            files.extend(path);
            pending.extend(take(end));
        }
        Ok(files)
    }

    pub(crate) fn route(&self, from: CheckpointWords, to: CheckpointWords) -> Result<Route, FileError> {
        let (mut back, mut forward) = (self.lineage(from)?, self.lineage(to)?);
        let before_target: HashSet<_> = forward.iter().collect();
        let common = back.iter().find(|checkpoint| before_target.contains(checkpoint));
        let common = *common.ok_or_else(|| FileError::NeverReached(self.folder.clone()))?;
        for lineage in [&mut back, &mut forward] {
            lineage.truncate(lineage.iter().take_while(|&&checkpoint| checkpoint != common).count());
        }
        forward.reverse();
        Ok(Route { back, forward })
    }

    /// `last` and the checkpoints before it, the latest first, as far as there are records.
    fn lineage(&self, mut last: CheckpointWords) -> Result<Vec<CheckpointWords>, FileError> {
        let mut lineage = vec![last];
        let mut seen = HashSet::from([last]);
        while let Some(before) = self.checkpoint_before(last)? {
            if !seen.insert(before) {
                return Err(FileError::DamagedUndo(self.path(last)));
            }
            lineage.push(before);
            last = before;
        }
        Ok(lineage)
    }

    fn checkpoint_before(&self, end: CheckpointWords) -> Result<Option<CheckpointWords>, FileError> {
        Ok(checkpoints_in(self.path(end))?.and_then(|[before, after]| (after == end).then_some(before)))
    }

    fn changes(&self, end: CheckpointWords) -> Result<Vec<Change>, FileError> {
        let path = self.path(end);
        decode_changes(&read(&path)?).ok_or(FileError::DamagedUndo(path))
    }

    fn path(&self, [_, payments_hash]: CheckpointWords) -> PathBuf {
        self.folder.join(hex::encode(payments_hash))
    }

    fn payments_path(&self, start: CheckpointWords, end: CheckpointWords) -> PathBuf {
        self.path(end).with_added_extension(payments_suffix(start))
    }

    fn kept_payments(&self, end: CheckpointWords) -> Result<Option<PathBuf>, FileError> {
        Ok(self.checkpoint_before(end)?.map(|start| self.payments_path(start, end)).filter(|path| path.exists()))
    }

    /// Every file of kept payments, whether or not a record leads to it, with the payments hashes at its end and its start.
    fn all_kept_payments(&self) -> Result<BTreeMap<PathBuf, [Word; 2]>, FileError> {
        self.files_ending("json")
    }

    /// Each file `END.START.EXTENSION`, with those two hashes.
    fn files_ending(&self, extension: &str) -> Result<BTreeMap<PathBuf, [Word; 2]>, FileError> {
        let with_hashes = |path: PathBuf| {
            let [end, start, last] = Vec::from_iter(path.file_name()?.to_str()?.split('.'))[..] else { return None };
            (last == extension).then_some((path.clone(), [hash_in(end)?, hash_in(start)?]))
        };
        Ok(self.files()?.into_iter().filter_map(with_hashes).collect())
    }

    fn files(&self) -> Result<Vec<PathBuf>, FileError> {
        match self.folder.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => files.map_err(|error| FileError::Read { path: self.folder.clone(), error }),
        }
    }

    /// Gives `work` a log of its own, whose records join this one only if it succeeds. The caller must hold the state's file.
    pub(crate) fn all_or_none(&self, work: impl FnOnce(&UndoLog) -> Result<(), FileError>) -> Result<(), FileError> {
        let trial = UndoLog { folder: self.folder.join(TRIAL) };
        let clear = || match fs::remove_dir_all(&trial.folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(FileError::Write { path: trial.folder.clone(), error })
            }
            _ => Ok(()),
        };
        let keep = |record: PathBuf| {
            if record.extension().is_none() {
                checkpoints_in(record.clone())?.map_or(Ok(()), |batch| self.note_earlier_cut(batch))?;
            }
            let path = self.folder.join(record.file_name().unwrap_or_default());
            tutti_files::rename(&record, &path).map_err(|error| FileError::Write { path, error })
        };
        clear()?;
        work(&trial).and_then(|()| trial.files()?.into_iter().try_for_each(keep)).and(clear())
    }
}

/// The checkpoints before and after a record's batch, if there is such a record.
fn checkpoints_in(path: PathBuf) -> Result<Option<[CheckpointWords; 2]>, FileError> {
    let mut checkpoints = [CheckpointWords::default(); 2];
    match File::open(&path).and_then(|mut file| file.read_exact(checkpoints.as_flattened_mut().as_flattened_mut())) {
        Ok(()) => Ok(Some(checkpoints)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(FileError::Read { path, error }),
    }
}

fn hash_in(name: &str) -> Option<Word> {
    hex::decode(name).ok()?.try_into().ok()
}

/// How the name of a file of kept payments ends, if its batch starts here.
fn payments_suffix([_, start]: CheckpointWords) -> String {
    format!("{}.json", hex::encode(start))
}

/// What a batch did to one account.
struct Change {
    account: u32,
    before: Funds,
    after: Funds,
}

fn decode_changes(record: &[u8]) -> Option<Vec<Change>> {
    let (record, digest) = record.split_last_chunk()?;
    let changes = record.get(2 * size_of::<CheckpointWords>()..).filter(|_| blake3::hash(record) == *digest)?;
    let funds = |reader: &mut Reader| Some(Funds { nonce: reader.u32().ok()?, balance: reader.u64().ok()? });
    let mut reader = Reader::new(changes);
    let mut changes = Vec::new();
    while !reader.rest().is_empty() {
        changes.push(Change { account: reader.u32().ok()?, before: funds(&mut reader)?, after: funds(&mut reader)? });
    }
    Some(changes)
}

impl<F: PaymentField> State<F> {
    /// Take one before packing, for [`State::save`].
    pub fn snapshot(&self) -> Snapshot {
        let funds = self.accounts.iter().map(|account| account.funds).collect();
        Snapshot { checkpoint: self.checkpoint_words(), funds }
    }

    /// Where the next batch starts, as a receipt's public inputs have it.
    pub fn checkpoint_words(&self) -> CheckpointWords {
        let checkpoint = self.checkpoint();
        [checkpoint.root, checkpoint.payments_hash].map(to_word)
    }

    /// Sets the funds of distinct accounts, and hashes their paths again. It skips accounts that do not exist.
    pub(crate) fn set_funds(&mut self, funds: impl Iterator<Item = (u32, Funds)>) {
        let count = self.accounts.len();
        let writes = funds.filter(|&(index, _)| (index as usize) < count);
        let writes = writes.map(|(index, funds)| {
            self.accounts[index as usize].funds = funds;
            Write { index, time: 1, entry: self.accounts[index as usize].leaf().into() }
        });
        let history = History::new(writes.collect(), |place| self.tree.node(place));
        self.tree.advance(&history);
    }
}
