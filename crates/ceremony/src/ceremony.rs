//! A ceremony in its store: starting one, opening one, and adding a checked contribution to it.

use tutti_keys::CurveName;

use crate::checked::Checked;
use crate::jobs::Step;
use crate::store::numbered;
use crate::table::Table;
use crate::{Chain, Curve, Error, Header, Invalid, Runner, Store};

const CURVE: &str = "curve";
const CHAIN: &str = "chain";
const TABLES: &str = "tables";
/// Follows a table's name, for the folder in which its files arrive.
const INCOMING: &str = ".incoming";
/// So much of a table's digest is in its name.
const DIGEST_DIGITS: usize = 32;

/// So many keep the names of the chain's files in order, and bound what a hostile store can make us read.
pub(crate) const CONTRIBUTIONS_MAX: usize = 99_999;

/// A ceremony whose chain is checked. Its table may not be.
#[derive(Clone)]
pub struct Ceremony<C: Curve> {
    pub(crate) store: Store,
    pub(crate) chain: Chain<C>,
}

/// The curve of the ceremony in this store.
pub fn curve_of(store: &Store) -> Result<CurveName, Error> {
    let curves = [CurveName::Bn254, CurveName::Bls12_381];
    let bytes = store.read_any_of(CURVE, &curves.map(|curve| curve_file(curve).len()))?;
    let curve = curves.into_iter().find(|&curve| curve_file(curve) == bytes);
    curve.ok_or_else(|| Invalid::Curve.at(store.describe(CURVE)))
}

/// The header of the ceremony in this store.
pub fn header_of(store: &Store) -> Result<Header, Error> {
    let files = store.within(CHAIN);
    let header = Header::from_bytes(&files.read(&numbered(0), Header::BYTES)?);
    header.map_err(|reason| reason.at(files.describe(&numbered(0))))
}

fn curve_file(curve: CurveName) -> String {
    format!("{curve}\n")
}

impl<C: Curve> Ceremony<C> {
    /// Starts a ceremony. Its blank table, in which every point is the generator, is not stored.
    pub fn create(store: Store, header: Header) -> Result<Self, Error> {
        if store.within(CHAIN).has(&numbered(0))? {
            return Err(Error::Occupied(store.to_string()));
        }
        let ceremony = Ceremony { store, chain: Chain::new(header) };
        ceremony.for_each_file(Store::create)?;
        Ok(ceremony)
    }

    /// Reads and checks the chain.
    pub fn open(store: Store) -> Result<Self, Error> {
        if curve_of(&store)? != C::CURVE_NAME {
            return Err(Invalid::Curve.at(&store));
        }
        let files = store.within(CHAIN);
        let mut chain = Chain::new(header_of(&store)?);
        for name in (1..=CONTRIBUTIONS_MAX).map(numbered) {
            let Some(record) = files.read_if_present(&name, Chain::<C>::RECORD_BYTES)? else { break };
            chain.follow(&record).map_err(|reason| reason.at(files.describe(&name)))?;
        }
        Ok(Ceremony { store, chain })
    }

    /// The chain.
    pub fn chain(&self) -> &Chain<C> {
        &self.chain
    }

    /// The last contribution's table.
    pub(crate) fn table(&self) -> Result<Table<C>, Error> {
        if self.chain.contributions().is_empty() {
            return Err(Error::Blank(self.store.to_string()));
        }
        Table::open(self.store.within(TABLES).within(self.table_name()), &self.chain)
    }

    /// Fails if this upload lacks its last record. It then has that contribution's table, in place of its chain's or beside it.
    pub fn check_is_whole(&self) -> Result<(), Error> {
        self.table()?;
        let is_later =
            |name: &String| table_number(name).is_some_and(|number| number > self.chain.contributions().len());
        let tables = self.store.within(TABLES);
        let has_later = tables.can_be_listed() && tables.list()?.iter().any(is_later);
        Invalid::CutShort.unless(!has_later).map_err(|reason| reason.at(&self.store))
    }

    /// Makes this ceremony what its store holds: copies the checked table there, and then the records that it lacks.
    /// Until the last record is in, the store's ceremony is as it was. A second call carries on where the first ended.
    ///
    /// Any number of processes may be saving the same table. So a failure deletes only the folder that the files arrive
    /// in, and a table's own folder stays until the store's chain has passed it.
    pub(crate) fn save(&self, checked: &Checked<C>, runner: &Runner) -> Result<(), Error> {
        self.for_each_file(Store::admits)?;
        let tables = self.store.within(TABLES);
        let (folder, incoming) = (tables.within(self.table_name()), tables.within(self.table_name() + INCOMING));
        let sizes = checked.table.sizes();
        let copy = Step { title: "Saving the table", outputs: &incoming, sizes, job: &|file| checked.bytes(file) };
        let saved = runner.run(&copy).and_then(|()| self.move_in(checked, &incoming, &folder, runner));
        let saved = saved.and_then(|()| self.for_each_file(Store::create));
        // After a store's error, the next run carries on with the files that have arrived.
        if !matches!(saved, Err(Error::Store { .. })) {
            incoming.discard();
        }
        let Err(error) = saved else {
            self.discard_old_tables();
            return Ok(());
        };
        let Ok(now) = Self::open(self.store.clone()) else { return Err(error) };
        if now.has_passed(&self.table_name()) {
            folder.discard();
        }
        // Another process may have saved the same contribution, or another.
        if now.chain.as_bytes().starts_with(self.chain.as_bytes()) {
            return Ok(());
        }
        self.for_each_file(Store::admits).and(Err(error))
    }

    /// Deletes the tables that the chain has passed, as far as the store lets it.
    pub fn discard_old_tables(&self) {
        let tables = self.store.within(TABLES);
        let names = tables.list().unwrap_or_default();
        names.iter().filter(|name| self.has_passed(name)).for_each(|name| tables.within(name).discard());
    }

    /// Moves a table's files to their own folder, and reads them back from there.
    fn move_in(&self, checked: &Checked<C>, incoming: &Store, folder: &Store, runner: &Runner) -> Result<(), Error> {
        let files = &checked.table.files;
        let numbers = Vec::from_iter(0..files.len());
        runner.for_each(&numbers, |number| match incoming.move_file(&files[number].name, folder) {
            // Another process may have moved it.
            Err(Error::Missing(_)) => Ok(()),
            moved => moved,
        })?;
        checked.table.index.write(folder)?;
        let copy = Table::open(folder.clone(), &self.chain);
        let read = copy.and_then(|copy| checked.compare(&copy, &numbers, "Reading the table back", runner));
        read.map_err(|error| match error {
            // The copy is at fault, and not the contribution.
            Error::Missing(_) | Error::Invalid { .. } => {
                Error::Store { place: folder.to_string(), source: error.into() }
            }
            error => error,
        })
    }

    /// Offers the curve's file and then each of the chain's to `accepts`, which says whether the store takes it.
    fn for_each_file(&self, accepts: impl Fn(&Store, &str, &[u8]) -> Result<bool, Error>) -> Result<(), Error> {
        let occupied = || Error::Occupied(self.store.to_string());
        if !accepts(&self.store, CURVE, curve_file(C::CURVE_NAME).as_bytes())? {
            return Err(occupied());
        }
        let files = self.store.within(CHAIN);
        for (number, entry) in self.chain.entries().enumerate() {
            if !accepts(&files, &numbered(number), entry)? {
                return Err(if number == 0 { occupied() } else { Error::Overtaken(self.store.to_string()) });
            }
        }
        Ok(())
    }

    /// Whether this names the folder of a table that no chain which begins as this one does can end with.
    fn has_passed(&self, name: &str) -> bool {
        let is_passed = |number: usize| (1..=self.chain.contributions().len()).contains(&number);
        table_number(name).is_some_and(is_passed) && name != self.table_name()
    }

    /// The digest keeps apart the tables of two contributions that follow the same record.
    fn table_name(&self) -> String {
        let last = self.chain.contributions().last().expect("only a contribution has a table");
        format!("{}-{:.DIGEST_DIGITS$}", numbered(self.chain.contributions().len()), last.table)
    }
}

/// Which contribution's table a folder of this name holds, if it holds one.
fn table_number(name: &str) -> Option<usize> {
    let (digits, digest) = name.strip_suffix(INCOMING).unwrap_or(name).split_once('-')?;
    let is_digest = digest.len() == DIGEST_DIGITS && digest.bytes().all(|byte| byte.is_ascii_hexdigit());
    digits.parse().ok().filter(|&number| is_digest && numbered(number) == digits)
}
