//! Points that serve only MSMs from now on, and so may be in whichever [form](crate::interface::form) adds fastest.

use std::io::{self, Write};
use std::ops::{Deref, Range};

use ark_ec::short_weierstrass::Projective;

use super::{Bases, msm, plain_plan, repeats, sums};
use crate::buffer::Buffer;
use crate::interface::ROWS_PER_TASK;
use crate::interface::form::{Adder, Form};
use crate::{Backend, Column, Group, backend, threads};

/// Points of G1 that are ready for many MSMs. The sums are those of the [`Bases`] that they were made from.
pub struct PreparedBases<G: Group> {
    points: Points<G>,
    /// The form of the points, unless it is the stored one. The backend that prepares them picks it.
    form: Option<&'static dyn Form<G>>,
}

enum Points<G: Group> {
    Own(Buffer<G::Point>),
    /// So many points in a column's memory, which goes back to the pool.
    Pooled(Column<G::ScalarField>, usize),
}

impl<G: Group> Deref for Points<G> {
    type Target = [G::Point];

    fn deref(&self) -> &[G::Point] {
        match self {
            Points::Own(points) => points,
            Points::Pooled(memory, len) => bytemuck::cast_slice(&memory.bytes()[..len * size_of::<G::Point>()]),
        }
    }
}

/// Changes the points in place, if the backend has a form of its own. The first MSM wins that time back.
impl<G: Group> From<Bases<G>> for PreparedBases<G> {
    fn from(Bases { mut points }: Bases<G>) -> Self {
        let form = G::own_form(Backend::current());
        if let Some(form) = form {
            points.iter_mut().for_each(|point| *point = form.encode(point));
        }
        Self { points: Points::Own(points), form }
    }
}

impl<G: Group> PreparedBases<G> {
    /// As [`Bases::msm`].
    pub fn msm(&self, scalars: &[G::ScalarField]) -> Projective<G> {
        self.msm_in(scalars, scalars.len())
    }

    /// The sum of each point times `scalar(index)`, sooner if some scalars are equal. Looking for those takes about a
    /// hundredth of an MSM.
    pub fn msm_with_repeats(&self, scalar: impl Fn(usize) -> G::ScalarField + Sync) -> Projective<G> {
        let column_len = match &self.points {
            Points::Own(points) => points.len(),
            Points::Pooled(memory, _) => memory.len(),
        };
        let mut scalars = Column::starting_with(column_len, self.len(), scalar);
        repeats::take(&self.adder(), &self.points, &mut scalars) + self.msm_in(&scalars[..self.len()], column_len)
    }

    fn msm_in(&self, scalars: &[G::ScalarField], column_len: usize) -> Projective<G> {
        let plan = |len, are_long| plain_plan::<G>(len, are_long, threads::share());
        msm(&self.adder(), &self.points, self.len(), scalars, column_len, plan)
    }

    /// The sum of each of some small sets of these points. Set `k` has those at `members[bounds[k]..bounds[k + 1]]`.
    ///
    /// # Panics
    /// If a set is empty, or there are more than [`PreparedBases::sums_max`].
    pub fn sums(&self, bounds: &[u32], members: &[u32]) -> Self {
        assert!(bounds.is_sorted_by(|start, end| start < end), "no set is empty");
        let (mut memory, len) = (Column::stale(self.len()), bounds.len().saturating_sub(1));
        let points = bytemuck::cast_slice_mut(&mut memory.bytes_mut()[..len * Bases::<G>::POINT_BYTES]);
        sums::of_sets::<G>(&self.adder(), &self.points, bounds, members, points);
        Self { points: Points::Pooled(memory, len), form: self.form }
    }

    /// How many sums fit in the memory of a column with a scalar for each point, which is what they are given.
    pub fn sums_max(&self) -> usize {
        self.len() * size_of::<G::ScalarField>() / Bases::<G>::POINT_BYTES
    }

    /// Writes the same bytes as [`Bases::write`].
    pub fn write(&self, mut writer: impl Write) -> io::Result<()> {
        (0..self.len()).step_by(ROWS_PER_TASK).try_for_each(|start| {
            let part = Vec::from_iter(self.stored(start..self.len().min(start + ROWS_PER_TASK)));
            writer.write_all(bytemuck::cast_slice(&part))
        })
    }

    /// The number of points.
    pub fn len(&self) -> usize {
        self.points.len()
    }

    /// Whether there are no points.
    pub fn is_empty(&self) -> bool {
        self.points.is_empty()
    }

    /// Some of the points, in the stored form.
    pub(super) fn stored(&self, part: Range<usize>) -> impl Iterator<Item = G::Point> {
        self.points[part].iter().map(|point| self.form.map_or(*point, |form| form.decode(point)))
    }

    fn adder(&self) -> Adder<G> {
        Adder { kernels: backend::kernels::<G>(), form: self.form }
    }
}
