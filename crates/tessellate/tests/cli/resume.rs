//! Losing the launcher.

use std::fs;
use std::io::{Read, Write};
use std::mem::replace;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use tempfile::TempDir;
use tessellate_harness::{Build, EtcdCluster, repository};
use tessellate_launcher::VERSION;
use tessellate_record::{Directory, Record};
use tessellate_types::CHECKPOINT_FORMAT;

use crate::bank::{BY_HAND, Bank, Machines};
use crate::live::{WORKER, signal};
use crate::recovery::segments;
use crate::support::{Daemon, Owned, TESSELLATE, assert_refused, eventually, tessellate};

#[test]
fn a_job_is_resumed_on_more_nodes_and_on_fewer() {
    let mut bank = Bank::open(&format!("--nodes 3 {BY_HAND}"));
    assert_refused(&tessellate(["resume", &bank.job_dir]), 125, &["still driving"]);
    bank.kill_launcher();
    for (options, nodes) in [("", 3), ("--nodes 5", 5), ("--nodes 2", 2), ("", 2)] {
        bank.resume(options);
        assert_eq!(bank.nodes().len(), nodes);
        bank.order("checkpoint");
        bank.await_progress();
        bank.kill_launcher();
    }
    assert_refused(&tessellate(["run", "--job-dir", &bank.job_dir, "true"]), 125, &["unfinished"]);
    bank.resume("--nodes 1");
    assert_eq!(bank.close()["checkpoints_committed"], 4);
}

#[test]
fn a_launcher_that_ends_leaves_a_successors_socket_alone() {
    let bank = Bank::open(&format!("--nodes 2 {BY_HAND}"));
    let socket = format!("{}/control.sock", bank.job_dir);
    fs::remove_file(&socket).and_then(|()| fs::write(&socket, "another's")).unwrap();
    let mut launcher = bank.launcher;
    signal(launcher.0.id(), Signal::USR2);
    launcher.0.wait().unwrap();
    assert!(fs::exists(&socket).unwrap());
}

#[test]
fn a_store_is_known_by_its_disk_and_not_by_its_address() {
    let mut machines = Machines::start(2);
    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..2)));
    bank.order("checkpoint");
    bank.kill_launcher();
    let restart = |Daemon { store, process, .. }| {
        drop(process);
        Daemon::start_by(Command::new(TESSELLATE), &machines.key, store)
    };
    machines.daemons = machines.daemons.into_iter().map(restart).collect();
    bank.resume(&machines.hosts(0..2));
    bank.kill_launcher();

    // Under their old names they must not be taken for former members, and be emptied.
    bank.resume(&machines.hosts(0..2).replace("127.0.0.1", "localhost"));
    sleep(Duration::from_secs(1));
    signal(bank.pid(0, WORKER), Signal::KILL);
    bank.await_recoveries(1);
    bank.close();
}

#[test]
fn a_job_that_is_removed_leaves_nothing_but_its_own_files() {
    let machines = Machines::start(2);
    for nodes in ["--nodes 2".into(), machines.hosts(0..2)] {
        let mut bank = Bank::open(&format!("{nodes} {BY_HAND}"));
        bank.order("checkpoint");
        assert_refused(&tessellate(["remove", &bank.job_dir]), 125, &["running"]);
        bank.kill_launcher();
        fs::write(format!("{}/notes", bank.job_dir), "the user's").unwrap();
        bank.order("remove");
        let left = fs::read_dir(&bank.job_dir).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(Vec::from_iter(left), ["notes"]);
        assert!(bank.audits() > 0);
        assert_refused(&tessellate(["remove", &bank.job_dir]), 125, &["no job"]);
    }
    assert!(machines.daemons.iter().all(|daemon| segments(daemon.store.path()).is_empty()));
}

#[test]
fn a_finished_job_is_not_run_again() {
    let scratch = TempDir::new().unwrap();
    let job_dir = scratch.path().to_str().unwrap();
    let first = tessellate(["run", "-n", "2", "--job-dir", job_dir, "sh", "-c", "echo hi; exit 3"]);
    assert_eq!(first.stdout, "hi\n", "{first}");
    assert!(!scratch.path().join("node-0").exists());
    // Its standard output is another, empty file.
    let refused = tessellate(["resume", job_dir]);
    assert_refused(&refused, 125, &["already finished, with status 3", "its output is in"]);
    let piped = Command::new(TESSELLATE).args(["resume", job_dir]).output().unwrap();
    assert_eq!((piped.status.code(), piped.stdout.len()), (Some(3), 0), "{piped:?}");
}

#[test]
fn nor_is_one_that_could_not_record_its_end() {
    let machines = Machines::start(2);
    for nodes in ["--nodes 2".into(), machines.hosts(0..2)] {
        let mut bank = Bank::open(&format!("{nodes} {BY_HAND}"));
        bank.order("checkpoint");
        let [record, obstacle] = ["record", "obstacle"].map(|it| format!("{}/{it}", bank.job_dir));
        let exchange = || renameat_with(CWD, &record, CWD, &obstacle, RenameFlags::EXCHANGE);
        fs::write(&obstacle, "").unwrap();
        exchange().unwrap();
        signal(bank.launcher.0.id(), Signal::USR2);
        assert!(bank.launcher.0.wait().unwrap().success(), "{}", bank.read("stderr"));
        exchange().unwrap();
        assert_refused(&tessellate(["resume", &bank.job_dir]), 125, &["already finished"]);
    }
}

#[test]
fn another_builds_job_is_resumed_unless_its_format_differs() {
    let mut bank = Bank::open(&format!("--nodes 2 {BY_HAND}"));
    let (job_dir, other) = (bank.job_dir.clone(), VERSION.replace('+', "-"));
    let run = ["run", "--job-dir", &job_dir, "true"];
    bank.order("checkpoint");
    bank.kill_launcher();
    relabel_record(&job_dir, 99, &other);
    assert_refused(&tessellate(["resume", &job_dir]), 125, &["format 99", &other]);
    assert_refused(&tessellate(run), 125, &["format 99", &other]);
    for command in ["remove", "resume --standby", "jobs --remove-older-than 0s"] {
        let words = Vec::from_iter(command.split(' ').chain([&*job_dir]));
        assert_refused(&tessellate(words), 125, &["format 99", &other]);
    }

    relabel_record(&job_dir, CHECKPOINT_FORMAT as u8, &other);
    bank.resume("");
    signal(bank.launcher.0.id(), Signal::USR2);
    assert!(bank.launcher.0.wait().unwrap().success());
    relabel_record(&job_dir, 99, &other);
    assert!(tessellate(run).succeeded());
}

/// A record begins with its format, the length of its build's version, and then that.
fn relabel_record(job_dir: &str, format: u8, version: &str) {
    let record = Directory::new(&Path::new(job_dir).join("record")).unwrap();
    let mut entry = record.read().unwrap().unwrap();
    entry.bytes[0] = format;
    entry.bytes[2..][..VERSION.len()].copy_from_slice(version.as_bytes());
    record.swap(entry.version, &entry.bytes).unwrap();
}

/// The guest checks that its own clock never runs backwards.
#[test]
fn a_job_is_resumed_by_a_launcher_whose_calendar_is_a_year_out() {
    let false_clock = Build::new(repository().join("tools/faults/false_clock.c"));
    let false_clock = false_clock.shared_library().compile().unwrap();
    let mut bank = Bank::open(&format!("--nodes 2 {BY_HAND}"));
    for days in [-365_i64, 365, 0] {
        bank.order("checkpoint");
        bank.kill_launcher();
        let offset = format!("{}/offset{days}", bank.job_dir);
        fs::write(&offset, (days * 24 * 3600).to_ne_bytes()).unwrap();
        let mut resume = bank.resumption("");
        resume.env("LD_PRELOAD", &false_clock).env("FALSE_CLOCK", offset);
        bank.launcher = Owned(resume.spawn().unwrap());
        bank.await_own_epoch();
    }
    bank.close();
}

#[test]
fn output_that_was_held_at_the_exit_outlives_the_launcher() {
    let scratch = TempDir::new().unwrap();
    let job_dir = scratch.path().to_str().unwrap();
    // More than a pipe holds, and different each time it is run.
    let script = "for i in $(seq 20000); do echo $i $$; done; exit 3";
    let mut command = Command::new(TESSELLATE);
    command.args(["run", "-n", "2", "--job-dir", job_dir, "sh", "-c", script]).stdin(Stdio::null());
    let mut first = Owned(command.stdout(Stdio::piped()).spawn().unwrap());
    let (mut pipe, mut received) = (first.0.stdout.take().unwrap(), vec![0]);
    pipe.read_exact(&mut received).unwrap();
    first.0.kill().and_then(|()| first.0.wait()).unwrap();
    pipe.read_to_end(&mut received).unwrap();

    let second = tessellate(["resume", job_dir, "--output-received", &received.len().to_string()]);
    let expected: String = (1..=20000).map(|line| format!("{line} {}\n", first.0.id())).collect();
    assert!(String::from_utf8(received).unwrap() + &second.stdout == expected, "{}", second.stderr);
    assert_refused(&tessellate(["resume", job_dir]), 3, &["already finished"]);
}

#[test]
fn with_the_record_in_etcd_a_standby_takes_over() {
    if EtcdCluster::is_missing() {
        return;
    }
    let (machines, mut etcd) = (Machines::start(2), EtcdCluster::start(3));
    let record = format!("--record etcd://{}/job", etcd.endpoints.join(","));
    let mut bank = Bank::open(&format!("{} {record} {BY_HAND}", machines.hosts(0..2)));
    let standby = bank.start_resuming("--standby");
    bank.order("checkpoint");
    etcd.members[0].kill().unwrap();
    bank.await_progress();
    bank.order("checkpoint");
    assert_eq!(bank.status()["epoch"], 0);

    bank.kill_launcher();
    bank.launcher = standby;
    bank.await_own_epoch();
    assert!(!fs::exists(format!("{}/record", bank.job_dir)).unwrap());
    assert_eq!(bank.close()["checkpoints_committed"], 2);
}

#[test]
fn a_paused_launcher_is_replaced_and_halts_when_it_wakes() {
    let machines = Machines::start(2);
    let mut bank = Bank::open(&format!("{} --checkpoint-every 200ms", machines.hosts(0..2)));
    bank.order("checkpoint");
    let standby = bank.start_resuming("--standby");
    let mut old = replace(&mut bank.launcher, standby);
    bank.await_progress();
    signal(old.0.id(), Signal::STOP);
    bank.await_own_epoch();

    signal(old.0.id(), Signal::CONT);
    let status = eventually("the old launcher to exit", || old.0.try_wait().unwrap());
    assert!(status.code() == Some(125) && bank.read("stderr").contains("taken the job over"));
    bank.order("checkpoint");
    bank.close();
}

#[test]
fn a_directory_from_an_old_disk_is_not_gone_on_from() {
    for checkpoints in [(0, 0), (0, 2), (1, 0), (1, 1)] {
        let machines = Machines::start(2);
        refuses_old_directory(&machines.hosts(0..2), checkpoints, "older than the nodes' stores");
    }
}

#[test]
fn nor_is_one_that_holds_the_stores_too() {
    for checkpoints in [(0, 0), (1, 1)] {
        refuses_old_directory("--nodes 2", checkpoints, "older than the job's last run");
    }
}

/// The directory is copied between two series of checkpoints.
fn refuses_old_directory(nodes: &str, (before, after): (u32, u32), complaint: &str) {
    let mut bank = Bank::open(&format!("{nodes} {BY_HAND}"));
    (0..before).for_each(|_| bank.order("checkpoint"));
    back_up(&bank);
    (0..after).for_each(|_| bank.order("checkpoint"));
    if after == 0 {
        give_witnesses_five_seconds();
    }
    bank.kill_launcher();
    swap_with_backup(&bank);
    // Being tried again and again must not make it any newer.
    for _ in 0..3 {
        bank.launcher = bank.start_resuming("");
        bank.assert_halts(complaint);
    }
    swap_with_backup(&bank);
    bank.resume(&format!("--output-received {}", bank.received()));
    bank.close();
}

fn back_up(bank: &Bank) {
    // A file may go before it is copied.
    let backup = format!("{}.backup", bank.job_dir);
    Command::new("cp").args(["-a", &bank.job_dir, &backup]).status().unwrap();
}

/// The witnesses must have heard within 5 s. A report is a dozen syncs, so only a disk that takes
/// longer than a tick over one of ours makes the wait longer.
fn give_witnesses_five_seconds() {
    const TICK: Duration = Duration::from_millis(100);
    let mut probe = tempfile::tempfile().unwrap();
    for _ in 0..50 {
        let began = Instant::now();
        probe.write_all(b"tick").and_then(|()| probe.sync_all()).unwrap();
        sleep(TICK.saturating_sub(began.elapsed()));
    }
}

fn swap_with_backup(bank: &Bank) {
    let backup = format!("{}.backup", bank.job_dir);
    renameat_with(CWD, &bank.job_dir, CWD, backup, RenameFlags::EXCHANGE).unwrap();
}

/// No witness can object here, as when the copy is only just out of date, or the home is another.
#[test]
fn a_copy_of_the_directory_is_gone_on_from_only_on_the_users_word() {
    let mut bank = Bank::open(&format!("--nodes 2 {BY_HAND}"));
    bank.order("checkpoint");
    bank.kill_launcher();
    back_up(&bank);
    swap_with_backup(&bank);
    for _ in 0..2 {
        bank.launcher = bank.start_resuming("");
        bank.assert_halts("is a copy");
    }
    // From then on it is the original.
    for options in ["--trust-copy", ""] {
        bank.kill_launcher();
        bank.resume(&format!("{options} --output-received {}", bank.received()));
    }
    bank.close();
}

#[test]
fn nor_is_an_old_or_missing_undo_log_beside_a_record_in_etcd() {
    if EtcdCluster::is_missing() {
        return;
    }
    let (machines, etcd) = (Machines::start(2), EtcdCluster::start(1));
    let record = format!("--record {}", etcd.url("job"));
    let mut bank = Bank::open(&format!("{} {record} {BY_HAND}", machines.hosts(0..2)));
    back_up(&bank);
    give_witnesses_five_seconds();
    bank.kill_launcher();
    swap_with_backup(&bank);
    for _old_and_then_missing in 0..2 {
        bank.launcher = bank.start_resuming(&record);
        bank.assert_halts("undo log here is missing or out of date");
        fs::remove_dir_all(&bank.job_dir).unwrap();
    }
    fs::rename(format!("{}.backup", bank.job_dir), &bank.job_dir).unwrap();
    bank.resume("");
    bank.close();
}

#[test]
fn the_nodes_copies_stand_in_for_a_lost_directory() {
    resume_from_copies(|bank, options| bank.resume(&format!("{options} --keep-new-files")));
}

#[test]
fn resuming_from_copies_halts_at_a_file_that_it_cannot_account_for() {
    resume_from_copies(|bank, options| {
        // The undo log is gone, so nothing says whether the job made this file, or the test's own.
        fs::write(format!("{}.stray", bank.job_dir), "").unwrap();
        bank.launcher = bank.start_resuming(options);
        bank.assert_halts("job.stray");
        bank.resume(&format!("{} --keep-new-files", options.replace("--from-copies", "")));
    });
}

/// Loses a job's directory, and calls `resume` once enough of the stores are back.
fn resume_from_copies(resume: impl FnOnce(&mut Bank, &str)) {
    let machines = Machines::start(4);
    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..3)));
    bank.order("checkpoint");
    bank.await_progress();
    bank.kill_launcher();
    fs::remove_dir_all(&bank.job_dir).unwrap();
    assert_refused(&tessellate(["resume", &bank.job_dir]), 125, &["--from-copies"]);

    // One node is away, and another has come back empty.
    let stores = [1, 2].map(|node| machines.daemons[node].store.path());
    let hidden = stores.map(|store| store.with_extension("hidden"));
    (0..2).for_each(|it| fs::rename(stores[it], &hidden[it]).unwrap());
    let options =
        format!("--from-copies {} --output-received {}", machines.hosts([0, 3]), bank.received());
    bank.launcher = bank.start_resuming(&options);
    bank.assert_halts("cannot rule out a newer checkpoint");

    fs::rename(&hidden[0], stores[0]).unwrap();
    fs::remove_dir_all(&hidden[1]).unwrap();
    // A majority is there now, but the last node might know better.
    bank.launcher = bank.start_resuming(&options);
    bank.assert_halts("add --trust-copy");
    resume(&mut bank, &format!("{options} --trust-copy"));
    assert_eq!(bank.nodes().len(), 2);
    bank.order("checkpoint");
    bank.close();
}
