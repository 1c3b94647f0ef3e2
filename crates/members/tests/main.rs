//! The members, on real sockets and files and in a simulation.

mod real;
mod sim;

#[test]
fn the_runtime_passes_openrafts_suite() {
    openraft_rt::testing::Suite::<tutti_members::parts::Orderly>::test_all();
}
