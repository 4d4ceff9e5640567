//! Real child processes, whose effects we neither see nor undo.

use tessellate_linux::calls::{Children, Command, SigSet};

use super::*;

fn spawn(job: &Job, script: &str) -> Tid {
    let _forking = NO_FORKS.write();
    let fork = ProcessCall::Fork {
        clear_handlers: false,
        dirty_bytes: 0,
        stops_job: false,
        blocked: SigSet::EMPTY,
    };
    let played = Tid::try_from(job.process_call(job.origin.pid(), fork)).unwrap();
    let args = ["sh", "-c", script].map(|arg| arg.as_bytes().to_vec()).into();
    let command = Command { path: b"/bin/sh".into(), args, env: vec![b"PATH=/bin".into()] };
    let spawn =
        ProcessCall::Spawn { command, blocked: SigSet::EMPTY, cpu_time: Default::default() };
    <()>::try_from(job.process_call(played, spawn)).unwrap();
    played
}

fn run(job: &Job, script: &str) {
    let children = Children::One(spawn(job, script));
    job.process_call(job.origin.pid(), ProcessCall::Wait { children, options: libc::WEXITED });
}

#[test]
fn a_live_child_delays_checkpoints_and_dies_with_its_epoch() {
    let mut job = Job::start(Vec::new());
    let child = spawn(&job, "exec sleep 1000");
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("child")));
    assert_fails(job.recover(), "--rerun-children");
    assert!(!fs::exists(format!("/proc/{}", child.0)).unwrap());
}

#[test]
fn what_a_child_wrote_to_the_jobs_files_is_in_the_next_checkpoint() {
    let mut job = Job::start(Vec::new());
    let (given, _) = (job.make("given", b"aaaa"), job.make("named", b"bbbb"));
    job.number(FileCall::Seek { fd: given, offset: 0, whence: libc::SEEK_SET }).unwrap();
    job.checkpoint();
    run(&job, &format!("printf AA >&{}; printf BBBB > named", given.0));
    eventually(|| job.heard.has("checkpoint wanted"));
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    assert_eq!([job.content("given"), job.content("named")], [b"AAaa", b"BBBB"]);
    assert_eq!(job.offset(given), 2);
}

#[test]
fn a_child_that_may_run_again_finds_things_as_they_were() {
    let (reader, writer) = io::pipe().unwrap();
    let mut job = Job::stopped();
    job.settings.rerun_children = true;
    job.resume(vec![(1, writer.into())]).unwrap();
    let fd = job.create("old", b"data");
    job.checkpoint();
    for _ in 0..2 {
        job.recover().unwrap();
        assert_eq!(job.content("old"), b"data");
        job.number(FileCall::Change(Change::MakeDirectory { path: path("work"), mode: 0o700 }))
            .unwrap();
        run(&job, &format!("printf child >&{}; printf once; printf own > work/own", fd.0));
    }
    assert!(job.heard.has("held files that the job did not make"));
    job.origin.commit_exit().unwrap();
    job.kill_launcher();
    assert_eq!(io::read_to_string(reader).unwrap(), "once");
}

#[test]
fn the_same_command_minds_what_a_child_read_and_not_what_it_wrote() {
    let mut job = Job::start(Vec::new());
    ["reads", "sorted", "log"].iter().for_each(|name| fs::write(job.at(name), "old").unwrap());
    for round in 0..2 {
        run(&job, &format!("sort -o sorted reads; echo {round} >>log; echo {round} >>made"));
        job.number(FileCall::Close(job.open("made", libc::O_RDONLY).unwrap())).unwrap();
        job.checkpoint();
    }
    job.settings.is_rerun = true;
    job.resume(Vec::new()).unwrap();
    fs::write(job.at("reads"), "corrected").unwrap();
    assert_fails(job.resume(Vec::new()), "reads has changed");
}

#[test]
fn files_that_a_child_made_or_deleted_stop_no_recovery() {
    let mut job = Job::stopped();
    job.settings.rerun_children = true;
    job.resume(Vec::new()).unwrap();
    fs::write(job.at("input"), "reads").unwrap();
    let open = job.make("open", b"kept");
    run(&job, "rm open");
    job.checkpoint();
    let rename = Change::Rename { from: path("input"), to: path("used"), flags: 0 };
    job.number(FileCall::Change(rename)).unwrap();
    job.number(FileCall::Change(Change::MakeDirectory { path: path("work"), mode: 0o700 }))
        .unwrap();
    run(&job, "rm used; echo >work/part");
    job.put(job.open("work/part", libc::O_WRONLY).unwrap(), b"more");
    job.remove("work/part").unwrap();
    job.recover().unwrap();
    assert_eq!(job.bytes(FileCall::Read { fd: open, at: Position::At(0), len: 9 }), b"kept");
    assert_eq!(job.text("input"), "reads");
    assert_eq!(fs::read_dir(job.at("")).unwrap().count(), 1);
}

#[test]
fn a_file_that_a_child_and_then_the_job_changed_returns_to_the_cut() {
    // Between the two comes no cut, one that is lost, or one that counts.
    for (cuts, counts) in [(false, false), (true, false), (true, true)] {
        let mut job = Job::stopped();
        job.settings.rerun_children = true;
        job.resume(Vec::new()).unwrap();
        fs::write(job.at("input"), "reads").unwrap();
        job.checkpoint();
        let rename = Change::Rename { from: path("input"), to: path("used"), flags: 0 };
        job.number(FileCall::Change(rename)).unwrap();
        run(&job, "printf +child >>used");
        eventually(|| job.heard.has("checkpoint wanted"));
        let image = cuts.then(|| job.origin.cut().unwrap().save(&mut job.store).unwrap());
        job.put(job.open("used", libc::O_WRONLY).unwrap(), b"READS");
        image.filter(|_| counts).inspect(|image| job.record(image));
        for _ in 0..2 {
            job.recover().unwrap();
            let (name, text) = if counts { ("used", "reads+child") } else { ("input", "reads") };
            assert_eq!(job.text(name), text);
        }
    }
}

#[test]
fn a_later_copy_in_the_spare_log_does_not_pass_for_one_that_had_no_room() {
    for (len, fits) in [(5, true), (100 << 20, false)] {
        let (mut job, spare) = (Job::stopped(), TempDir::new().unwrap());
        job.settings.rerun_children = true;
        job.settings.spare_directory = Some(spare.path().join("undo/job"));
        job.resume(Vec::new()).unwrap();
        fs::File::create(job.at("input")).unwrap().set_len(len).unwrap();
        job.checkpoint();
        let rename = Change::Rename { from: path("input"), to: path("used"), flags: 0 };
        job.number(FileCall::Change(rename)).unwrap();
        run(&job, "printf child >used");
        eventually(|| job.heard.has("checkpoint wanted"));
        job.origin.cut().unwrap().save(&mut job.store).unwrap();
        job.put(job.open("used", libc::O_WRONLY).unwrap(), b"C");
        job.kill_launcher();
        fs::remove_dir_all(job.undo.path()).unwrap();
        if fits {
            assert_fails(job.resume(Vec::new()), "--keep-new-files");
            job.settings.keep_new_files = true;
            job.resume(Vec::new()).unwrap();
            assert_eq!(job.text("input"), "\0".repeat(5));
        } else {
            assert_fails(job.resume(Vec::new()), "input (older)");
        }
    }
}
