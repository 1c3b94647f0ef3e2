//! The undo log: what each batch changed, so that a state can return to any checkpoint that it has been at.
//!
//! It is the folder `STATE.undo`, with a [record](record) for each batch that had payments. A record has the *name* of
//! the checkpoint after its batch. In `payments` that is the payments hash. In `rollup`, where that hash leaves out the
//! keys of sign-ups, it is BLAKE3 of the root and the payments hash.
//!
//! If the batch's payments came from a pipe, they lie beside its record, in `NAME.START.json`. `START` names the checkpoint
//! before the batch: after a rewind, the same payments may be cut into other batches, with the same end. The record then has
//! the latest start, and an empty file `NAME.START.cut` notes each earlier one.
//!
//! Rewinding deletes no record, and a record can be applied in either direction. So a rewind can itself be undone.

mod record;

use std::any::Any;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use ark_ff::PrimeField;
use tutti_circuit::batch::Word;
use tutti_files::{Draft, entries, exists, follow_links};

use self::record::{Record, Side};
use crate::disk::{create_folder, read, replace};
use crate::{CheckpointWords, FileError, Overlay, Packable, State, read_operations};

/// The file in the log's folder that has the first state, until the state has a file of its own.
const GENESIS: &str = "genesis";
/// The file there that a pipe's payments go to until the seal. Nothing reads it, and the next pipe replaces it.
const DRAFT: &str = "unsealed";
/// The folder there for the records of a rebuild that has not passed its checks yet.
const TRIAL: &str = "unchecked";
/// The extension of the note that a batch with the same end had another start.
const CUT: &str = "cut";

/// A file in the log's folder that has, twice, a checkpoint at which a rebuild ended.
#[derive(Clone, Copy)]
pub(crate) enum Note {
    /// A chain has settled the batches up to it.
    Settled,
    /// The state had no domain yet.
    Unbound,
}

impl Note {
    fn name(self) -> &'static str {
        match self {
            Note::Settled => "settled",
            Note::Unbound => "unbound",
        }
    }
}

/// Where a rewind goes.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// To this checkpoint.
    Checkpoint(CheckpointWords),
    /// To where a queue's last proof ended, unless a rebuild has applied later batches.
    Proven(CheckpointWords),
    /// To before this many of the latest batches. Empty ones change nothing, and do not count.
    Back(usize),
    /// To the end of the batches that a rebuild has applied, or else to the genesis, unless the log has been pruned.
    Oldest,
}

/// What a rewind has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewound {
    /// Where the state is now.
    pub checkpoint: CheckpointWords,
    /// The [kept](crate::Packed::kept) payments of the batches that it has undone, the oldest first.
    pub kept: Vec<PathBuf>,
    /// Those of other batches that started where it has been: one whose packer died at the seal, or that was undone earlier.
    /// Each is followed by those that go on from it.
    pub abandoned: Vec<PathBuf>,
}

/// A state as it was, to work out later what a batch has changed.
pub struct Snapshot {
    checkpoint: CheckpointWords,
    state: Box<dyn Any + Send + Sync>,
}

impl Snapshot {
    /// `None` if it is of another circuit or curve.
    pub(crate) fn state<R: Packable>(&self) -> Option<&State<R>> {
        self.state.downcast_ref()
    }
}

impl<R: Packable> State<R> {
    /// Take one before packing, for [`State::save`].
    pub fn snapshot(&self) -> Snapshot {
        Snapshot { checkpoint: self.checkpoint_words(), state: Box::new(self.clone()) }
    }

    /// Takes the file at `path` to this state, once its undo log holds the way back to `before`. It writes only what
    /// differs. After a crash the file holds the old state or the new one, whole. If anything else may change that file,
    /// hold its [`StateFile`](crate::StateFile) from before the load.
    pub fn save(&self, path: &Path, before: &Snapshot) -> Result<(), FileError> {
        UndoLog::of_rules::<R>(path).record(before, self)?;
        self.write_once(path, before.state(), || true)
    }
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
    has_bridge: bool,
}

impl UndoLog {
    /// The log that lies beside a state of `payments`. It need not exist.
    pub fn of(state: &Path) -> Self {
        UndoLog { folder: follow_links(state).with_added_extension("undo"), has_bridge: false }
    }

    /// The same for a state of either circuit.
    pub fn of_rules<R: Packable>(state: &Path) -> Self {
        UndoLog { has_bridge: R::HAS_BRIDGE, ..Self::of(state) }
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
            let cuts = cuts.iter().filter(|(_, [of, _])| *of == self.name(end)).map(|(path, _)| path.clone());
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
        let places: HashMap<_, _> = lineage.iter().enumerate().map(|(place, &at)| (self.name(at), place)).collect();
        let (mut pending, mut seen, mut reach) = (VecDeque::from([(self.name(lineage[0]), 0)]), HashSet::new(), 0);
        while let Some((end, batches)) = pending.pop_front() {
            reach = places.get(&end).map_or(reach, |&place| reach.max(place));
            // A checkpoint that is off the lineage needs the way back to it too.
            if seen.insert(end) && (batches < count || !places.contains_key(&end)) {
                let recorded = checkpoints_in(self.folder.join(hex::encode(end)))?.map(|[start, _]| self.name(start));
                let earlier = cuts.values().filter(|[of, _]| *of == end).map(|&[_, start]| start);
                pending.extend(recorded.into_iter().chain(earlier).map(|start| (start, batches + 1)));
            }
        }
        Ok(reach)
    }

    /// Deletes each file of an abandoned batch whose payments were all spent by the oldest checkpoint that `state` can
    /// go back to. A file that cannot be read stays.
    pub(crate) fn delete_spent_payments<R: Packable>(&self, state: &State<R>) -> Result<(), FileError> {
        let lineage = self.lineage(state.checkpoint_words())?;
        let in_use: HashSet<_> = lineage.windows(2).map(|batch| self.payments_path(batch[1], batch[0])).collect();
        let mut abandoned = Vec::from_iter(self.all_kept_payments()?.into_keys());
        abandoned.retain(|path| !in_use.contains(path));
        if abandoned.is_empty() {
            return Ok(());
        }
        let mut oldest = Overlay::new(state);
        lineage[..lineage.len() - 1].iter().try_for_each(|&end| self.apply(end, Side::Before, &mut oldest))?;
        let is_spent = |operation: &R::Operation| {
            R::nonce(operation).zip(oldest.funds(R::accounts(operation)[0])).is_some_and(|(its, now)| its < now.nonce)
        };
        for path in abandoned {
            if read_operations::<R>(&path).is_ok_and(|operations| operations.iter().all(is_spent)) {
                state.check()?;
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
    ///
    /// # Panics
    /// If the snapshot or the log is of another circuit or curve.
    pub fn record<R: Packable>(&self, before: &Snapshot, state: &State<R>) -> Result<(), FileError> {
        let old = before.state().filter(|_| self.has_bridge == R::HAS_BRIDGE);
        let (old, after) = (old.expect("the snapshot and the log are of the state's kind"), state.checkpoint_words());
        if after == before.checkpoint {
            return state.check();
        }
        let bytes = record::encode(old, state);
        old.check().and(state.check())?;
        create_folder(&self.folder)?;
        self.note_earlier_cut([before.checkpoint, after])?;
        replace(&self.path(after), &bytes)
    }

    /// Call this before a batch's record takes the place of any with the same end.
    fn note_earlier_cut(&self, [before, after]: [CheckpointWords; 2]) -> Result<(), FileError> {
        let earlier = match self.checkpoint_before(after) {
            // A record that is cut short is mended by the new one.
            Err(FileError::Read { error, .. }) if error.kind() == ErrorKind::UnexpectedEof => None,
            earlier => earlier?,
        };
        if let Some(earlier) = earlier.filter(|&earlier| earlier != before) {
            replace(&self.path(after).with_added_extension(format!("{}.{CUT}", hex::encode(self.name(earlier)))), &[])?;
        }
        Ok(())
    }

    /// The first state, if its packer has not got as far as writing the state's file. A rewind then starts from this.
    pub fn genesis(&self) -> Result<Option<PathBuf>, FileError> {
        if_there(self.folder.join(GENESIS))
    }

    pub(crate) fn keep_genesis<R: Packable>(&self, state: &State<R>) -> Result<(), FileError> {
        create_folder(&self.folder)?;
        state.write_afresh(&self.folder.join(GENESIS))
    }

    /// Call this once the state has a file. If it fails, that costs only the space.
    pub(crate) fn forget_genesis(&self) {
        let _ = fs::remove_file(self.folder.join(GENESIS));
    }

    /// Durably notes where a rebuild has ended.
    pub(crate) fn note(&self, note: Note, end: CheckpointWords) -> Result<(), FileError> {
        create_folder(&self.folder)?;
        replace(&self.folder.join(note.name()), [end; 2].as_flattened().as_flattened())
    }

    /// The first of these checkpoints that is the noted one, or leads to it.
    pub(crate) fn last_noted(
        &self,
        note: Note,
        among: &[CheckpointWords],
    ) -> Result<Option<CheckpointWords>, FileError> {
        let path = self.folder.join(note.name());
        let settled = match checkpoints_in(path.clone())? {
            Some([end, again]) if end == again => HashSet::<_>::from_iter(self.lineage(end)?),
            Some(_) => return Err(FileError::DamagedUndo(path)),
            None => return Ok(None),
        };
        Ok(among.iter().copied().find(|checkpoint| settled.contains(checkpoint)))
    }

    /// Writes payments to a draft as they come, if any do. The caller must hold the state's file.
    pub(crate) fn draft_payments<R: Packable>(
        &self,
        groups: impl IntoIterator<Item = Vec<R::Operation>>,
    ) -> Result<Option<Draft>, FileError> {
        let (path, mut groups) = (self.folder.join(DRAFT), groups.into_iter().peekable());
        let draft = groups.peek().is_some().then(|| {
            let mut draft = Draft::create(&path)?;
            for payments in groups {
                draft.append(String::from_iter(payments.iter().map(R::to_json_line)).as_bytes())?;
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
    pub(crate) fn rewind<R: Packable>(&self, state: &mut State<R>, target: Target) -> Result<Rewound, FileError> {
        let here = self.lineage(state.checkpoint_words())?;
        let batches = here.len() - 1;
        let target = match target {
            Target::Checkpoint(checkpoint) => checkpoint,
            Target::Proven(proven) => match self.last_noted(Note::Settled, &here)? {
                Some(settled) if self.leads(proven, settled)? => settled,
                _ => proven,
            },
            Target::Back(count) => *here.get(count).ok_or(FileError::TooFarBack { batches })?,
            Target::Oldest => match self.last_noted(Note::Settled, &here)? {
                Some(settled) => settled,
                None if here[batches][1] == Word::default() => here[batches],
                None => return Err(FileError::GenesisPruned),
            },
        };
        let Route { back, forward } = self.route(here[0], target)?;
        let mut overlay = Overlay::new(state);
        back.iter().try_for_each(|&end| self.apply(end, Side::Before, &mut overlay))?;
        forward.iter().try_for_each(|&end| self.apply(end, Side::After, &mut overlay))?;
        let (tally, leaves) = overlay.into_changes();
        state.set_leaves(&leaves);
        state.set_end(tally, R::Field::from_be_bytes_mod_order(&target[1]));
        state.check()?;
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
                batches.extend(checkpoints_in(path)?.map(|[start, end]| ([end, start].map(|at| self.name(at)), None)));
            }
        }
        batches.extend(self.all_kept_payments()?.into_iter().map(|(path, hashes)| (hashes, Some(path))));
        for ([end, start], path) in batches {
            by_start.entry(start).or_default().push((path, end));
        }
        let mut take = |start: Word| by_start.remove(&start).unwrap_or_default();
        let (mut pending, mut files) = (Vec::from_iter(starts.flat_map(|start| take(self.name(start)))), Vec::new());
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

    /// Sets what the batch that ends at `end` changed, as it was before that batch or after it.
    fn apply<R: Packable>(&self, end: CheckpointWords, side: Side, state: &mut Overlay<R>) -> Result<(), FileError> {
        let path = self.path(end);
        Record::decode(&read(&path)?).and_then(|record| record.apply(side, state)).ok_or(FileError::DamagedUndo(path))
    }

    fn name(&self, checkpoint: CheckpointWords) -> Word {
        if self.has_bridge { blake3::hash(checkpoint.as_flattened()).into() } else { checkpoint[1] }
    }

    fn path(&self, end: CheckpointWords) -> PathBuf {
        self.folder.join(hex::encode(self.name(end)))
    }

    fn payments_path(&self, start: CheckpointWords, end: CheckpointWords) -> PathBuf {
        self.path(end).with_added_extension(format!("{}.json", hex::encode(self.name(start))))
    }

    fn kept_payments(&self, end: CheckpointWords) -> Result<Option<PathBuf>, FileError> {
        self.checkpoint_before(end)?.map_or(Ok(None), |start| if_there(self.payments_path(start, end)))
    }

    /// Every file of kept payments, whether or not a record leads to it, with the names of its end and its start.
    fn all_kept_payments(&self) -> Result<BTreeMap<PathBuf, [Word; 2]>, FileError> {
        self.files_ending("json")
    }

    /// Each file `END.START.EXTENSION`, with those two names.
    fn files_ending(&self, extension: &str) -> Result<BTreeMap<PathBuf, [Word; 2]>, FileError> {
        let with_hashes = |path: PathBuf| {
            let [end, start, last] = Vec::from_iter(path.file_name()?.to_str()?.split('.'))[..] else { return None };
            (last == extension).then_some((path.clone(), [hash_in(end)?, hash_in(start)?]))
        };
        Ok(self.files()?.into_iter().filter_map(with_hashes).collect())
    }

    fn files(&self) -> Result<Vec<PathBuf>, FileError> {
        Ok(entries(&self.folder)?)
    }

    /// Gives `work` a log of its own, whose records join this one only if it succeeds. The caller must hold the state's file.
    pub(crate) fn all_or_none(&self, work: impl FnOnce(&UndoLog) -> Result<(), FileError>) -> Result<(), FileError> {
        let trial = UndoLog { folder: self.folder.join(TRIAL), ..*self };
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

fn if_there(path: PathBuf) -> Result<Option<PathBuf>, FileError> {
    Ok(exists(&path)?.then_some(path))
}

fn hash_in(name: &str) -> Option<Word> {
    hex::decode(name).ok()?.try_into().ok()
}
