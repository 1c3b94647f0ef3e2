//! Straight-line arithmetic: each variable is a polynomial in two earlier ones.

/// `linear[0]·a + linear[1]·b + fifth[0]·a^5 + fifth[1]·b^5 + product·a·b + constant`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the formula above names them")]
pub struct Quintic<F> {
    pub linear: [F; 2],
    pub fifth: [F; 2],
    pub product: F,
    pub constant: F,
}

/// Sets one variable to a polynomial in two others.
#[derive(Clone, Copy, Debug)]
pub struct Assignment {
    /// The polynomial's place in the solver's list.
    pub polynomial: u32,
    /// The variables `a` and `b`.
    pub operands: [u32; 2],
    /// The variable that is set.
    pub target: u32,
}

/// A backend's form of a list of [`Quintic`]s.
pub trait Assigner<F>: Send + Sync {
    /// Does the assignments in order, on each instance. The instances lie end to end, with `variables` values each.
    fn run(&self, assignments: &[Assignment], values: &mut [F], variables: usize);
}
