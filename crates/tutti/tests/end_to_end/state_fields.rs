//! A change of keys keeps the meaning of each value of the state.

use crate::circom::compiler;
use crate::support::*;

#[tokio::test]
async fn keys_that_declare_the_states_fields_in_another_order_need_force() {
    let dir = Folder::new();
    compiler::compile_changed("ledger", &[], dir.path());
    let cluster = Cluster::start_in(dir, "--circuit ledger.r1cs --steps 2 --workers 1").await;
    let setup = "setup --circuit ledger.r1cs --steps 3 --insecure-test-keys --keys";
    succeeds(&mut cluster.tutti(&format!("{setup} keys/alike")));
    let swap = [
        ("Before() { signal balance; signal count;", "Before() { signal count; signal balance;"),
        ("After() { signal balance; signal count;", "After() { signal count; signal balance;"),
    ];
    compiler::compile_changed("ledger", &swap, cluster.dir());
    succeeds(&mut cluster.tutti(&format!("{setup} keys/swapped")));
    fails_saying(&mut cluster.tutti("keys add swapped"), "`.balance` under `first` would become its `.count`");
    for step in ["keys add alike", "keys remove alike", "keys add swapped --force"] {
        succeeds(&mut cluster.tutti(step));
    }
}
