//! What the job reads.

use std::io::Write;

use super::*;

const STDIN: Fd = Fd(0);

fn piped(content: &[u8]) -> Vec<(i32, OwnedFd)> {
    let (reader, mut writer) = io::pipe().unwrap();
    writer.write_all(content).unwrap();
    vec![(0, reader.into())]
}

#[test]
fn changed_and_missing_inputs_are_named() {
    let mut job = Job::start(Vec::new());
    for name in ["copied", "edited", "lost"] {
        job.number(FileCall::Close(job.create(name, b"ACGT"))).unwrap();
    }
    job.checkpoint();
    job.outside("copied").set_modified(std::time::UNIX_EPOCH).unwrap();
    let (mut edited, lost) = (job.outside("edited"), job.at("lost"));
    let time = edited.metadata().unwrap().modified().unwrap();
    edited.write_all(b"T").and_then(|()| edited.set_modified(time)).unwrap();
    fs::remove_file(&lost).unwrap();
    let line =
        format!("were: {} has changed, {} is missing", job.at("edited").display(), lost.display());
    assert_fails(job.resume(Vec::new()), &line);
    ["edited", "lost"].iter().for_each(|name| fs::write(job.at(name), b"ACGT").unwrap());
    job.resume(Vec::new()).unwrap();
}

#[test]
fn what_happened_to_a_closed_input_before_a_checkpoint_does_not_spoil_it() {
    let mut job = Job::start(Vec::new());
    for name in ["edited", "lost"] {
        job.number(FileCall::Close(job.create(name, b"ACGT"))).unwrap();
    }
    fs::write(job.at("edited"), "longer").unwrap();
    fs::remove_file(job.at("lost")).unwrap();
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
}

#[test]
fn a_copy_of_an_input_has_its_identity() {
    let mut job = Job::start(Vec::new());
    job.number(FileCall::Close(job.create("reads", b"ACGT"))).unwrap();
    let inode = |job: &Job| match job.call(FileCall::Status(named("reads"))) {
        FileReply::Status(status) => status.inode,
        other => panic!("{other:?}"),
    };
    let known = inode(&job);
    for _ in 0..2 {
        job.checkpoint();
        fs::copy(job.at("reads"), job.at("copy")).unwrap();
        fs::rename(job.at("copy"), job.at("reads")).unwrap();
        job.resume(Vec::new()).unwrap();
        assert_eq!(inode(&job), known);
    }
}

#[test]
fn a_file_that_might_not_open_again_delays_checkpoints() {
    let job = Job::start(Vec::new());
    job.open("/proc/1/stat", libc::O_RDONLY).unwrap();
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("might not open again")));
}

#[test]
fn piped_input_is_replayed() {
    let mut job = Job::start(piped(b"onetwothree"));
    for _ in 0..2 {
        job.recover().unwrap();
        assert_eq!(job.bytes(read(STDIN, 3)), b"one");
    }
    job.checkpoint();
    for _ in 0..2 {
        assert_eq!(job.bytes(read(STDIN, 100)), b"twothree");
        assert_eq!(job.bytes(read(STDIN, 100)), b"");
        job.recover().unwrap();
    }
    for other in [&b"twothree"[..], b"on", b""] {
        assert_fails(job.resume(piped(other)), "standard input was a pipe");
    }
    job.resume(piped(b"onetwothree")).unwrap();
    assert_eq!(job.bytes(read(STDIN, 100)), b"twothree");
}

#[test]
fn piped_input_stops_a_resume_only_if_it_was_begun_and_not_finished() {
    let mut job = Job::start(piped(b"unread"));
    job.checkpoint();
    job.resume(piped(b"other")).unwrap();
    assert_eq!(job.bytes(read(STDIN, 100)), b"other");
    assert_eq!(job.bytes(read(STDIN, 100)), b"");
    job.checkpoint();
    job.resume(piped(b"more")).unwrap();
    assert_eq!(job.bytes(read(STDIN, 100)), b"");

    let mut job = Job::start(piped(b"begun"));
    job.checkpoint();
    job.bytes(read(STDIN, 1));
    assert_fails(job.resume(piped(b"egun")), "standard input was a pipe");
}

#[test]
fn piped_input_is_taken_only_as_it_is_read() {
    let (pipe, socket) = (io::pipe().unwrap(), std::os::unix::net::UnixStream::pair().unwrap());
    let pairs: [(OwnedFd, OwnedFd); 2] =
        [(pipe.0.into(), pipe.1.into()), (socket.0.into(), socket.1.into())];
    for (reader, writer) in pairs {
        rustix::io::write(&writer, b"onetwothree").unwrap();
        let mut job = Job::start(vec![(0, reader.try_clone().unwrap())]);
        assert_eq!(job.bytes(read(STDIN, 3)), b"one");
        job.recover().unwrap();
        assert_eq!(job.bytes(read(STDIN, 3)), b"one");
        assert_eq!(job.bytes(read(STDIN, 3)), b"two");
        job.origin.commit_exit().unwrap();
        assert_eq!(rustix::io::ioctl_fionread(reader), Ok(5));
    }
}

#[test]
fn an_offset_goes_back_only_if_the_job_has_moved_it() {
    let _alone = NO_FORKS.read();
    let mut job = Job::stopped();
    fs::write(job.at("list"), b"abcdefgh").unwrap();
    let shell = File::open(job.at("list")).unwrap();
    let given = || vec![(0, shell.try_clone().unwrap().into())];
    let next = || {
        let mut byte = [0];
        rustix::io::read(&shell, &mut byte).map(|_| byte[0]).unwrap()
    };
    job.resume(given()).unwrap();
    assert_eq!(next(), b'a');
    job.recover().unwrap();
    assert_eq!(job.bytes(read(STDIN, 2)), b"bc");
    job.recover().unwrap();
    assert_eq!(job.bytes(read(STDIN, 1)), b"b");
    job.checkpoint();
    assert_eq!(next(), b'c');
    job.recover().unwrap();
    assert_eq!(next(), b'd');
    job.checkpoint();
    assert_eq!(job.bytes(read(STDIN, 2)), b"ef");
    job.resume(given()).unwrap();
    assert_eq!(job.bytes(read(STDIN, 1)), b"e");
    assert_eq!(next(), b'f');
}

#[test]
fn a_descriptor_that_is_missing_halts_the_job_only_if_it_is_used() {
    for has_checkpoint in [false, true] {
        let (socket, pipes) =
            (std::os::unix::net::UnixStream::pair().unwrap(), io::pipe().unwrap());
        let mut job = Job::start(vec![(3, socket.0.into()), (4, pipes.0.into())]);
        if has_checkpoint {
            job.checkpoint();
        }
        for fd in [Fd(3), Fd(4)] {
            job.resume(Vec::new()).unwrap();
            assert!(job.origin.cut().is_ok());
            assert_eq!(job.number(read(fd, 1)), Err(Errno(libc::EIO)));
            assert!(job.heard.has(&format!("descriptor {}", fd.0)) && job.origin.cut().is_err());
        }
    }
}

#[test]
fn a_file_as_standard_input_is_found_by_name() {
    let mut job = Job::stopped();
    fs::write(job.at("reads"), b"onetwo").unwrap();
    job.resume(vec![(0, File::open(job.at("reads")).unwrap().into())]).unwrap();
    job.bytes(read(STDIN, 5));
    job.recover().unwrap();
    assert_eq!(job.bytes(read(STDIN, 3)), b"one");
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    assert_eq!(job.bytes(read(STDIN, 100)), b"two");
}

#[test]
fn a_named_pipe_delays_checkpoints_and_cannot_be_undone() {
    let mut job = Job::start(Vec::new());
    let fifo = Change::MakeNode { path: path("fifo"), mode: libc::S_IFIFO | 0o600, device: 0 };
    job.number(FileCall::Change(fifo)).unwrap();
    job.open("fifo", libc::O_RDWR).unwrap();
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("named pipe")));
    assert_fails(job.recover(), "named pipe");
}

#[test]
fn the_loaders_cache_is_saved_and_is_no_input() {
    let mut job = Job::start(Vec::new());
    let fd = job.open("/etc/ld.so.cache", libc::O_RDONLY).unwrap();
    job.call(FileCall::Map { fd, shared: false, write: false, len: 1 });
    job.number(FileCall::Close(fd)).unwrap();
    job.checkpoint();
    assert!(job.store.size() >= fs::read("/etc/ld.so.cache").unwrap().len());
    job.resume(Vec::new()).unwrap();
}

#[test]
fn going_back_past_a_read_from_a_terminal_halts() {
    let mut job = Job::start(Vec::new());
    job.checkpoint();
    let terminal = job.open("/dev/ptmx", libc::O_RDWR | libc::O_NOCTTY).unwrap();
    job.put(terminal, b"x");
    assert_eq!(job.bytes(read(terminal, 1)), b"x", "it is echoed");
    assert_fails(job.recover(), "has read from a terminal");
}

fn change(job: &Job, change: Change) {
    job.number(FileCall::Change(change)).unwrap();
}

fn read_and_close(job: &Job, name: &str) {
    job.number(FileCall::Close(job.open(name, libc::O_RDONLY).unwrap())).unwrap();
}

#[test]
fn the_same_command_is_held_to_what_was_first_read() {
    let mut job = Job::start(Vec::new());
    for name in ["edited", "swapped", "touched", "deleted"] {
        job.number(FileCall::Close(job.create(name, b"ACGT"))).unwrap();
    }
    job.checkpoint();
    fs::write(job.at("edited"), "longer").unwrap();
    // The job's own change to it must not hide that one.
    change(&job, Change::Link { existing: named("edited"), path: path("staged") });
    let time = job.outside("swapped").metadata().unwrap().modified().unwrap();
    fs::write(job.at("other"), "TGCA").unwrap();
    job.outside("other").set_modified(time).unwrap();
    fs::rename(job.at("other"), job.at("swapped")).unwrap();
    job.outside("touched").set_modified(std::time::UNIX_EPOCH).unwrap();
    fs::remove_file(job.at("deleted")).unwrap();
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    job.checkpoint();
    job.settings.is_rerun = true;
    let [edited, swapped] = ["edited", "swapped"].map(|name| job.at(name).display().to_string());
    let line = format!("were: {edited} has changed, {swapped} has changed since");
    assert_fails(job.resume(Vec::new()), &line);
}

#[test]
fn what_the_job_did_to_its_inputs_does_not_stop_the_same_command() {
    let mut job = Job::start(Vec::new());
    for name in ["moved", "replaced", "rewritten", "a", "b"] {
        job.number(FileCall::Close(job.create(name, name.as_bytes()))).unwrap();
    }
    std::os::unix::fs::symlink("a", job.at("latest")).unwrap();
    std::os::unix::fs::symlink("b", job.at("next")).unwrap();
    read_and_close(&job, "latest");
    job.checkpoint();
    for (from, to) in [("moved", "replaced"), ("next", "latest")] {
        change(&job, Change::Rename { from: path(from), to: path(to), flags: 0 });
        read_and_close(&job, to);
    }
    job.put(job.open("rewritten", libc::O_RDWR | libc::O_TRUNC).unwrap(), b"new");
    read_and_close(&job, "rewritten");
    job.make("moved", b"again");
    job.checkpoint();
    job.settings.is_rerun = true;
    job.resume(Vec::new()).unwrap();
}
