//! A machine that is out of memory must stop its worker. If it panicked instead, two such would fail a valid batch.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use tutti_kernels::Column;

const SIGABRT: i32 = 6;
const IS_CHILD: &str = "TUTTI_TEST_CHILD";

#[test]
fn a_column_that_does_not_fit_aborts_the_process() {
    if std::env::var_os(IS_CHILD).is_some() {
        return drop(Column::<ark_bn254::Fr>::zeros(1 << 55));
    }
    let mut child = Command::new("sh");
    child.args(["-c", r#"ulimit -c 0 && exec "$0""#]).arg(std::env::current_exe().unwrap()).env(IS_CHILD, "1");
    assert_eq!(child.output().unwrap().status.signal(), Some(SIGABRT));
}
