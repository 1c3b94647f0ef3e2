//! Step 1: multiplying a table by secrets of one's own.
//!
//! A contributor downloads, computes from disk to disk, wipes its secrets, checks what it made, and only then lets it
//! out. Its folder of work holds:
//!
//! ```text
//! old/      the table that it builds on, unless that is on this machine already
//! new/      its own table
//! record    written once that table is whole; a later run that finds it goes on to the check and the upload
//! ```

use std::sync::OnceLock;

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::Affine;

use crate::ceremony::CONTRIBUTIONS_MAX;
use crate::check::check;
use crate::jobs::Step;
use crate::table::{File, Index, Table};
use crate::{Ceremony, Chain, Curve, Error, Name, Runner, Secrets, Store};

const RECORD: &str = "record";

impl<C: Curve> Ceremony<C> {
    /// Contributes, and returns the longer ceremony. That is saved in `upload`, or else in this one's own store.
    ///
    /// `work` must be a private folder on this machine. `draw` is called just before the secrets are needed, and not at
    /// all if an earlier run got past them. The caller must keep this process out of swap and core dumps.
    ///
    /// # Panics
    /// If the runner has a part: the secrets never leave one process.
    pub fn contribute(
        &self,
        name: Name,
        draw: impl FnOnce() -> Secrets<C>,
        upload: Option<Store>,
        work: &Store,
        runner: &Runner,
    ) -> Result<Ceremony<C>, Error> {
        assert!(runner.part.is_none(), "a contribution is not shared between machines");
        if self.chain.contributions().len() == CONTRIBUTIONS_MAX {
            return Err(Error::Full);
        }
        let work = work.within(format_args!("contribute-{:.32}-{}", self.chain.state(), hex::encode(name.0)));
        let is_upload = upload.is_some();
        let result = self.compute(name, draw, &work, runner).and_then(|chain| {
            let next = Ceremony { store: upload.unwrap_or_else(|| self.store.clone()), chain };
            let table = Table::open(work.within("new"), &next.chain)?;
            // A table that passes is fixed by its record, so no crafted input or fault has put a secret into it.
            match check(table, &next.chain, &work, runner, |checked| next.save(checked, runner)) {
                // The contribution is still good, and needs only another place.
                Err(Error::Overtaken(place)) if is_upload => Err(Error::Occupied(place)),
                saved => saved.map(|()| next),
            }
        });
        if !matches!(result, Err(Error::Store { .. } | Error::Occupied(_))) {
            work.discard();
        }
        match result {
            // The next contribution deletes the table that this one was reading.
            Err(Error::Missing(_)) if self.has_moved_on() => Err(Error::Overtaken(self.store.to_string())),
            result => result,
        }
    }

    fn has_moved_on(&self) -> bool {
        Self::open(self.store.clone()).is_ok_and(|now| now.chain.state() != self.chain.state())
    }

    /// Makes the new table and its record, unless an earlier run did.
    fn compute(
        &self,
        name: Name,
        draw: impl FnOnce() -> Secrets<C>,
        work: &Store,
        runner: &Runner,
    ) -> Result<Chain<C>, Error> {
        let record = match work.read_if_present(RECORD, Chain::<C>::RECORD_BYTES)? {
            Some(record) => record.into(),
            None => {
                let old = self.local_table(&work.within("old"), runner)?;
                let secrets = draw();
                let index = self.multiply(old.as_ref(), &secrets, &work.within("new"), runner)?;
                let record = self.chain.record(name, index.digest(), secrets);
                work.write(RECORD, record.clone())?;
                record
            }
        };
        work.within("old").discard();
        let mut chain = self.chain.clone();
        chain.follow(&record).map_err(|reason| reason.at(work.describe(RECORD)))?;
        Ok(chain)
    }

    /// The last table, on this machine. `None` is the blank one.
    fn local_table(&self, folder: &Store, runner: &Runner) -> Result<Option<Table<C>>, Error> {
        if self.chain.contributions().is_empty() {
            return Ok(None);
        }
        let table = self.table()?;
        if table.store.folder().is_some() {
            return Ok(Some(table));
        }
        let job = |number: usize| table.bytes(&table.files[number]).map(Vec::from);
        runner.run(&Step { title: "Downloading the table", outputs: folder, sizes: table.sizes(), job: &job })?;
        Ok(Some(Table { store: folder.clone(), ..table }))
    }

    /// Writes `s_y^i·s_x^j·P_ij` to `folder`. No point is multiplied before its file has passed its hash.
    fn multiply(
        &self,
        old: Option<&Table<C>>,
        secrets: &Secrets<C>,
        folder: &Store,
        runner: &Runner,
    ) -> Result<Index<C>, Error> {
        let [s_x, s_y] = &secrets.factors;
        let files = File::all(self.chain.header());
        let hashes = vec![OnceLock::new(); files.len()];
        // Every file is written anew: those of a run that was killed have other secrets in them.
        runner.progress.begin("Contributing", self.chain.header().points(), 0);
        runner.for_each(&Vec::from_iter(0..files.len()), |number| {
            let file = &files[number];
            let points = match old {
                Some(table) => table.decode(file, table.bytes(file)?)?,
                None => file.blank::<C>(),
            };
            let points = points.times_powers(file.width, file.strips.start, s_y, s_x);
            hashes[number].get_or_init(|| file.hashes::<C>(&points));
            folder.write(&file.name, points.compress())?;
            runner.progress.advance(file.points() as u64);
            Ok(())
        })?;

        let [tau_x, tau_x2, tau_y] = old.map_or([Affine::generator(); 3], |table| table.index.g2);
        let index = Index {
            hashes: hashes.into_iter().flat_map(|hashes| hashes.into_inner().expect("every job is done")).collect(),
            g2: [s_x.times_point(tau_x), s_x.pow(2).times_point(tau_x2), s_y.times_point(tau_y)],
        };
        index.write(folder)?;
        Ok(index)
    }
}
