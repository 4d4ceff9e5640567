//! Damage to segments that later checkpoints build on, and that nobody has had to read yet.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::live::{DAEMON, LiveJob, signal};
use crate::recovery::segments;
use crate::support::{eventually, tessellate};

fn checkpointed_job() -> LiveJob {
    let job = LiveJob::of("still", &["--nodes", "2", "--checkpoint-every", "1000h"]);
    checkpoint(&job);
    job
}

fn checkpoint(job: &LiveJob) {
    let outcome = tessellate(["checkpoint", &job.job_dir]);
    assert!(outcome.succeeded(), "{outcome}");
}

fn segments_of(job: &LiveJob, node: usize) -> Vec<PathBuf> {
    segments(&Path::new(&job.job_dir).join(format!("node-{node}")))
}

fn cut_to_nothing(segment: &Path) {
    File::create(segment).unwrap();
}

fn overwrite(segment: &Path) {
    let file = File::options().write(true).open(segment).unwrap();
    file.write_all_at(b"damage", file.metadata().unwrap().len() / 2).unwrap();
}

fn delete(segment: &Path) {
    fs::remove_file(segment).unwrap();
}

/// As a disk does it, leaving the size and the time as they were.
fn rot(segment: &Path) {
    let modified = segment.metadata().unwrap().modified().unwrap();
    overwrite(segment);
    File::open(segment).unwrap().set_modified(modified).unwrap();
}

fn assert_outlives_the_other_machine(mut job: LiveJob) {
    signal(job.pids[1][DAEMON], Signal::KILL);
    eventually("a recovery", || {
        assert!(job.launcher.0.try_wait().unwrap().is_none(), "{}", job.read("stderr"));
        (job.status()["recoveries"] == 1).then_some(())
    });
    drop(job.launcher.0.stdin.take());
    assert_eq!((job.await_exit(), &*job.read("stdout")), (0, "ready\nagreed\n"));
}

#[test]
fn no_checkpoint_is_confirmed_on_top_of_a_damaged_copy() {
    for damage in [cut_to_nothing, overwrite, delete] {
        let job = checkpointed_job();
        segments_of(&job, 0).iter().for_each(|segment| damage(segment));
        checkpoint(&job);
        assert_outlives_the_other_machine(job);
    }
}

#[test]
fn with_both_copies_damaged_the_next_checkpoint_saves_everything_again() {
    for damage in [overwrite, delete] {
        let job = checkpointed_job();
        (0..2).flat_map(|node| segments_of(&job, node)).for_each(|segment| damage(&segment));
        checkpoint(&job);
        assert_outlives_the_other_machine(job);
    }
}

#[test]
fn scrubbing_finds_and_mends_what_rots_while_no_checkpoint_is_taken() {
    let job = checkpointed_job();
    let inode = |segment: &PathBuf| segment.metadata().unwrap().ino();
    // They are held open, so that no new file can have the same number.
    let open = |segment: PathBuf| (File::open(&segment).unwrap(), inode(&segment), segment);
    let rotten = Vec::from_iter(segments_of(&job, 0).into_iter().map(open));
    rotten.iter().for_each(|(_, _, segment)| rot(segment));
    let is_mended = || rotten.iter().all(|(_, old, segment)| inode(segment) != *old);
    eventually("new copies", || is_mended().then_some(()));
    assert!(job.read("stderr").contains("has damaged segments"));
    assert_outlives_the_other_machine(job);
}
