//! A report is never taken for that of another slice.

use std::time::Duration;

use tutti_protocol::JobId;

use crate::common::fleet::{Fleet, right};

/// In each of these jobs, the tags of two of the first twelve slices begin with the same four bytes.
const UNLUCKY_JOBS: [u64; 3] = [6_321_708_140_812_454_381, 8_574_541_281_176_694_839, 234_040_169_856_345_554];

#[test]
fn slices_whose_tags_begin_alike_are_told_apart() {
    for job in UNLUCKY_JOBS {
        let mut fleet = Fleet::new(12, 1, JobId(job));
        fleet.run(Duration::from_secs(10), |_, work| right(work));
        assert!(fleet.is_proven(), "job {job}");
    }
}
