//! The kernels on arkworks' arithmetic, for any processor.

mod formula;

pub(crate) use formula::Program;
