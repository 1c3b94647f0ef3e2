//! A body may be deleted only when no batch waits on it, and none ever can.

use tutti_records::*;

use crate::common::*;

fn accept(log: &mut Log, body: BodyRef) -> Result<Accepted, Refusal> {
    log.submit(Request::Accept(NewBatch { body, ..batch(1) })).accepted()
}

fn condemned<const N: usize>(log: &Log, bodies: [BodyRef; N]) -> [bool; N] {
    bodies.map(|body| log.state.condemns(body.upload))
}

#[test]
fn an_upload_of_this_term_is_condemned_only_by_a_drop_that_does_not_spare_it() {
    let mut log = Log::new();
    let bodies @ [saved, dropped, spared, _later] = [(); 4].map(|()| log.upload());
    accept(&mut log, saved).unwrap();
    assert_eq!(condemned(&log, bodies), [false; 4]);
    log.push(Edit::Drop { below: 3, spared: vec![2] });
    assert_eq!(condemned(&log, bodies), [false, true, false, false]);
    assert_eq!(accept(&mut log, dropped), Err(Refusal::UploadIsOver));
    assert_eq!(accept(&mut log, spared), Ok(Accepted::New(2)));
    (1..=2).for_each(|id| _ = log.prove(id).unwrap());
    assert_eq!(condemned(&log, bodies), [true, true, true, false]);
}

#[test]
fn no_drop_takes_another_back() {
    let mut log = Log::new();
    let bodies = [(); 4].map(|()| log.upload());
    log.push(Edit::Drop { below: 4, spared: vec![1, 3] });
    log.push(Edit::Drop { below: 2, spared: vec![0, 2] });
    assert_eq!(condemned(&log, bodies), [true, true, true, false]);
}

#[test]
fn a_new_term_condemns_the_uploads_that_it_does_not_carry() {
    let mut log = Log::new();
    let bodies @ [dropped, saved, carried, left] = [(); 4].map(|()| log.upload());
    accept(&mut log, saved).unwrap();
    log.push(Edit::Drop { below: 1, spared: vec![] });
    log.push(Edit::Gap(None));
    assert_eq!((condemned(&log, bodies), log.state.leader()), ([true, false, false, false], None));
    log.elect(&[dropped.upload, carried.upload]);
    log.push(Edit::Drop { below: 9, spared: vec![carried.upload.number, left.upload.number] });
    assert_eq!(condemned(&log, bodies), [true, false, false, true]);
    assert_eq!(accept(&mut log, left), Err(Refusal::UploadIsOver));
    assert_eq!(accept(&mut log.clone(), carried), Ok(Accepted::New(2)));
    let mut same_term = log.clone();
    same_term.push(Edit::Drop { below: 9, spared: vec![] });
    log.elect(&[]);
    assert_eq!([log, same_term].map(|log| condemned(&log, bodies)), [[true, false, true, true]; 2]);
}

/// A coordinator's view may be behind the copy that it sweeps.
#[test]
fn a_state_condemns_no_upload_of_a_later_term() {
    let mut log = Log::new();
    log.push(Edit::Drop { below: u64::MAX, spared: vec![] });
    assert!(!log.state.condemns(UploadId { epoch: log.state.epoch() + 1, number: 0 }));
}

#[test]
fn an_upload_is_the_body_of_only_one_batch() {
    let mut log = Log::new();
    let body = log.upload();
    assert_eq!([(); 2].map(|()| accept(&mut log, body)), [Ok(Accepted::New(1)), Err(Refusal::UploadIsOver)]);
}

#[test]
fn a_body_that_is_saved_again_frees_the_old_upload() {
    let mut log = Log::new();
    let [old, stale] = [(); 2].map(|()| log.upload());
    accept(&mut log, old).unwrap();
    log.elect(&[]);
    let new = log.upload();
    let mut again = |id, job, body| {
        log.submit(Request::Body { queue: QUEUE.into(), id, digest: batch(job).digest, body, is_seed_new: true })
            .changed()
    };
    assert_eq!([again(1, 2, new), again(2, 1, new)], [Ok(false), Ok(false)], "another body, and another id");
    assert_eq!(again(1, 1, stale), Err(Refusal::UploadIsOver));
    assert_eq!([again(1, 1, new), again(1, 1, new)], [Ok(true), Ok(false)]);
    assert!(log.edits.last().unwrap().1.frees_a_body());
    assert_eq!((log.state.body(QUEUE, 1), condemned(&log, [old, new])), (Some(new), [true, false]));
}
