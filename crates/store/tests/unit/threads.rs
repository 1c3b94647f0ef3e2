//! The bound on the threads that a hung mount takes.

use futures::FutureExt;

use super::*;

#[tokio::test(start_paused = true)]
async fn calls_that_never_return_take_few_threads_and_shut_no_later_call_out() {
    let (threads, old_mount) = (Threads::new(), Arc::new(tokio::sync::RwLock::new(())));
    let _hang = old_mount.write().await;
    for _second in 0..3600 {
        let mount = old_mount.clone();
        assert!(threads.run(move || drop(mount.blocking_read())).now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert!(Arc::strong_count(&old_mount) < 256, "each thread holds a clone");
    tokio::time::advance(Duration::from_secs(60)).await;
    let mut call = std::pin::pin!(threads.run(|| ()));
    let is_answered = (&mut call).now_or_never().is_some();
    let begun = threads.calls().begun as usize;
    assert_eq!(begun, Arc::strong_count(&old_mount), "the call has no place");
    assert!(is_answered || call.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_has_hung_for_days_takes_calls_once_it_is_mounted_afresh() {
    let threads = Threads::new();
    let gets_a_place = async || {
        tokio::time::advance(Duration::from_secs(30)).await;
        let mut calls = threads.calls();
        calls.write_off_if_due();
        threads.places.clone().try_acquire_owned().map(|place| calls.begin(place)).is_ok()
    };
    threads.calls().mounts.read = || b"old".into();
    for _half_minute in 0..3 * 2880 {
        gets_a_place().await;
    }
    assert!(!gets_a_place().await && threads.calls().begun < 2200, "the threads have no bound");
    threads.calls().mounts.read = || b"new".into();
    assert!(gets_a_place().await);
}
