//! From a circuit's files to its recipe, on all cores. Only a few runs or slices are in memory at once; the others wait
//! in a temporary file. The result does not depend on the number of cores.

mod assemble;
mod link;
mod scratch;
mod sizes;
mod step;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use ark_ff::PrimeField;
use rayon::prelude::*;
use tutti_circuit::{COMMON_ASSET, Footprint, Recipe, Shape, SliceId, slice_asset};

use self::assemble::Crossing;
use self::assemble::{Assembled, Piece};
use self::scratch::Scratch;
use self::step::CheckedStep;
use crate::circuit::vetting::VETTED_ASSET;
use crate::circuit::{FORMAT, SeveralSizes};
use crate::encoding::encode;
use crate::files::r1cs::R1cs;
use crate::files::{Extent, source_hasher, sym, unreadable};
use crate::lower::{Lowering, Rows};
use crate::run::{self, Run, RunBuilder};
use crate::slice::plan::Plan;
use crate::slice::{LinksBySize, Slice};
use crate::steps::cluster::{Kit, SIGNALS_ASSET};
use crate::steps::{self, Renaming};
use crate::sum::Wire;
use crate::{Files, HintCounts, InCluster, KIND, Params, SetupError, Steps, bn254_gadgets};

/// Shorter runs share more wires, which costs rows. Longer ones take more memory, and keep fewer cores busy.
const RUN_CONSTRAINTS_MAX: usize = 1 << 17;
/// How many slices an [`Estimate`] is made from.
const SAMPLES_MAX: usize = 4;

/// What a forecast needs to know of a circuit of steps.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// The slices.
    pub shape: Shape,
    /// What one takes in memory, but for its few links.
    pub footprint: Footprint,
    /// How many of them have no fifth power.
    pub plain_slices: u32,
    /// How long one of the cluster's cores takes to run the steps of a full batch.
    pub steps_time: Duration,
    /// How the cluster runs the steps, if it can.
    pub in_cluster: Option<InCluster>,
    /// The rows of one step.
    pub step_rows: u64,
}

/// A circuit as rows, not yet cut into slices.
pub struct Lowered<F> {
    scratch: Scratch,
    /// The [digest](Files::digest) of the very bytes that were lowered.
    source: String,
    r1cs: R1cs,
    steps: Option<Steps>,
    /// How many sizes it is to have.
    sizes: u32,
    /// The public inputs' rows, and for steps the constraints on their count.
    head: Vec<LoweredRun>,
    /// The `.r1cs`. For steps it is repeated.
    body: Vec<LoweredRun>,
    /// What the cluster would run the steps with.
    kit: Option<Kit<F>>,
}

/// Where a run's [`Rows`] are in the temporary file, and how many they are.
#[derive(Clone, Copy)]
struct LoweredRun {
    extent: Extent,
    rows: u32,
}

impl<F: PrimeField> Lowered<F> {
    /// Lowers a circuit. With `steps`, it is a step, and a batch has room for that many.
    /// A circuit with gadgets of circomlib's that are valid only for BN254 is refused in any other field.
    pub fn new(files: &Files, steps: Option<u32>) -> Result<Self, SetupError> {
        Self::read(files, steps, Renaming::Refused)
    }

    /// The same, to compare with keys that exist already. Their state's fields may come out with other names.
    pub fn for_audit(files: &Files, steps: Option<u32>) -> Result<Self, SetupError> {
        Self::read(files, steps, Renaming::Allowed)
    }

    fn read(files: &Files, steps: Option<u32>, renaming: Renaming) -> Result<Self, SetupError> {
        let mut source = source_hasher();
        let r1cs = R1cs::open::<F>(&files.r1cs)?.into_copy::<F>(&mut source)?;
        let scratch = Scratch::new()?;
        let step = steps.map(|capacity| CheckedStep::new(files, &r1cs, capacity, renaming)).transpose()?;
        if let Some(step) = &step {
            source.update(&step.wasm);
            scratch.keep(steps::WASM_ASSET.to_owned(), &step.wasm)?;
        }
        let lowered = Self::lower(files, r1cs, step.as_ref().map(|step| step.steps), scratch, RUN_CONSTRAINTS_MAX)?;
        let kit = step.map(|step| lowered.make_kit(files, step)).transpose()?.flatten();
        Ok(Lowered { source: source.finalize().to_string(), kit, ..lowered })
    }

    /// The same plain circuit, whose keys are to hold its wasm, for packing inputs. Keys are public, and a wasm can have
    /// private constants that are in no constraint. The keys of steps hold their wasm in any case.
    pub fn with_wasm(self, files: &Files) -> Result<Self, SetupError> {
        if self.steps.is_none() {
            let wasm = std::fs::read(&files.wasm).map_err(unreadable(&files.wasm))?;
            self.scratch.keep(crate::files::WASM_ASSET.to_owned(), &wasm)?;
        }
        Ok(self)
    }

    /// The same circuit of steps, to be cut with `count` sizes.
    #[must_use]
    pub fn with_sizes(self, count: u32) -> Self {
        Lowered { sizes: count, ..self }
    }

    fn lower(
        files: &Files,
        r1cs: R1cs,
        steps: Option<Steps>,
        scratch: Scratch,
        run_constraints_max: usize,
    ) -> Result<Self, SetupError> {
        let lowering = Lowering::new();
        let mut lowered =
            Lowered { scratch, source: String::new(), r1cs, steps, sizes: 1, head: vec![], body: vec![], kit: None };

        let keep_names = || sym::compress(&files.sym, |name, bytes| lowered.scratch.keep(name, bytes).map(drop));
        let (body, names) = rayon::join(|| lowered.lower_body(run_constraints_max, &lowering), keep_names);
        names?;
        lowered.body = body?;
        lowered.head = lowered.lower_head(&lowering)?;
        Ok(lowered)
    }

    fn lower_body(&self, run_constraints_max: usize, lowering: &Lowering<F>) -> Result<Vec<LoweredRun>, SetupError> {
        let index = self.r1cs.index(run_constraints_max)?;
        let wires = self.steps.map_or(self.r1cs.wires, |steps| steps.slot_wires());
        let is_exposed = |wire: Wire| match self.steps {
            Some(steps) => steps.is_exposed(wire),
            None => (1..=self.public_inputs()).contains(&wire),
        };
        // How many runs use each wire, counted up to two. The world outside the body counts as one.
        let users: Vec<_> = (0..wires).map(|wire| AtomicU8::new(is_exposed(wire).into())).collect();

        let read = |number: usize| {
            let mut builder = self.r1cs.read(&index, number)?;
            if let Some(steps) = self.steps.filter(|_| number == index.runs.len() - 1) {
                builder.extend(steps.slot_constraints::<F>());
            }
            let run = builder.finish::<F>()?;
            for &wire in &run.wires {
                let _already_two = users[wire as usize].try_update(Relaxed, Relaxed, |n| (n < 2).then_some(n + 1));
            }
            Ok((self.scratch.keep(run::asset(number), &encode(&run))?, bn254_gadgets::clues(&run)))
        };
        let (runs, clues): (Vec<_>, Vec<_>) =
            (0..index.runs.len()).into_par_iter().map(read).collect::<Result<_, SetupError>>()?;
        drop(index);
        bn254_gadgets::check(&clues.into_iter().flatten().collect())?;
        if let Some(steps) = self.steps {
            steps.check_that_state_changes(runs.iter().map(|&extent| self.scratch.load::<Run<F>>(extent)))?;
        }

        let is_shared = |wire: Wire| users[wire as usize].load(Relaxed) > 1;
        let lower = |&extent: &Extent| self.put(&lowering.lower(&self.scratch.load(extent)?, is_shared));
        runs.par_iter().with_max_len(1).map(lower).collect()
    }

    fn lower_head(&self, lowering: &Lowering<F>) -> Result<Vec<LoweredRun>, SetupError> {
        let mut builder = RunBuilder::new();
        self.steps.iter().for_each(|steps| builder.extend(steps.head_constraints::<F>()));
        let constraints = lowering.lower(&builder.finish()?, |_| true);
        Ok(vec![self.put(&Rows::public_inputs(self.public_inputs()))?, self.put(&constraints)?])
    }

    fn put(&self, rows: &Rows<F>) -> Result<LoweredRun, SetupError> {
        Ok(LoweredRun { extent: self.scratch.put(&encode(rows))?, rows: rows.rows.len() as u32 })
    }

    /// How many constraints the `.r1cs` has.
    pub fn constraints(&self) -> u32 {
        self.r1cs.constraints
    }

    /// How many rows they take. For steps, that is one step, with the rows that let it be padding.
    pub fn body_rows(&self) -> u64 {
        self.body.iter().map(|run| u64::from(run.rows)).sum()
    }

    /// How many rows the whole circuit takes.
    pub fn rows(&self) -> u64 {
        let head: u64 = self.head.iter().map(|run| u64::from(run.rows)).sum();
        head + self.body_rows() * self.steps.map_or(1, |steps| steps.capacity.into())
    }

    /// How many public inputs a proof has.
    pub fn public_inputs(&self) -> u32 {
        self.steps.map_or(self.r1cs.outputs + self.r1cs.public_inputs, |steps| steps.public_inputs())
    }

    /// The shape with slices of `2^rows_log2` rows. By default it has as few as it can.
    pub fn shape(&self, rows_log2: u32, slices: Option<u32>) -> Result<Shape, SetupError> {
        let needed = self.rows().div_ceil(1 << rows_log2.min(u32::BITS));
        let active = needed.clamp(1, 1 << 31) as u32;
        let slices = slices.unwrap_or(active.next_power_of_two());
        Ok(Shape { rows_log2, slices, active, public_inputs: self.public_inputs() }.checked()?)
    }

    /// Fills the slices with the rows in order, ties them together, and plans how to solve each.
    pub fn cut(self, rows_log2: u32, slices: Option<u32>) -> Result<Recipe, SetupError> {
        let shape = self.shape(rows_log2, slices)?;
        let sizes = self.sizes(shape)?;
        let pieces = self.pieces(shape);
        // A slice is assembled twice, since its links depend on all the others, and they do not fit in memory together.
        let ports = |(slice, pieces): (usize, &Vec<Piece>)| Ok(link::ports(slice, &self.assemble(pieces)?));
        let ports: Vec<_> = pieces.par_iter().enumerate().map(ports).collect::<Result<_, SetupError>>()?;
        let crossings = link::connect(&ports, &BTreeMap::new());
        let other_links = self.other_links(&sizes, &ports, &crossings);
        drop(ports);
        let relinked =
            (0..).zip(&other_links).flat_map(|(slice, links)| links.keys().map(move |&active| (active, slice)));
        let several_sizes = (sizes.len() > 1).then(|| SeveralSizes { sizes, relinked: relinked.collect() });
        let finish = |(slice, (pieces, crossings)): (usize, (&Vec<Piece>, _))| {
            self.finish_slice(shape, slice as SliceId, self.assemble(pieces)?, crossings, &other_links[slice])
        };
        let finished = pieces.par_iter().zip(crossings).enumerate().with_max_len(1).map(finish);
        let finished = finished.collect::<Result<Vec<_>, _>>()?;

        let plain_slices = (0..shape.active).filter(|&slice| finished[slice as usize].is_plain).collect();
        let params = Params { plain_slices, several_sizes, ..self.params(shape, &finished) };
        if let Some((kit, _)) = self.kit.as_ref().zip(params.in_cluster) {
            self.scratch.keep(COMMON_ASSET.to_owned(), &encode(kit))?;
            self.scratch.keep(SIGNALS_ASSET.to_owned(), &encode(&kit.signals))?;
        }
        self.scratch.keep(VETTED_ASSET.to_owned(), VETTED_ASSET.as_bytes())?;
        Ok(Recipe { assets: self.scratch.into_assets(), ..Recipe::new(KIND, &params) })
    }

    /// About what [`Lowered::cut`] would give for a circuit of steps, from a few of its slices.
    pub fn estimate(&self, rows_log2: u32, slices: Option<u32>) -> Result<Estimate, SetupError> {
        let shape = self.shape(rows_log2, slices)?;
        self.sizes(shape)?;
        let pieces = self.pieces(shape);
        let finish = |(slice, pieces): (usize, &Vec<Piece>)| {
            self.finish_slice(shape, slice as SliceId, self.assemble(pieces)?, Vec::new(), &LinksBySize::new())
        };
        let samples = pieces.par_iter().enumerate().step_by(pieces.len().div_ceil(SAMPLES_MAX));
        let samples = samples.map(finish).collect::<Result<Vec<_>, _>>()?;
        let params = self.params(shape, &samples);
        let plain_samples = samples.iter().filter(|slice| slice.is_plain).count();
        Ok(Estimate {
            shape,
            footprint: params.footprint(),
            plain_slices: (pieces.len() * plain_samples / samples.len()) as u32,
            steps_time: params.steps_time(),
            in_cluster: params.in_cluster,
            step_rows: self.body_rows(),
        })
    }

    /// The parameters of a circuit with these slices, at one size, and without its list of plain slices.
    fn params(&self, shape: Shape, finished: &[Finished]) -> Params {
        let most = |count: fn(&Finished) -> usize| finished.iter().map(count).max().unwrap_or(0);
        let mut in_cluster = self.in_cluster(shape);
        in_cluster.iter_mut().for_each(|in_cluster| in_cluster.other_bytes += most(|slice| slice.hinting_bytes));
        Params {
            format: FORMAT,
            shape,
            rows: self.rows(),
            wires: self.r1cs.wires,
            runs: self.body.len(),
            steps: self.steps,
            hints: finished.iter().fold(HintCounts::default(), |sum, slice| sum.plus(slice.hints)),
            footprint: Footprint {
                own_templates: true,
                templates: 0,
                variables: most(|slice| slice.variables) as u32,
                gates: most(|slice| slice.gates) as u32,
                links: most(|slice| slice.links) as u32,
                other_bytes: most(|slice| slice.solving_bytes),
                rare: None,
            },
            plain_slices: Vec::new(),
            several_sizes: None,
            in_cluster,
            source: self.source.clone(),
        }
    }

    fn finish_slice(
        &self,
        shape: Shape,
        slice: SliceId,
        assembled: Assembled<F>,
        crossings: Vec<Crossing>,
        other_links: &LinksBySize,
    ) -> Result<Finished, SetupError> {
        let public_inputs = if slice == 0 { self.public_inputs() } else { 0 };
        let plan = Plan::new(&assembled.template, public_inputs, self.by_preference(&assembled, &crossings));
        let hints = assembled.hints(&plan);
        let encoded_hints = encode(&hints);
        self.scratch.keep(crate::hints::asset(slice), &encoded_hints)?;
        let for_workers = if self.in_cluster(shape).is_some() { &encoded_hints[..] } else { &[] };
        let hinting_bytes = for_workers.len() + hints.memory_bytes();

        let is_plain = assembled.template.is_plain();
        let variables = assembled.template.variables as usize;
        let gates = assembled.template.gates.len();
        let stored = Slice::new(assembled.template, crossings.iter().map(|crossing| crossing.link).collect(), plan);
        // A batch's header hashes the slices' assets. Where the workers' wasm judges its steps, a batch must not fit keys
        // with the same rows and another wasm. So slice 0 has the digest of the source too, though nothing reads it.
        let source = if slice == 0 && self.in_cluster(shape).is_some() { self.source.as_bytes() } else { &[] };
        let after_plan = [for_workers, source].concat();
        let extent = self.scratch.keep(slice_asset(slice), &stored.to_asset(&after_plan, other_links))?;
        let solving_bytes = extent.bytes as usize - after_plan.len() + stored.memory_bytes();
        let links = other_links.values().map(Vec::len).fold(crossings.len(), usize::max);
        Ok(Finished { variables, gates, links, solving_bytes, hinting_bytes, hints: hints.counts(), is_plain })
    }
}

/// What [`Params`] needs to know of a slice.
struct Finished {
    variables: usize,
    gates: usize,
    links: usize,
    /// The memory that it takes to read the slice's asset and solve it, besides the witness.
    solving_bytes: usize,
    /// The memory that it takes to find its hints among the wires of its steps.
    hinting_bytes: usize,
    hints: HintCounts,
    is_plain: bool,
}
