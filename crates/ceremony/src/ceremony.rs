//! A ceremony in its store: starting one, opening one, and adding a checked contribution to it.

use tutti_keys::CurveName;

use crate::check::Checked;
use crate::jobs::Step;
use crate::store::numbered;
use crate::table::Table;
use crate::{Chain, Curve, Error, Header, Invalid, Runner, Store};

const CURVE: &str = "curve";
const CHAIN: &str = "chain";
const TABLES: &str = "tables";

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
        ceremony.write_chain()?;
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

    /// Makes this ceremony what its store holds: copies the checked table there, and then the records that it lacks.
    /// Until the last record is in, the store's ceremony is as it was. A second call carries on where the first ended.
    pub(crate) fn save(&self, checked: &Checked<C>, runner: &Runner) -> Result<(), Error> {
        let tables = self.store.within(TABLES);
        let folder = tables.within(self.table_name());
        let sizes = checked.table.sizes();
        let copy = Step { title: "Saving the table", outputs: &folder, sizes, job: &|file| checked.bytes(file) };
        let saved = runner.run(&copy).and_then(|()| checked.table.index.write(&folder));
        let saved = saved.and_then(|()| self.write_chain());
        match saved {
            Ok(()) => {
                // A table with a higher number may be on its way in.
                let is_spent = |name: &String| *name != self.table_name() && *name < self.table_prefix(1);
                let names = tables.list().unwrap_or_default();
                names.iter().filter(|name| is_spent(name)).for_each(|name| tables.within(name).discard());
            }
            // The store may have taken the record, and its answer been lost.
            Err(Error::Store { .. }) => {}
            Err(_) if self.is_saved() => return Ok(()),
            Err(_) => folder.discard(),
        }
        saved
    }

    /// Whether the store's chain may hold this one, which another process can have saved. Its table must then stay.
    fn is_saved(&self) -> bool {
        Self::open(self.store.clone()).is_ok_and(|now| now.chain.as_bytes().starts_with(self.chain.as_bytes()))
    }

    fn write_chain(&self) -> Result<(), Error> {
        let occupied = || Error::Occupied(self.store.to_string());
        if !self.store.create(CURVE, curve_file(C::CURVE_NAME).as_bytes())? {
            return Err(occupied());
        }
        let files = self.store.within(CHAIN);
        for (number, entry) in self.chain.entries().enumerate() {
            if !files.create(&numbered(number), entry)? {
                return Err(if number == 0 { occupied() } else { Error::Overtaken(self.store.to_string()) });
            }
        }
        Ok(())
    }

    /// The digest keeps apart the tables of two contributions that follow the same record.
    fn table_name(&self) -> String {
        let last = self.chain.contributions().last().expect("only a contribution has a table");
        format!("{}-{:.32}", self.table_prefix(0), last.table)
    }

    fn table_prefix(&self, later: usize) -> String {
        numbered(self.chain.contributions().len() + later)
    }
}
