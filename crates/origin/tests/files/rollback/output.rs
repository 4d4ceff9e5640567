//! Standard output, as a pipe and as a file.

use std::io::{PipeReader, Write};

use super::*;

const STDOUT: Fd = Fd(1);

fn piped() -> (PipeReader, Vec<(i32, OwnedFd)>) {
    let (reader, writer) = io::pipe().unwrap();
    (reader, vec![(1, writer.into())])
}

fn waiting(reader: &PipeReader) -> u64 {
    rustix::io::ioctl_fionread(reader).unwrap()
}

fn all_of(reader: PipeReader) -> String {
    io::read_to_string(reader).unwrap()
}

/// As a shell's `> NAME 2>&1`, or else `>> NAME 2>&1`.
fn redirected(job: &Job, name: &str, append: bool) -> (File, Vec<(i32, OwnedFd)>) {
    let mut options = File::options();
    let file = options.create(true).write(true).append(append).truncate(!append).open(job.at(name));
    let file = file.unwrap();
    let given = [1, 2].map(|number| (number, file.try_clone().unwrap().into()));
    (file, given.into())
}

#[test]
fn a_pipe_gets_each_committed_byte_once() {
    let (first, given) = piped();
    let mut job = Job::start(given);
    job.put(STDOUT, b"undone ");
    job.recover().unwrap();
    job.put(STDOUT, b"one ");
    job.put(job.open("/dev/stdout", libc::O_WRONLY | libc::O_TRUNC).unwrap(), b"two ");
    job.checkpoint();
    job.put(STDOUT, &[b'x'; 500_000]);
    job.recover().unwrap();
    eventually(|| waiting(&first) == 8);
    job.put(STDOUT, b"three ");
    job.save_and_record();
    job.put(STDOUT, b"undone ");

    // It is the releasing thread that closes the pipe, after its last note.
    job.kill_launcher();
    assert_eq!(all_of(first), "one two ");
    let (second, given) = piped();
    job.resume(given).unwrap();
    job.put(STDOUT, b"four");
    job.origin.commit_exit().unwrap();
    job.kill_launcher();
    assert_eq!(all_of(second), "three four");
}

#[test]
fn a_launcher_that_is_replaced_while_releasing_stops_at_a_known_byte() {
    let text: String = (0..100_000).map(|number| format!("{number} ")).collect();
    let (first, given) = piped();
    let mut job = Job::start(given);
    job.put(STDOUT, text.as_bytes());
    job.checkpoint();
    let capacity = rustix::pipe::fcntl_getpipe_size(&first).unwrap() as u64;
    eventually(|| waiting(&first) == capacity);
    let (second, given) = piped();
    let old = job.guest.take().unwrap();
    job.heard = Heard::default();
    // The old one may not have noted its last write yet, and then the user must say.
    if let Err(error) = job.resume(given) {
        assert_fails(Err(error), "--output-received");
        job.settings.output_received = Some(capacity);
        job.kill_launcher();
        let (second, given) = piped();
        job.resume(given).unwrap();
        return check_joined(job, old, [first, second], &text);
    }
    check_joined(job, old, [first, second], &text);
}

fn check_joined(mut job: Job, old: Guest, pipes: [PipeReader; 2], text: &str) {
    let readers = pipes.map(|pipe| std::thread::spawn(|| all_of(pipe)));
    assert!(old.origin.commit_exit().is_err());
    drop(old);
    job.origin.commit_exit().unwrap();
    job.kill_launcher();
    assert!(readers.map(|reader| reader.join().unwrap()).concat() == text);
}

#[test]
fn without_a_note_of_what_was_released_the_user_must_say() {
    let (_first, given) = piped();
    let mut job = Job::start(given);
    job.put(STDOUT, b"onetwo");
    job.save_and_record();
    job.kill_launcher();
    fs::remove_dir_all(job.undo.path()).unwrap();
    job.settings.keep_new_files = true;
    assert_fails(job.resume(piped().1), "between 0 and 6 bytes");
    let (second, given) = piped();
    job.settings.output_received = Some(3);
    job.resume(given).unwrap();
    job.origin.commit_exit().unwrap();
    job.kill_launcher();
    assert_eq!(all_of(second), "two");
}

#[test]
fn an_adopted_jobs_count_includes_what_came_before() {
    let (_first, given) = piped();
    let mut job = Job::start(given);
    job.put(STDOUT, b"onetwo");
    job.save_and_record();
    (job.settings.was_adopted, job.settings.output_received) = (true, Some(5));
    assert_fails(job.resume(piped().1), "begins \"onetwo\"");
    let (second, given) = piped();
    job.settings.output_before_adoption = Some(2);
    job.resume(given).unwrap();
    job.origin.commit_exit().unwrap();
    job.kill_launcher();
    assert_eq!(all_of(second), "two");
}

#[test]
fn the_guest_learns_that_the_reader_has_gone() {
    let mut job = Job::start(piped().1);
    eventually(|| job.number(write(STDOUT, b"y\n")).is_ok());
    let _alone = NO_FORKS.read();
    job.checkpoint();
    eventually(|| job.number(write(STDOUT, b"y\n")) == Err(Errno(libc::EPIPE)));
}

#[test]
fn a_file_rolls_back_in_the_inode_that_the_shell_holds() {
    for append in [false, true] {
        let mut job = Job::stopped();
        let (mut shell, given) = redirected(&job, "out", append);
        shell.write_all(b"header ").unwrap();
        job.resume(given).unwrap();
        job.put(STDOUT, b"undone ");
        job.recover().unwrap();
        job.put(STDOUT, b"one ");
        job.checkpoint();
        job.put(STDOUT, b"undone, and long ");
        job.recover().unwrap();
        job.put(Fd(2), b"two ");
        job.origin.commit_exit().unwrap();
        shell.write_all(b"footer").unwrap();
        assert_eq!(job.content("out"), b"header one two footer");
    }
}

#[test]
fn a_resume_may_be_given_any_standard_output() {
    let _alone = NO_FORKS.read();
    // The name that it is given, whether to append, and where the whole output ends up.
    for (name, append, result) in [
        (Some("out"), false, "out"),
        (Some("out"), true, "out"),
        (Some("new"), false, "new"),
        (None, false, "out"),
    ] {
        let mut job = Job::stopped();
        job.resume(redirected(&job, "out", false).1).unwrap();
        job.put(STDOUT, b"one ");
        job.checkpoint();
        job.put(STDOUT, b"undone ");
        job.kill_launcher();
        job.resume(name.map_or(piped().1, |name| redirected(&job, name, append).1)).unwrap();
        assert!(!job.heard.has("earlier launcher"));
        for text in ["two ", "three"] {
            job.put(STDOUT, b"undone ");
            job.recover().unwrap();
            job.put(STDOUT, text.as_bytes());
            job.checkpoint();
        }
        assert_eq!(job.content(result), b"one two three", "{name:?}");
    }
}

#[test]
fn a_resume_does_not_overwrite_another_file() {
    let mut job = Job::stopped();
    job.resume(redirected(&job, "out", false).1).unwrap();
    job.checkpoint();
    fs::write(job.at("notes"), b"precious").unwrap();
    assert_fails(job.resume(redirected(&job, "notes", true).1), "an empty one");
    assert_eq!(fs::read(job.at("notes")).unwrap(), b"precious");
}

#[test]
fn a_launcher_that_wakes_late_cannot_reach_the_output_file() {
    for has_checkpoint in [false, true] {
        let mut job = Job::stopped();
        job.resume(redirected(&job, "out", true).1).unwrap();
        if has_checkpoint {
            job.checkpoint();
        }
        job.put(STDOUT, b"undone ");
        let old = job.take_over(redirected(&job, "out", true).1);
        old.put(STDOUT, b"stale ");
        job.put(STDOUT, b"undone ");
        job.recover().unwrap();
        job.put(STDOUT, b"right");
        assert_eq!(job.content("out"), b"right");
    }
}

#[test]
fn a_standby_may_hold_the_output_file_that_an_earlier_takeover_replaced() {
    let mut job = Job::stopped();
    job.resume(redirected(&job, "out", true).1).unwrap();
    job.put(STDOUT, b"one ");
    job.checkpoint();
    let [second, third] = [(); 2].map(|()| redirected(&job, "out", true).1);
    let first = job.take_over(redirected(&job, "out", true).1);
    job.put(STDOUT, b"two ");
    job.checkpoint();
    job.put(STDOUT, b"undone ");
    let paused = job.take_over(second);
    paused.put(STDOUT, b"stale ");
    job.put(STDOUT, b"three ");
    job.checkpoint();
    drop((first, paused));
    job.resume(third).unwrap();
    job.put(STDOUT, b"four");
    assert_eq!(job.content("out"), b"one two three four");
}

#[test]
fn what_others_write_to_a_given_file_stays() {
    let _alone = NO_FORKS.read();
    let mut job = Job::stopped();
    let (mut shell, given) = redirected(&job, "out", false);
    job.resume(given).unwrap();
    shell.write_all(b"a ").unwrap();
    job.recover().unwrap();
    shell.write_all(b"b ").unwrap();
    job.put(STDOUT, b"undone ");
    job.recover().unwrap();
    job.put(STDOUT, b"one ");
    job.checkpoint();
    shell.write_all(b"c ").unwrap();
    job.recover().unwrap();
    shell.write_all(b"d ").unwrap();
    job.resume(Vec::new()).unwrap();
    job.put(STDOUT, b"two");
    assert_eq!(job.content("out"), b"a b one c d two");
}

#[test]
fn what_a_directory_from_the_past_has_forgotten_is_not_taken_for_others() {
    let _alone = NO_FORKS.read();
    for append in [false, true] {
        let mut job = Job::stopped();
        let (mut forgotten_run, given) = redirected(&job, "out", append);
        job.resume(given).unwrap();
        job.put(STDOUT, b"one ");
        job.checkpoint();
        forgotten_run.write_all(b"two").unwrap();
        job.settings.trust = tessellate_rollback::Trust::Vouched;
        job.resume(redirected(&job, "out", true).1).unwrap();
        job.put(STDOUT, b"two");
        assert_eq!(job.content("out"), b"one two");
    }
}

#[test]
fn a_file_that_has_been_written_over_is_restored_whole() {
    let _alone = NO_FORKS.read();
    let mut job = Job::stopped();
    job.resume(redirected(&job, "out", false).1).unwrap();
    job.put(STDOUT, b"one ");
    job.checkpoint();
    let (mut shell, given) = redirected(&job, "out", false);
    shell.write_all(b"a message that is longer").unwrap();
    job.resume(given).unwrap();
    job.put(STDOUT, b"two");
    assert_eq!(job.content("out"), b"one two");
}
