//! A host file, and a real sshd that stands for every host in it.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use rustix::thread::sched_getaffinity;
use serde_json::Value;
use tessellate_harness::{Sshd, repository};

use super::{ACCOUNTS, Desk};
use crate::live::{DAEMON, WORKER, signal};
use crate::support::eventually;

fn run(sshd: &Sshd, options: &str) -> String {
    format!("tessellate run --ssh '{}' --hostfile hosts {options}", sshd.ssh)
}

#[test]
fn a_job_survives_a_host_and_moves_to_others() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    let line = run(&sshd, &format!("{ACCOUNTS} > out"));
    desk.write("hosts", "a[1-5] slots=1\n");
    let launcher = desk.start(&line);
    desk.await_progress(5);
    let worker = Pid::from_raw(desk.pids(0)[WORKER] as i32);
    assert_eq!(sched_getaffinity(worker).unwrap().count(), 1);
    desk.checkpoint();
    signal(desk.pids(0)[DAEMON], Signal::KILL);
    desk.await_progress(4);
    desk.signal_every_process(Signal::TERM);
    desk.assert_ends(launcher, 143);
    assert_eq!(desk.status()["checkpoints_committed"], 2);
    desk.await_no_process();

    desk.write("hosts", "b1\nb2\n");
    let launcher = desk.start(&line);
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
    assert_eq!(desk.read("out"), desk.read("log"));
    assert!(!desk.path(".tessellate").exists());
}

#[test]
fn checkpoints_on_the_hosts_own_disks_need_those_hosts() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    let line = run(&sshd, &format!("--store disk {ACCOUNTS}"));
    desk.write("hosts", "a machine=a\nb machine=b\n");
    let launcher = desk.start(&line);
    desk.await_progress(2);
    signal(launcher.0.id(), Signal::TERM);
    desk.assert_ends(launcher, 143);

    desk.write("hosts", "c machine=c\nd machine=d\n");
    desk.assert_refuses(&line, &["cannot resume"]);
    desk.write("hosts", "c machine=c\nb machine=b\n");
    // The job remembers where its checkpoints are.
    let launcher = desk.start(&line.replace("--store disk", ""));
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
}

#[test]
fn a_paused_launcher_is_fenced_off_from_the_shared_stores() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    desk.write("hosts", "a[1-3]\n");
    let old = desk.start(&run(&sshd, ACCOUNTS));
    desk.await_progress(3);
    desk.checkpoint();
    signal(old.0.id(), Signal::STOP);
    desk.write("hosts", "b[1-2]\n");
    let resume = run(&sshd, ".tessellate/*").replacen("run", "resume", 1);
    let new = desk.start(&resume);
    let noted = || std::fs::read_to_string(desk.job_dir().unwrap().join("status.json")).unwrap();
    let mine = format!("\"launcher_pid\":{},", new.0.id());
    eventually("the takeover", || noted().contains(&mine).then_some(()));
    desk.await_progress(2);
    signal(old.0.id(), Signal::TERM);
    signal(old.0.id(), Signal::CONT);
    desk.assert_ends(old, 125);
    desk.checkpoint();
    signal(desk.pids(1)[WORKER], Signal::KILL);
    eventually("a recovery", || (desk.status()["recoveries"] == 1).then_some(()));
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(new, 0);
}

#[test]
fn a_busy_assembler_that_is_cut_short_again_and_again_gives_the_native_answer() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    desk.simulate_reads("-g 40k");
    let sources = repository().join("workloads/standin");
    desk.succeed(&format!("make -C {} OUT=$PWD/bin", sources.display()));
    let standin = "standin --profile lean --threads 4 reads/g_1.fq reads/g_2.fq -o";
    desk.succeed(&format!("{standin} native.fa"));
    let options = format!("--placement spread --checkpoint-every 50ms -- {standin} ours.fa");
    let mut rng = rand::rng();
    for round in 0.. {
        desk.write("hosts", &format!("r{round}n[1-{}] slots=1\n", rng.random_range(3..6)));
        let mut launcher = desk.start(&run(&sshd, &options));
        let pid = launcher.0.id();
        let mut has_ended = || launcher.0.try_wait().unwrap().is_some();
        let runs = |status: Value| status["launcher_pid"] == pid && status["state"] == "running";
        eventually("the job to run", || (has_ended() || runs(desk.status())).then_some(()));
        let daemon = desk.status()["nodes"][rng.random_range(0..3)]["pids"][DAEMON].as_i64();
        if round == 6 || has_ended() {
            assert!(round > 0, "it is too small to be cut short");
            desk.assert_ends(launcher, 0);
            break;
        }
        sleep(Duration::from_millis(rng.random_range(0..200)));
        if let Some(daemon) = daemon.filter(|_| rng.random()) {
            let _ = kill_process(Pid::from_raw(daemon as i32).unwrap(), Signal::KILL);
            sleep(Duration::from_millis(rng.random_range(0..500)));
        }
        desk.signal_every_process(Signal::TERM);
        let status = eventually("the launcher to exit", || launcher.0.try_wait().unwrap());
        desk.await_no_process();
        if status.success() {
            break;
        }
        desk.assert_ends(launcher, 143);
    }
    assert_eq!(desk.read("ours.fa"), desk.read("native.fa"));
}

#[test]
fn no_signal_leaves_strays() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    desk.write("hosts", "a\nb\n");
    let start = || desk.start(&run(&sshd, ACCOUNTS));
    desk.assert_no_signal_leaves_strays(2, start);

    desk.succeed("rm log");
    let launcher = start();
    desk.await_progress(2);
    kill_process_group(Pid::from_child(&launcher.0), Signal::INT).unwrap();
    desk.assert_ends(launcher, 130);
    desk.await_no_process();
}

#[test]
fn each_likely_mistake_gets_a_line() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    let line = run(&sshd, "true");
    desk.assert_refuses(&line, &["host file hosts", "No such file"]);
    desk.write("hosts", "a\nb:4 8\n");
    desk.assert_refuses(&line, &["line 2", "slots="]);
    desk.write("hosts", "a\nb\n");
    desk.assert_refuses(&line.replace("/user ", "/host "), &["cannot use a", "ssh-copy-id"]);
    desk.assert_refuses(&line.replace("'ssh ", "'ssh -p 1 "), &["cannot reach a", "leave it out"]);
    desk.assert_refuses(&line.replace("'ssh ", "'hss "), &["cannot run hss", "PATH"]);

    // An ssh to hosts that see other files than we do.
    let elsewhere = |script: &str| {
        desk.write("elsewhere", script);
        "tessellate run --ssh 'bash elsewhere' --hostfile hosts true"
    };
    desk.assert_refuses(elsewhere("exec /elsewhere/tessellate"), &["at the same path"]);
    let unshared = elsewhere("rm -f .tessellate/*/probe-*; exec tessellate hired-node");
    desk.assert_refuses(unshared, &["all nodes share", "--store"]);
    let unlocked =
        "cd .tessellate/*; for f in probe-*; do rm $f; : > $f; done; exec tessellate hired-node";
    desk.write("hosts", "a\n");
    let unlocked = elsewhere(unlocked).replace(" true", " --checkpoint-every 1m true");
    desk.assert_refuses(&unlocked, &["locks in", "--store"]);
    desk.await_no_process();
}

#[test]
fn the_doctor_examines_each_host_in_the_file() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    let doctor = run(&sshd, "--store disk > out").replacen("run", "doctor", 1);
    desk.write("hosts", "a[1-2]\nb slots=1\n");
    desk.succeed(&doctor);
    let out = desk.read("out");
    assert_eq!(out.lines().filter(|line| line.contains(" us ")).count(), 3, "{out}");
    assert!(out.contains("b: has only 1 ") && out.contains("need stores on two machines"), "{out}");
    desk.await_no_process();
}

#[test]
fn stopped_jobs_are_found_listed_and_mentioned() {
    if Sshd::is_missing() {
        return;
    }
    let (desk, sshd) = (Desk::new(), Sshd::start());
    desk.write("hosts", "a\nb\n");
    let launcher = desk.start(&run(&sshd, "sleep 1000"));
    let is_running = || desk.shell("tessellate checkpoint .tessellate").status().unwrap().success();
    eventually("a checkpoint", || is_running().then_some(()));
    signal(launcher.0.id(), Signal::TERM);
    desk.assert_ends(launcher, 143);
    desk.succeed("tessellate status .tessellate | grep ^stopped");
    desk.assert_refuses("tessellate top", &["no job is running", "squeue", "--job-dir"]);

    let _launcher = desk.start(&run(&sshd, "sleep 999 2> said"));
    let greeting = "running on 2 nodes (a,b)";
    eventually("its nodes", || desk.read("said").contains(greeting).then_some(()));
    let said = desk.read("said");
    assert!(said.contains("afresh, since the command has `999` where it had `1000`"), "{said}");
    // From anywhere, and without a name where only one job suits.
    desk.succeed(
        "cd /; test $(tessellate jobs | grep -cE '^(stopped|running) .* a,b .* sleep') = 2",
    );
    desk.succeed("cd /; tessellate top | grep 'sleep  running on 2 nodes'");
    desk.assert_refuses("tessellate status", &["any of 2 jobs"]);
    desk.succeed("tessellate jobs --remove-older-than 1h; tessellate jobs | grep ^stopped");
    desk.succeed("tessellate jobs --remove-older-than 0s | grep -c removed | grep -x 1");
    desk.succeed("tessellate status | grep ^running; test $(ls .local/state/*/jobs | wc -l) = 1");
}
