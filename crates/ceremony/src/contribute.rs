//! Step 1: multiplying a table by secrets of one's own.
//!
//! A contributor downloads, computes from disk to disk, wipes its secrets, checks what it made, and only then lets it
//! out. Its folder of work holds:
//!
//! ```text
//! old/      the table that it builds on, unless that is on this machine already
//! new/      its own table
//! record    written once that table is whole; `resume` goes on from it to the check and the upload
//! ```
//!
//! Only the functions named `publish_…`, here and in `chain`, may branch on anything that comes from a secret. They are
//! handed only what will be published, and are never inlined, so that the test for constant time can tell them apart.

use std::collections::BTreeMap;
use std::sync::Mutex;

use ark_ec::AffineRepr;
use ark_ec::short_weierstrass::Affine;
use tutti_kernels::Bases;

use crate::ceremony::CONTRIBUTIONS_MAX;
use crate::check::check;
use crate::jobs::Step;
use crate::table::{File, Index, Table};
use crate::{Ceremony, Chain, Curve, Error, Hash, Header, Name, Runner, Secrets, Store};

const RECORD: &str = "record";

impl<C: Curve> Ceremony<C> {
    /// Contributes, and returns the longer ceremony. That is saved in `upload`, or else in this one's own store.
    ///
    /// `work` must be a folder on this machine that nobody else can write to. If it holds an earlier run's finished
    /// table, this gives [`Error::Unfinished`]. `draw` is called just before the secrets are needed. The caller must keep
    /// this process out of swap and core dumps. Once the contributor has her fingerprint, it calls
    /// [`Ceremony::discard_work`].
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
        let work = self.own_folder(name, work);
        if work.has(RECORD)? {
            return Err(Error::Unfinished(work.to_string()));
        }
        self.check_and_save(|| self.compute(name, draw, &work, runner), upload, &work, runner)
    }

    /// Checks and saves the contribution that an interrupted [`Ceremony::contribute`] left in `work`.
    /// If this ceremony has that contribution already, nothing is saved, and the result ends with it.
    ///
    /// This draws no secrets, so whoever wrote that folder has chosen them. Call it only if the contributor asks.
    ///
    /// # Panics
    /// If the runner has a part.
    pub fn resume(&self, name: Name, upload: Option<Store>, work: &Store, runner: &Runner) -> Result<Self, Error> {
        if let Some((_, chain)) = self.added_from(name, work) {
            return Ok(Ceremony { store: self.store.clone(), chain });
        }
        self.check_and_save(|| Ok(()), upload, &folder_for(self.chain.state(), name, work), runner)
    }

    /// Deletes what a saved contribution to this ceremony has left in `work`. Until then it can be resumed. Only
    /// that can tell a contributor her fingerprint again, since others may have written the record in her upload.
    pub fn discard_work(&self, name: Name, work: &Store) {
        self.own_folder(name, work).discard();
    }

    /// The folder of a run whose contribution is in the chain already, or else that of the next contribution.
    fn own_folder(&self, name: Name, work: &Store) -> Store {
        self.added_from(name, work).map_or_else(|| folder_for(self.chain.state(), name, work), |(folder, _)| folder)
    }

    /// Finds a record of the chain that is still in `work`, and gives its folder there, and the chain up to it.
    fn added_from(&self, name: Name, work: &Store) -> Option<(Store, Chain<C>)> {
        let mut state = Chain::<C>::new(*self.chain.header()).state();
        for (number, (added, record)) in (1..).zip(self.chain.contributions().iter().zip(self.chain.entries().skip(1)))
        {
            let folder = folder_for(state, name, work);
            if added.name == name && folder.read(RECORD, record.len()).is_ok_and(|own| own == record) {
                let bytes = &self.chain.as_bytes()[..Header::BYTES + number * record.len()];
                return Some((folder, Chain::from_bytes(bytes).expect("a valid chain begins with a valid chain")));
            }
            state = added.fingerprint;
        }
        None
    }

    /// Has `compute` leave a table and its record in `work`, and lets both out if the table passes its check.
    fn check_and_save(
        &self,
        compute: impl FnOnce() -> Result<(), Error>,
        upload: Option<Store>,
        work: &Store,
        runner: &Runner,
    ) -> Result<Ceremony<C>, Error> {
        assert!(runner.part.is_none(), "a contribution is not shared between machines");
        if self.chain.contributions().len() == CONTRIBUTIONS_MAX {
            return Err(Error::Full);
        }
        let is_upload = upload.is_some();
        let result = compute().and_then(|()| {
            let record = work.read(RECORD, Chain::<C>::RECORD_BYTES)?;
            work.within("old").discard();
            let mut chain = self.chain.clone();
            chain.follow(&record).map_err(|reason| reason.at(work.describe(RECORD)))?;
            let next = Ceremony { store: upload.unwrap_or_else(|| self.store.clone()), chain };
            let table = Table::open(work.within("new"), &next.chain)?;
            // A table that passes is fixed by its record, so no crafted input or fault has put a secret into it.
            match check(table, &next.chain, work, runner, |checked| next.save(checked, runner)) {
                // The contribution is still good, and needs only another place.
                Err(Error::Overtaken(place)) if is_upload => Err(Error::Occupied(place)),
                saved => saved.map(|()| next),
            }
        });
        let result = match result {
            // The next contribution deletes the table that this one was reading.
            Err(Error::Missing(_)) if self.has_moved_on() => Err(Error::Overtaken(self.store.to_string())),
            result => result,
        };
        let is_work_good = match &result {
            Ok(_) | Err(Error::Store { .. } | Error::Occupied(_)) => true,
            // A mistyped bucket, or a folder that is not mounted, says nothing against the work.
            Err(Error::Missing(place)) => !place.starts_with(&work.describe("")),
            Err(_) => false,
        };
        if !is_work_good {
            work.discard();
        }
        result
    }

    fn has_moved_on(&self) -> bool {
        Self::open(self.store.clone()).is_ok_and(|now| now.chain.state() != self.chain.state())
    }

    /// Makes the new table, and then its record, in `work`.
    fn compute(
        &self,
        name: Name,
        draw: impl FnOnce() -> Secrets<C>,
        work: &Store,
        runner: &Runner,
    ) -> Result<(), Error> {
        let old = self.local_table(&work.within("old"), runner)?;
        let secrets = draw();
        let digest = self.multiply(old.as_ref(), &secrets, &work.within("new"), runner)?;
        work.write(RECORD, self.chain.record(name, digest, secrets))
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

    /// Writes `s_y^i·s_x^j·P_ij` to `folder`, and returns the new table's digest.
    /// No point is multiplied before its file has passed its hash.
    fn multiply(
        &self,
        old: Option<&Table<C>>,
        secrets: &Secrets<C>,
        folder: &Store,
        runner: &Runner,
    ) -> Result<Hash, Error> {
        let [s_x, s_y] = &secrets.factors;
        let files = File::all(self.chain.header());
        let hashes = Mutex::new(BTreeMap::new());
        // Every file is written anew: those of a run that was killed have other secrets in them.
        runner.progress.begin("Contributing", self.chain.header().points(), 0);
        runner.for_each(&Vec::from_iter(0..files.len()), |number| {
            let file = &files[number];
            let points = match old {
                Some(table) => table.decode(file, table.bytes(file)?)?,
                None => file.blank::<C>(),
            };
            let points = points.times_powers(file.width, file.strips.start, s_y, s_x);
            let file_hashes = publish_points::<C>(file, &points, folder)?;
            hashes.lock().expect("no job has panicked").insert(number, file_hashes);
            runner.progress.advance(file.points() as u64);
            Ok(())
        })?;

        let [tau_x, tau_x2, tau_y] = old.map_or([Affine::generator(); 3], |table| table.index.g2);
        let index = Index::<C> {
            hashes: hashes.into_inner().expect("no job has panicked").into_values().flatten().collect(),
            g2: [s_x.times_point(tau_x), s_x.pow(2).times_point(tau_x2), s_y.times_point(tau_y)],
        };
        publish_index(&index, folder)
    }
}

/// Where a contribution on top of the chain with this hash is made.
fn folder_for(state: Hash, name: Name, work: &Store) -> Store {
    work.within(format_args!("contribute-{state:.32}-{}", hex::encode(name.0)))
}

/// Writes a file of the new table, and returns the hashes of its strips.
#[inline(never)]
fn publish_points<C: Curve>(file: &File, points: &Bases<C::G1>, folder: &Store) -> Result<Vec<u8>, Error> {
    let hashes = file.hashes::<C>(points);
    folder.write(&file.name, points.compress())?;
    Ok(hashes)
}

/// Writes the new table's hashes and its points of G2, and returns its digest.
#[inline(never)]
fn publish_index<C: Curve>(index: &Index<C>, folder: &Store) -> Result<Hash, Error> {
    index.write(folder)?;
    Ok(index.digest())
}
