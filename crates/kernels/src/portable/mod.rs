//! The kernels on arkworks' arithmetic, for any processor.

pub(crate) mod affine;
pub(crate) mod branchless;
pub(crate) mod formula;
pub(crate) mod ntt;
