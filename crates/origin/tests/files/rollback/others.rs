//! What other processes have, among the job's files.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::{UnixListener, UnixStream};

use super::*;

const APPEND: i32 = libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND;

fn append(job: &Job, name: &str, text: &str) {
    let mut file = fs::File::options().append(true).open(job.at(name)).unwrap();
    file.write_all(text.as_bytes()).unwrap();
}

fn set_aside(job: &Job) -> Vec<String> {
    let paths = fs::read_dir(job.at("")).unwrap().map(|it| it.unwrap().path());
    let aside = paths.filter(|it| it.to_string_lossy().contains("tessellate-set-aside-"));
    aside.map(|it| fs::read_to_string(it).unwrap()).collect()
}

#[test]
fn what_others_append_stays_or_is_set_aside() {
    let mut job = Job::start(Vec::new());
    let fd = job.open("results", APPEND).unwrap();
    job.put(fd, b"one ");
    append(&job, "results", "early ");
    job.put(fd, b"two ");
    job.checkpoint();
    job.put(fd, b"undone ");
    job.resume(Vec::new()).unwrap();
    assert_eq!((job.text("results"), set_aside(&job)), ("one early two ".into(), vec![]));

    job.checkpoint();
    append(&job, "results", "stays ");
    job.resume(Vec::new()).unwrap();
    assert_eq!((job.text("results"), set_aside(&job)), ("one early two stays ".into(), vec![]));

    job.put(fd, b"three ");
    job.checkpoint();
    append(&job, "results", "between ");
    job.put(fd, b"undone ");
    job.resume(Vec::new()).unwrap();
    assert_eq!(job.text("results"), "one early two stays three ");
    assert_eq!(set_aside(&job), ["between undone "]);
}

#[test]
fn what_others_append_to_a_new_file_outlives_it() {
    let mut job = Job::start(Vec::new());
    job.put(job.open("results", APPEND).unwrap(), b"ours ");
    append(&job, "results", "theirs");
    job.recover().unwrap();
    assert!(!job.at("results").exists());
    assert_eq!(set_aside(&job), ["ours theirs"]);
}

#[test]
fn a_directory_is_moved_back_with_what_others_have_put_in_it() {
    let mut job = Job::start(Vec::new());
    fs::create_dir_all(job.at("incoming/inner")).unwrap();
    fs::write(job.at("incoming/inner/reads"), "ACGT").unwrap();
    let inodes = |job: &Job| {
        let names = ["incoming", "incoming/inner", "incoming/inner/reads"];
        names.map(|name| fs::metadata(job.at(name)).map(|it| (it.ino(), it.nlink())).unwrap())
    };
    let before = inodes(&job);
    let rename = Change::Rename { from: path("incoming"), to: path("done"), flags: 0 };
    job.number(FileCall::Change(rename)).unwrap();
    job.make("done/inner/ours", b"");
    job.make("incoming", b"in the way");
    fs::write(job.at("done/theirs"), "notes").unwrap();
    job.recover().unwrap();
    assert_eq!((inodes(&job), job.text("incoming/theirs")), (before, "notes".into()));
    assert!(!job.at("incoming/inner/ours").exists());
    assert_eq!(fs::read_dir(job.at("")).unwrap().count(), 1);
}

#[test]
fn the_guest_does_not_see_our_link_come_or_go() {
    let mut job = Job::start(Vec::new());
    fs::write(job.at("input"), "reads").unwrap();
    fs::hard_link(job.at("input"), job.at("twin")).unwrap();
    let status = |job: &Job| match job.call(FileCall::Status(named("twin"))) {
        FileReply::Status(it) => format!("{:?}", (it.links, it.changed)),
        other => panic!("{other:?}"),
    };
    job.remove("input").unwrap();
    let before = status(&job);
    // Longer than a tick of the clock that stamps files.
    std::thread::sleep(Duration::from_millis(20));
    job.checkpoint();
    assert_eq!(fs::metadata(job.at("twin")).unwrap().nlink(), 1);
    assert_eq!(status(&job), before);
}

#[test]
fn a_shared_file_that_others_have_rewritten_is_set_aside() {
    for is_replaced in [false, true] {
        let mut job = Job::start(Vec::new());
        job.put(job.open("results", APPEND).unwrap(), b"b's result");
        job.checkpoint();
        job.kill_launcher();
        let name = if is_replaced { "sorted" } else { "results" };
        fs::write(job.at(name), "a, b and c").unwrap();
        fs::rename(job.at(name), job.at("results")).unwrap();
        job.resume(Vec::new()).unwrap();
        assert_eq!(job.text("results"), "b's result");
        assert_eq!(set_aside(&job), ["a, b and c"]);
    }
}

fn rename(job: &Job, from: &str, to: &str) {
    let rename = Change::Rename { from: path(from), to: path(to), flags: 0 };
    job.number(FileCall::Change(rename)).unwrap();
}

#[test]
fn a_socket_that_the_job_moved_or_removed_leads_to_its_server_again() {
    let mut job = Job::start(Vec::new());
    let names = ["moved", "removed", "replaced"];
    let _servers = names.map(|name| UnixListener::bind(job.at(name)).unwrap());
    let inodes = |job: &Job| names.map(|name| fs::metadata(job.at(name)).unwrap().ino());
    let before = inodes(&job);
    job.checkpoint();
    for _ in 0..2 {
        rename(&job, "moved", "replaced");
        job.remove("removed").unwrap();
        job.recover().unwrap();
        assert_eq!(inodes(&job), before);
        for name in names {
            UnixStream::connect(job.at(name)).unwrap();
            assert_eq!(fs::metadata(job.at(name)).unwrap().nlink(), 1);
        }
    }
}

#[test]
fn the_guest_does_not_count_our_link_to_a_symbolic_link() {
    let mut job = Job::start(Vec::new());
    symlink("somewhere", job.at("one")).unwrap();
    fs::hard_link(job.at("one"), job.at("twin")).unwrap();
    job.remove("one").unwrap();
    let twin = Subject::Named { path: path("twin"), follow: false };
    assert!(matches!(job.call(FileCall::Status(twin)), FileReply::Status(it) if it.links == 1));
    job.checkpoint();
    assert_eq!(fs::symlink_metadata(job.at("twin")).unwrap().nlink(), 1);
}

#[test]
fn a_new_file_behind_a_new_symbolic_link_is_not_taken_for_gone() {
    let mut job = Job::start(Vec::new());
    fs::create_dir(job.at("results")).unwrap();
    job.checkpoint();
    job.put(job.open("results/log", APPEND).unwrap(), b"once");
    job.kill_launcher();
    fs::rename(job.at("results"), job.at("roomy")).unwrap();
    symlink("roomy", job.at("results")).unwrap();
    assert_fails(job.resume(Vec::new()), "symbolic link");
    fs::remove_file(job.at("roomy/log")).unwrap();
    job.resume(Vec::new()).unwrap();
}

#[test]
fn what_others_add_is_set_aside_even_if_the_job_seeks_to_the_end() {
    for (old, writes_since) in [("", false), ("zero ", false), ("zero ", true)] {
        for is_takeover in [false, true] {
            let mut job = Job::start(Vec::new());
            let fd = job.create("results", old.as_bytes());
            let add = |job: &Job, text: &str| {
                job.number(FileCall::Seek { fd, offset: 0, whence: libc::SEEK_END }).unwrap();
                job.put(fd, text.as_bytes());
            };
            add(&job, "one ");
            job.checkpoint();
            add(&job, "undone ");
            job.recover().unwrap();
            job.checkpoint();
            assert!(set_aside(&job).is_empty());
            append(&job, "results", "theirs ");
            writes_since.then(|| add(&job, "undone "));
            let _paused = is_takeover.then(|| job.take_over(Vec::new()));
            (!is_takeover).then(|| job.resume(Vec::new()).unwrap());
            assert_eq!(job.text("results"), format!("{old}one "));
            assert!(set_aside(&job).concat().starts_with("theirs "), "{old}{writes_since}");
        }
    }
}
