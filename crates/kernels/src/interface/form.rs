//! Points in a form of a backend's own, and the adder that serves points of either form.
//!
//! Files and [`Bases`](crate::Bases) hold the [stored form](Stored). Prepared and shifted bases never leave their
//! process, so they may be in whichever form adds fastest.

use ark_ec::short_weierstrass::Affine;

use super::Kernels;
use super::batch::{Addition, Ahead, Batch, LANES, reduce, scratch};
use crate::buffer::{Buffer, Line, prefetch_soon};
use crate::element::stored::Stored;

/// The points of a copy are asked for this many copies before it is made.
const COPIES_AHEAD: usize = 16;

/// Another form for the points of `G`, in as many bytes.
pub trait Form<G: Stored>: Sync {
    /// A stored point in this form. Any words are taken for a point.
    fn encode(&self, stored: &G::Point) -> G::Point;

    /// The stored form, with coordinates below p.
    fn decode(&self, point: &G::Point) -> G::Point;

    fn negate(&self, point: &mut G::Point);

    /// As [`Kernels::add_points`]. False, with no sum written, if some points may be equal, opposite or infinite.
    fn try_add(&self, batch: &mut Batch<G::Point>) -> bool;

    /// As [`Kernels::scratch_lines`].
    fn scratch_len(&self) -> usize;

    /// As [`Kernels::rotate_points`].
    fn rotate(&self, points: &mut [G::Point]);
}

/// What an MSM does to points, in the form that they have.
pub(crate) struct Adder<G: Stored> {
    pub kernels: &'static dyn Kernels<G>,
    /// None for the stored form.
    pub form: Option<&'static dyn Form<G>>,
}

impl<G: Stored> Adder<G> {
    pub(crate) fn of_stored(kernels: &'static dyn Kernels<G>) -> Self {
        Self { kernels, form: None }
    }

    pub(crate) fn scratch_lines(&self) -> usize {
        self.form.map_or(self.kernels.scratch_lines(), Form::scratch_len)
    }

    /// New scratch, for one thread.
    pub(crate) fn scratch(&self) -> Buffer<Line> {
        Buffer::zeroed(self.scratch_lines())
    }

    /// As [`Batch::run`].
    pub(crate) fn run(&self, batch: Batch<G::Point>) {
        match self.form {
            None => batch.run(self.kernels),
            Some(form) => batch.for_each_part(|part| {
                if !form.try_add(part) {
                    self.run_as_stored(form, part);
                }
            }),
        }
    }

    #[cold]
    fn run_as_stored(&self, form: &dyn Form<G>, batch: &mut Batch<G::Point>) {
        let (mut sums, mut bases, mut additions) = (Vec::new(), Vec::new(), Vec::new());
        for (index, addition) in batch.groups.as_flattened().iter().enumerate() {
            let sources = if index < LANES * batch.base_groups { batch.bases } else { &*batch.sums };
            sums.push(form.decode(&batch.sums[addition.target()]));
            bases.push(form.decode(&sources[addition.source()]));
            additions.push(Addition::new(index, index, addition.subtracts()));
        }
        let (groups, scratch, ahead) = (additions.as_chunks().0, &mut scratch(self.kernels), Ahead::default());
        Batch { sums: &mut sums, bases: &bases, groups, base_groups: groups.len(), scratch, ahead }.run(self.kernels);
        for (addition, sum) in batch.groups.as_flattened().iter().zip(&sums) {
            batch.sums[addition.target()] = form.encode(sum);
        }
    }

    /// Does additions to targets that are empty.
    pub(crate) fn copy_all(&self, additions: &[Addition], bases: &[G::Point], sums: &mut [G::Point]) {
        for turn in 0..additions.len() + COPIES_AHEAD {
            if let Some(later) = additions.get(turn) {
                prefetch_soon(&bases[later.source()]);
                prefetch_soon(&sums[later.target()]);
            }
            let Some(addition) = turn.checked_sub(COPIES_AHEAD).map(|index| additions[index]) else { continue };
            let target = &mut sums[addition.target()];
            match self.form {
                None => addition.copy::<G>(bases, target),
                Some(form) => {
                    *target = bases[addition.source()];
                    if addition.subtracts() {
                        form.negate(target);
                    }
                }
            }
        }
    }

    /// Multiplies each point by λ.
    pub(crate) fn rotate(&self, points: &mut [G::Point]) {
        match self.form {
            None => self.kernels.rotate_points(points),
            Some(form) => form.rotate(points),
        }
    }

    /// Makes sums fit to serve as bases. Those in a backend's own form always are.
    pub(crate) fn reduce(&self, sums: &mut [G::Point]) {
        if self.form.is_none() {
            reduce::<G>(sums);
        }
    }

    pub(crate) fn load(&self, point: &G::Point) -> Affine<G> {
        G::load(&self.form.map_or(*point, |form| form.decode(point)))
    }
}
