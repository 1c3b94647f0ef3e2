//! A state's file: what a save writes, and what crashes, damage and earlier versions leave there.

use std::fs;
use std::path::{Path, PathBuf};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use redb::{ConcurrencyMode, ReadableDatabase, TableDefinition};
use tempfile::TempDir;
use tutti_payments::*;

type Fr = ark_bls12_381::Fr;
type Table = TableDefinition<'static, u32, &'static [u8]>;

const PACKING: Packing = Packing { unchecked: false, per_slice: Some(2), capacity: None, blobs: false, cut: None };
const PAGE_BYTES: usize = 4096;
const TABLES: [Table; 2] = [TableDefinition::new("high"), TableDefinition::new("low")];

fn database() -> redb::Builder {
    let mut builder = redb::Builder::new();
    builder.set_concurrency_mode(ConcurrencyMode::MultiWriter);
    builder
}

/// Each tile of a state's file, with its table and its key.
fn tiles_in(path: &Path) -> Vec<(Table, u32, Vec<u8>)> {
    let transaction = database().open_read_only(path).unwrap().begin_read().unwrap();
    let rows =
        |table| transaction.open_table(table).unwrap().range_owned(..).unwrap().map(move |row| (table, row.unwrap()));
    TABLES.into_iter().flat_map(rows).map(|(table, (key, tile))| (table, key.value(), tile.value().to_vec())).collect()
}

/// A state of this many accounts, and its file.
fn saved<R: Packable>(accounts: u32) -> (State<R>, PathBuf, TempDir) {
    let (state, folder) = (State::for_tests(accounts, CHAIN_ID_DEFAULT), TempDir::new().unwrap());
    let path = folder.path().join("state");
    state.save(&path, &state.snapshot()).unwrap();
    (state, path, folder)
}

/// Packs made-up payments in memory, and saves the state.
fn advance<R: Packable>(state: &mut State<R>, path: &Path, payments: u32) {
    let before = state.snapshot();
    state.pack(&state.make_up_payments(1, payments, None), PACKING).unwrap();
    state.save(path, &before).unwrap();
}

/// Packs from a state's file, and gives the batch.
fn pack<F: PaymentField>(state: &Path, payments: &[Payment<F>]) -> Result<Vec<u8>, FileError> {
    let [json, batch] = ["json", "batch"].map(|extension| state.with_added_extension(extension));
    fs::write(&json, String::from_iter(payments.iter().map(Payment::to_json_line)) + "[]").unwrap();
    let files = PackFiles { state, genesis: None, payments: Source::File(&json), out: Sink::File(&batch) };
    pack_files(files, PACKING, |_| Ok(())).map(|_| fs::read(batch).unwrap())
}

#[test]
fn a_state_that_is_read_in_part_packs_as_one_in_memory_does() {
    let (mut state, path, _folder) = saved::<Fr>(5000);
    for count in [1, 300, 0, 3000] {
        let payments = state.make_up_payments(1, count, None);
        let mut packer = state.packer(PACKING);
        // Large groups take other ways through the tree than small ones.
        payments.chunks(200).for_each(|payments| packer.extend(payments).unwrap());
        assert!(pack(&path, &payments).unwrap() == packer.finish());
        assert_eq!(State::load(&path).unwrap(), state);
    }
    assert_eq!(State::genesis(state.accounts(), 0).unwrap().checkpoint().root, state.checkpoint().root);
}

#[test]
fn a_save_writes_as_much_for_a_large_state_as_for_a_small_one_and_nothing_for_an_empty_batch() {
    for accounts in [100, 20_000] {
        let (mut state, path, _folder) = saved::<Fr>(accounts);
        let before = fs::read(&path).unwrap();
        pack::<Fr>(&path, &[]).unwrap();
        assert!(fs::read(&path).unwrap() == before);
        advance(&mut state, &path, 1);
        let after = fs::read(&path).unwrap();
        let mut old_pages = before.chunks(PAGE_BYTES).chain(std::iter::repeat(&[0; PAGE_BYTES][..]));
        let written = after.chunks(PAGE_BYTES).filter(|&page| Some(page) != old_pages.next()).count();
        assert!((1..40).contains(&written), "{written} pages of {accounts} accounts");
    }
}

#[test]
fn a_save_takes_a_file_to_the_state_from_wherever_it_is() {
    let (mut larger, path, _folder) = saved::<Fr>(700);
    advance(&mut larger, &path, 20);
    for state in [State::for_tests(3, 8), State::genesis(Vec::new(), 9).unwrap(), larger] {
        state.save(&path, &state.snapshot()).unwrap();
        assert_eq!(State::load(&path).unwrap(), state);
    }
    let (other, before) = (State::<ark_bn254::Fr>::for_tests(3, 8), fs::read(&path).unwrap());
    for error in [other.save(&path, &other.snapshot()).unwrap_err(), State::<ark_bn254::Fr>::load(&path).unwrap_err()] {
        assert!(error.to_string().contains("of `payments` on bls12-381, and not of `payments` on bn254"), "{error}");
    }
    assert!(fs::read(&path).unwrap() == before);
}

#[test]
fn a_loaded_state_and_its_clones_depend_on_neither_the_file_nor_each_other() {
    let (mut state, path, _folder) = saved::<Fr>(700);
    let (loaded, clone) = (State::<Fr>::load(&path).unwrap(), state.clone());
    (0..3).for_each(|_| advance(&mut state, &path, 100));
    fs::write(&path, "gone").unwrap();
    for first in [loaded, clone] {
        assert_eq!(first, State::for_tests(700, CHAIN_ID_DEFAULT));
    }
}

/// The copy has what a kill leaves on the disk: a database that is open, and pages that no commit has.
#[test]
fn a_save_that_a_kill_cuts_short_leaves_the_old_state() {
    let (mut state, path, folder) = saved::<Fr>(700);
    advance(&mut state, &path, 10);
    let (copy, database) = (folder.path().join("copy"), database().set_cache_size(0).open(&path).unwrap());
    let transaction = database.begin_write().unwrap();
    let mut tiles = transaction.open_table(TABLES[1]).unwrap();
    (0..80).for_each(|index| drop(tiles.insert(3 << 24 | index, &[7; 1000][..]).unwrap()));
    fs::copy(&path, &copy).unwrap();
    // Nor does a reader wait for that save, or see any of it.
    assert_eq!(State::load(&path).unwrap(), state);

    let payments = state.make_up_payments(2, 30, None);
    assert!(pack(&copy, &payments).unwrap() == state.pack(&payments, PACKING).unwrap());
    assert_eq!(State::load(&copy).unwrap(), state);
}

#[test]
fn a_copy_that_has_pages_of_several_times_is_one_of_those_states_or_is_damaged() {
    let (mut state, path, folder) = saved::<Fr>(300);
    let mut times = vec![(state.clone(), fs::read(&path).unwrap())];
    for _ in 0..4 {
        advance(&mut state, &path, 40);
        times.push((state.clone(), fs::read(&path).unwrap()));
    }
    let (copy, mut damaged) = (folder.path().join("copy"), 0);
    for (_, early) in &times {
        for (_, late) in &times {
            // The copier reads the file's header, and the rest later.
            let mut bytes = late.clone();
            bytes[..PAGE_BYTES].copy_from_slice(&early[..PAGE_BYTES]);
            bytes.resize(early.len(), 0);
            fs::write(&copy, bytes).unwrap();
            match State::<Fr>::load(&copy) {
                Ok(read) => assert!(times.iter().any(|(state, _)| read == *state)),
                Err(FileError::Damaged(_)) => damaged += 1,
                Err(error) => panic!("{error}"),
            }
        }
    }
    assert!(damaged > 0);
}

#[test]
fn damage_is_named_or_harmless_and_never_packed() {
    let (mut state, path, _folder) = saved::<Fr>(40);
    let (sound, before) = (fs::read(&path).unwrap(), state.clone());
    let payments = state.make_up_payments(1, 200, None);
    let batch = state.pack(&payments, PACKING).unwrap();
    // A tile of another time is as sound as any, but for its place.
    let (_, later, _later_folder) = saved::<Fr>(40);
    pack(&later, &payments).unwrap();

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (table, key, of_later) in tiles_in(&later) {
        for flaw in ["flipped", "missing", "later"] {
            fs::write(&path, &sound).unwrap();
            let database = database().open(&path).unwrap();
            let transaction = database.begin_write().unwrap();
            let mut tiles = transaction.open_table(table).unwrap();
            let mut tile = tiles.remove(key).unwrap().unwrap().value().to_vec();
            let at = rng.random_range(0..tile.len());
            tile[at] ^= 1;
            if flaw != "missing" {
                tiles.insert(key, &if flaw == "later" { &of_later } else { &tile }[..]).unwrap();
            }
            drop(tiles);
            transaction.commit().unwrap();
            drop(database);

            let damaged = fs::read(&path).unwrap();
            for error in [check_file(&path).err(), State::<Fr>::load(&path).err(), pack(&path, &payments).err()] {
                assert!(matches!(error, Some(FileError::Damaged(_))), "tile {key:x} is {flaw}: {error:?}");
            }
            assert!(fs::read(&path).unwrap() == damaged && !path.with_added_extension("batch").exists());
        }
    }

    for (page, _) in sound.chunks(PAGE_BYTES).enumerate().filter(|(_, page)| page.iter().any(|&byte| byte != 0)) {
        let mut bytes = sound.clone();
        bytes[page * PAGE_BYTES + rng.random_range(0..200)] ^= 1 << rng.random_range(0..8);
        fs::write(&path, bytes).unwrap();
        assert!(State::<Fr>::load(&path).map_or(true, |read| read == before), "page {page}");
        assert!(pack(&path, &payments).map_or(true, |packed| packed == batch), "page {page}");
    }
}

/// A save trusts the database's own pages, such as the map of those that are free, and no tile's checksum covers them.
#[test]
fn a_pack_spreads_no_damage_and_a_copy_that_passes_its_check_can_be_packed_from() {
    let (mut state, path, _folder) = saved::<Fr>(40);
    advance(&mut state, &path, 10);
    let sound = fs::read(&path).unwrap();
    let payments = state.make_up_payments(2, 3, None);
    state.pack(&payments, PACKING).unwrap();

    let pages = sound.chunks(PAGE_BYTES).enumerate().filter(|(_, page)| page.iter().any(|&byte| byte != 0));
    let flips = pages.flat_map(|(number, page)| {
        let last = page.iter().rposition(|&byte| byte != 0).unwrap();
        [0, 8, last / 2, last].map(|at| number * PAGE_BYTES + at)
    });
    let flipped = flips.map(|at| [&sound[..at], &[sound[at] ^ 2], &sound[at + 1..]].concat());
    let lengths = [1, PAGE_BYTES].into_iter().flat_map(|bytes| [sound.len() - bytes, sound.len() + bytes]);
    let resized = lengths.map(|length| sound.iter().copied().chain([0; PAGE_BYTES]).take(length).collect());
    for (case, bytes) in resized.chain(flipped).enumerate() {
        fs::write(&path, &bytes).unwrap();
        let checked = check_file(&path);
        assert!(matches!(checked, Ok(_) | Err(FileError::Damaged(_))), "case {case}: {checked:?}");
        let are_accounts_whole = State::<Fr>::load(&path).is_ok();
        match pack(&path, &payments) {
            Ok(_) => assert!(!are_accounts_whole || State::load(&path).unwrap() == state, "case {case}"),
            Err(FileError::Damaged(_)) => assert!(checked.is_err() && fs::read(&path).unwrap() == bytes, "case {case}"),
            Err(error) => panic!("case {case}: {error}"),
        }
    }
}

/// The bit that changes here is harmless. One in a key can lead searches astray once the page has gained another key.
#[test]
fn a_save_trusts_no_damaged_page_of_the_tiles_index() {
    const INNER_PAGE: u8 = 2;
    let (state, path, _folder) = saved::<Fr>(700);
    let (sound, payments) = (fs::read(&path).unwrap(), state.make_up_payments(1, 3, None));
    for start in (0..sound.len()).step_by(PAGE_BYTES).filter(|&start| sound[start] == INNER_PAGE) {
        let mut bytes = sound.clone();
        bytes[start + 1] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(check_file(&path).is_ok() || pack(&path, &payments).is_err(), "the page was trusted");
    }
}

/// A save that copied a damaged page would give it a sound checksum, and might follow a wrong pointer to a live page.
#[test]
fn a_save_makes_no_more_tiles_unreadable_whichever_page_is_damaged() {
    let (mut state, path, _folder) = saved::<Fr>(700);
    let sound = fs::read(&path).unwrap();
    let before = state.snapshot();
    state.pack(&state.make_up_payments(1, 12, None), PACKING).unwrap();

    let (mut refused, mut passed_by) = (0, 0);
    for (number, page) in sound.chunks(PAGE_BYTES).enumerate().skip(1) {
        let Some(last) = page.iter().rposition(|&byte| byte != 0) else { continue };
        for at in [1, 16, last].map(|at| number * PAGE_BYTES + at) {
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            fs::write(&path, &bytes).unwrap();
            let was_damaged = check_file(&path).is_err();
            let saved = state.save(&path, &before);
            assert!(matches!(saved, Ok(()) | Err(FileError::Damaged(_))), "byte {at}: {saved:?}");
            if was_damaged {
                // With that one bit put right, all is well: the damage has neither spread nor been copied.
                let mut bytes = fs::read(&path).unwrap();
                assert!(check_file(&path).is_err(), "the damage at byte {at} is hidden");
                bytes[at] = sound[at];
                fs::write(&path, &bytes).unwrap();
                *if saved.is_ok() { &mut passed_by } else { &mut refused } += 1;
            }
            let (ends_at, _) = check_file(&path).unwrap_or_else(|error| panic!("byte {at}: {error}"));
            assert_eq!(ends_at == state.checkpoint_words(), saved.is_ok(), "byte {at}");
        }
    }
    assert!(refused > 0 && passed_by > 0, "{refused} saves met the damage, and {passed_by} did not");
}

#[test]
fn a_check_writes_nothing_and_fails_no_other_command() {
    let (mut state, path, folder) = saved::<Fr>(700);
    let listed = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()));
    let before = (listed(), fs::read(&path).unwrap());
    assert_eq!(check_file(&path).unwrap().0, state.checkpoint_words());
    assert!((listed(), fs::read(&path).unwrap()) == before);

    pack::<Fr>(&path, &[]).unwrap();
    std::thread::scope(|scope| {
        let packing = scope.spawn(|| {
            for seed in 0..10 {
                let payments = state.make_up_payments(seed, 5, None);
                assert!(pack(&path, &payments).unwrap() == state.pack(&payments, PACKING).unwrap());
            }
        });
        scope.spawn(|| (0..20).for_each(|_| drop(State::<Fr>::load(&path).unwrap())));
        while !packing.is_finished() {
            check_file(&path).unwrap();
        }
    });
}

/// The digests are of files that users have. CONTRIBUTING.md says what to do if one changes.
#[test]
fn the_stored_bytes_are_pinned() {
    fn digest<R: Packable>() -> String {
        let (mut state, path, _folder) = saved::<R>(40);
        advance(&mut state, &path, 20);
        let (transaction, mut hasher) =
            (database().open_read_only(&path).unwrap().begin_read().unwrap(), blake3::Hasher::new());
        let head = transaction.open_table(TableDefinition::<(), &[u8]>::new("head")).unwrap();
        hasher.update(head.get_owned(()).unwrap().unwrap().value());
        for (_, key, tile) in tiles_in(&path) {
            hasher.update(&key.to_be_bytes()).update(&tile);
        }
        let record = path.with_added_extension("undo").read_dir().unwrap().next().unwrap().unwrap();
        hasher.update(record.file_name().as_encoded_bytes()).update(&fs::read(record.path()).unwrap());
        hasher.finalize().to_hex()[..16].into()
    }
    assert_eq!(
        [digest::<ark_bn254::Fr>(), digest::<Fr>(), digest::<RollupRules>()],
        ["1f6f1b2e067d1e93", "664fa7f6c0654435", "999d9c68e2fdb535"]
    );
}

/// `flat/` is what the last version with that format left: it packed the first payment of `payments.json`, and then the
/// others from a pipe. Its genesis has those of `accounts.json` again and again, up to 19.
fn opens_and_goes_on<F: PaymentField>() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(F::NAME);
    let first = State::<F>::load_genesis(&fixtures.join("accounts.json")).unwrap();
    let genesis = State::genesis(first.accounts().into_iter().cycle().take(19).collect(), first.chain_id()).unwrap();
    let (payments, mut end) = (read_payments::<F>(&fixtures.join("payments.json")).unwrap(), genesis.clone());
    end.pack(&payments, PACKING).unwrap();

    let folder = TempDir::new().unwrap();
    let [path, log] = ["state", "state.undo"].map(|name| folder.path().join(name));
    let flat = fs::read(fixtures.join("flat/state")).unwrap();
    fs::create_dir(&log).unwrap();
    let old_log = Vec::from_iter(fixtures.join("flat/state.undo").read_dir().unwrap().map(Result::unwrap));
    old_log.iter().for_each(|file| _ = fs::copy(file.path(), log.join(file.file_name())).unwrap());

    // Each of these finds the flat file, and leaves a store.
    let rewind = |target| StateFile::lock(&path).unwrap().rewind(target).unwrap();
    let changes: [&dyn Fn(); 3] =
        [&|| _ = pack::<F>(&path, &[]).unwrap(), &|| end.save(&path, &end.snapshot()).unwrap(), &|| {
            // A first packer that was killed left its state in the log.
            fs::rename(&path, log.join("genesis")).unwrap();
            rewind(Target::Back(0));
        }];
    for change in changes {
        fs::write(&path, &flat).unwrap();
        assert_eq!(State::load(&path).unwrap(), end);
        assert_eq!(check_file(&path).unwrap().0, end.checkpoint_words());
        assert!(fs::read(&path).unwrap() == flat);
        change();
        assert!(fs::read(&path).unwrap().starts_with(b"redb"));
        assert_eq!(State::load(&path).unwrap(), end);
    }

    fs::write(&path, &flat).unwrap();
    let kept = rewind(Target::Oldest).kept;
    assert_eq!(State::load(&path).unwrap(), genesis);
    assert_eq!(read_payments::<F>(&kept[0]).unwrap(), payments[1..]);
    rewind(Target::Checkpoint(end.checkpoint_words()));
    assert_eq!(State::load(&path).unwrap(), end);

    // The same batches leave the same records today.
    rewind(Target::Oldest);
    for batch in [&payments[..1], &payments[1..]] {
        pack(&path, batch).unwrap();
    }
    assert!(old_log.iter().all(|file| fs::read(file.path()).unwrap() == fs::read(log.join(file.file_name())).unwrap()));
    assert_eq!(StateFile::lock(&path).unwrap().prune(end.checkpoint_words(), 0).unwrap(), 2);
}

#[test]
fn the_state_and_the_undo_log_of_an_earlier_version_open_and_go_on() {
    opens_and_goes_on::<ark_bn254::Fr>();
    opens_and_goes_on::<Fr>();
}

#[test]
fn damage_to_the_state_of_an_earlier_version_is_noticed() {
    let bytes = fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/bn254/flat/state")).unwrap();
    let folder = TempDir::new().unwrap();
    let load = |bytes: &[u8]| {
        fs::write(folder.path().join("state"), bytes).unwrap();
        State::<ark_bn254::Fr>::load(&folder.path().join("state"))
    };
    let mended = |bytes: &[u8]| [bytes, blake3::hash(bytes).as_bytes()].concat();
    let body = &bytes[..bytes.len() - blake3::OUT_LEN];
    proptest::proptest!(proptest::test_runner::Config::with_cases(2000), |(damage in tutti_testing::damage())| {
        proptest::prop_assert!(load(&damage.done_to(&bytes)).is_err());
        // With the checksum mended, the decoder itself must stand up to it.
        let _ = load(&mended(&damage.done_to(body)));
    });
    // The first key, and the root.
    for at in [68, body.len() - 32] {
        let mut outside_the_field = body.to_vec();
        outside_the_field[at..][..32].fill(0xff);
        assert!(matches!(load(&mended(&outside_the_field)), Err(FileError::Damaged(_))));
    }
}

/// A large batch's save starts before its seal.
#[test]
fn a_save_that_has_begun_is_taken_back_if_the_batch_cannot_be_written() {
    let (mut state, path, _folder) = saved::<Fr>(3000);
    let (payments, batch) = (state.make_up_payments(1, 1024, None), path.with_added_extension("batch"));
    fs::create_dir(&batch).unwrap();
    assert!(pack(&path, &payments).unwrap_err().to_string().starts_with("cannot write"));
    assert!(check_file(&path).is_ok() && State::load(&path).unwrap() == state);

    fs::remove_dir(&batch).unwrap();
    assert!(pack(&path, &payments).unwrap() == state.pack(&payments, PACKING).unwrap());
    assert!(check_file(&path).is_ok() && State::load(&path).unwrap() == state);
}
