//! SIGTERM, a hang-up or Ctrl-C stops a job, and only the same command goes on with it.

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;
use tessellate_harness::{Build, repository};

use super::{ACCOUNTS, Desk};
use crate::live::{DAEMON, WORKER, signal};
use crate::support::eventually;

const JOB: &str = ".tessellate/job";
const RUN: &str = "tessellate run --job-dir .tessellate/job";

fn stop(desk: &Desk, line: &str, nodes: usize) {
    let launcher = crate::support::Owned(desk.shell(line).spawn().unwrap());
    desk.await_progress(nodes);
    signal(desk.launcher(), Signal::TERM);
    desk.assert_ends(launcher, 143);
    desk.await_no_process();
}

#[track_caller]
fn finish(desk: &Desk, line: &str, nodes: usize) {
    let launcher = desk.start(line);
    desk.await_progress(nodes);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
    assert_eq!(desk.read("out"), desk.read("log"));
}

#[test]
fn a_stopped_job_loses_no_work_and_a_finished_one_starts_afresh() {
    let desk = Desk::new();
    for nodes in [3, 2, 4] {
        let launcher = desk.start(&format!("{RUN} -n {nodes} --stats stats {ACCOUNTS} > out"));
        desk.await_progress(nodes);
        // As a workflow engine does it.
        desk.signal_every_process(Signal::TERM);
        desk.assert_ends(launcher, 143);
        assert!(desk.read("stderr").contains("run the same command"), "{}", desk.read("stderr"));
        assert_eq!(desk.status()["state"], "stopped");
        let stats: Value = serde_json::from_str(&desk.read("stats")).unwrap();
        assert_eq!(stats["nodes"].as_array().unwrap().len(), nodes);
        // As one does after that.
        desk.succeed("rm log");
    }
    let launcher = desk.start(&format!("{RUN} -n 2 {ACCOUNTS} > out"));
    desk.await_progress(2);
    assert_eq!(desk.status()["checkpoints_committed"], 3);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
    assert_eq!(desk.read("out"), desk.read("log"));

    desk.assert_ends(desk.start(&format!("{RUN} -n 2 {ACCOUNTS} > out")), 1);
    assert_eq!(desk.read("out"), "wrong file\n");
}

#[test]
fn a_forked_child_stops_and_goes_on_with_its_parent() {
    let desk = Desk::new();
    let watchdog = Build::new(repository().join("tests/guests/watchdog.c")).compile().unwrap();
    desk.install(&watchdog, "watchdog");
    desk.succeed("mkdir cues");
    let line = |nodes| {
        format!(
            "env CUES=cues TESSELLATE_IGNORE=cues/done {RUN} -n {nodes} --placement spread -- watchdog > out"
        )
    };

    let launcher = desk.start(&line(3));
    eventually("the first beats", || desk.path("cues/ready").exists().then_some(()));
    desk.signal_every_process(Signal::TERM);
    desk.assert_ends(launcher, 143);
    desk.await_no_process();

    desk.write("cues/done", "");
    desk.assert_ends(desk.start(&line(2)), 0);
    assert!(desk.read("stderr").contains("going on from checkpoint"), "{}", desk.read("stderr"));
    desk.await_no_process();
}

#[test]
fn no_signal_from_outside_discards_a_checkpoint() {
    let (desk, usual) = (Desk::new(), ACCOUNTS.replace("--stop-on TERM,USR1", ""));
    // The first two stop the job with a checkpoint of their own. The others kill the program.
    let cases = [(&*usual, Signal::HUP, 1), (&usual, Signal::INT, 2)];
    let passed_on = [Signal::HUP, Signal::QUIT, Signal::ALARM].map(|sent| (ACCOUNTS, sent, 2));
    for (options, sent, checkpoints) in cases.into_iter().chain(passed_on) {
        let launcher = desk.start(&format!("{RUN} -n 2 {options} > out"));
        desk.await_progress(2);
        kill_process_group(Pid::from_child(&launcher.0), sent).unwrap();
        desk.assert_ends(launcher, 128 + sent.as_raw());
        let advice = ["resume", "remove"].map(|it| format!("{it} {}", desk.path(JOB).display()));
        assert!(advice.iter().all(|it| desk.read("stderr").contains(it)), "{sent:?}");
        assert_eq!(desk.status()["checkpoints_committed"], checkpoints);
    }
    finish(&desk, &format!("tessellate resume {JOB} > out"), 2);
}

#[test]
fn under_nohup_a_hang_up_changes_nothing() {
    let (desk, usual) = (Desk::new(), ACCOUNTS.replace("--stop-on TERM,USR1", ""));
    let launcher = desk.start(&format!("nohup {RUN} -n 2 {usual} > out"));
    desk.await_progress(2);
    signal(desk.launcher(), Signal::HUP);
    desk.checkpoint();
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
}

#[test]
fn a_terminal_that_hangs_up_does_not_stand_in_the_way_of_going_on() {
    let (desk, usual) = (Desk::new(), ACCOUNTS.replace("--stop-on TERM,USR1", ""));
    let terminal = desk.start(&format!("script -qc 'exec {RUN} -n 2 {usual}' /dev/null"));
    desk.await_progress(2);
    drop(terminal);
    desk.await_no_process();
    assert_eq!(desk.status()["exit_status"], 129);
    finish(&desk, &format!("tessellate resume {JOB} > out"), 2);
}

#[test]
fn another_command_or_input_does_not_go_on_with_it() {
    let desk = Desk::new();
    desk.succeed("echo one > a; echo one > b");
    stop(&desk, &format!("{RUN} -n 2 {ACCOUNTS} < a"), 2);
    for other in ["2 < a", " < b"] {
        desk.assert_refuses(&format!("{RUN} -n 2 {ACCOUNTS}{other}"), &["another command"]);
    }
    desk.write("a", "two\n");
    desk.assert_refuses(&format!("{RUN} -n 2 {ACCOUNTS} < a"), &["a has changed", "remove"]);
}

#[test]
fn a_changed_command_says_which_job_it_does_not_go_on_with() {
    let desk = Desk::new();
    let run = "tessellate run -n 2 --job-dir .tessellate --binary accounts";
    stop(&desk, &format!("{run} {ACCOUNTS}"), 2);
    let stopped = desk.job_dir().unwrap().display().to_string();
    desk.assert_ends(desk.start(&format!("{run} -- accounts")), 1);
    assert!(desk.read("stderr").contains(&format!(" in {stopped}: `tessellate resume")));
}

#[test]
fn a_new_reader_gets_the_whole_output_and_a_log_only_the_rest() {
    let (desk, line) = (Desk::new(), format!("{RUN} -n 2 {ACCOUNTS} | cat > out"));
    // An audit is printed and then logged, and a stop can come between the two.
    let is_all_out = || {
        let (out, log) = (desk.read("out"), desk.read("log"));
        out == log || out == format!("{log}{}\n", desk.audits() + 1)
    };
    stop(&desk, &line, 2);
    assert!(is_all_out());
    stop(&desk, &line, 2);
    assert!(is_all_out() && desk.read("stderr").contains("from its first byte"));
    desk.succeed(&format!("rm {JOB}/undo*/piped-1"));
    let line = line.replace(" > ", " >> ");
    desk.assert_refuses(&line, &["standard output", "--stdout-is-log"]);
    let line = line.replace(" -n ", " --stdout-is-log -n ");
    stop(&desk, &line, 2);
    assert!(is_all_out());
    let pipeline = crate::support::Owned(desk.shell(&line).spawn().unwrap());
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(pipeline, 0);
    assert_eq!(desk.read("out"), desk.read("log"));
}

#[test]
fn piped_input_is_not_taken_to_be_the_same() {
    let desk = Desk::new();
    let program = "bash -c 'read; while :; do echo $REPLY >> log; done'";
    let launcher = desk.start(&format!("{RUN} -n 2 -- {program} < <(echo one)"));
    desk.await_progress(2);
    // The stop takes none, since the pipe has only just ended.
    desk.checkpoint();
    signal(desk.launcher(), Signal::TERM);
    desk.assert_ends(launcher, 143);
    desk.await_no_process();
    desk.assert_refuses(
        &format!("echo two | {RUN} -n 2 -- {program}"),
        &["standard input was a pipe"],
    );
}

#[test]
fn after_a_stop_with_no_checkpoint_new_input_is_read_afresh() {
    let desk = Desk::new();
    let program = "bash -c 'read; while echo $REPLY >> log; [ $REPLY = one ]; do :; done'";
    stop(&desk, &format!("echo one | {RUN} -n 2 -- {program}"), 2);
    // On a slow host, the pipe ended long enough ago for the stop to take one.
    let again = format!("echo two | {RUN} -n 2 -- {program}");
    if desk.status()["checkpoints_committed"] != 0 {
        return desk.assert_refuses(&again, &["standard input was a pipe"]);
    }
    assert!(!desk.path("log").exists(), "the stop did not undo the job's files");
    let resume = format!("echo rest | tessellate resume {JOB}");
    desk.assert_refuses(&resume, &["cannot be read again"]);
    // Once they are undone, they are no longer the job's.
    desk.write("log", "mine\n");
    desk.succeed(&again);
    assert_eq!(desk.read("log"), "mine\ntwo\n");
}

#[test]
fn a_run_that_was_killed_before_any_checkpoint_is_undone_by_the_next() {
    let desk = Desk::new();
    desk.succeed("mkfifo named; echo old | tee log out > doomed");
    let program = "bash -c 'read; read other < named; read old < doomed; : > doomed; \
                   echo $old $other; while echo $REPLY >> log; [ $REPLY = one ]; do :; done'";
    let line = |word| format!("echo {word} > named & echo {word} | {RUN} -n 2 -- {program} >> out");
    let first = crate::support::Owned(desk.shell(&line("one")).spawn().unwrap());
    desk.await_progress(2);
    signal(desk.launcher(), Signal::KILL);
    desk.assert_ends(first, 137);
    desk.succeed(&line("two"));
    assert_eq!([desk.read("log"), desk.read("out")], ["old\ntwo\n", "old\nold two\n"]);
}

#[test]
fn no_checkpoint_holds_the_end_of_an_input_whose_writer_the_signal_killed() {
    const WRITER: &str = "(echo half; sleep 600)";
    let program = "bash -c 'while read -t 0.01 || [ $? != 1 ]; do echo >> log; done < $0; \
                   while :; do echo all >> log; done'";
    for input in [format!("/dev/stdin < <{WRITER}"), format!("named 3< <({WRITER} > named)")] {
        let desk = Desk::new();
        desk.succeed("mkfifo named");
        let run_and_stop = || {
            let launcher = desk.start(&format!("{RUN} -n 2 -- {program} {input}"));
            desk.await_progress(2);
            assert!(!desk.read("log").contains("all"), "{input}");
            kill_process_group(Pid::from_child(&launcher.0), Signal::TERM).unwrap();
            desk.assert_ends(launcher, 143);
            desk.await_no_process();
        };
        run_and_stop();
        // If the stop came before the end, it has hidden that from the program, which must read on.
        if desk.status()["checkpoints_committed"] != 0 {
            run_and_stop();
        }
    }
}

#[test]
fn the_stop_is_reported_on_a_line_of_its_own() {
    let desk = Desk::new();
    stop(&desk, &format!("{RUN} -n 2 -- bash -c 'printf half >&2; exec accounts log' > out"), 2);
    assert!(desk.read("stderr").contains("half\ntessellate: "), "{}", desk.read("stderr"));
}

#[test]
fn a_line_left_open_in_another_file_breaks_none_of_ours() {
    let desk = Desk::new();
    let script = "exec 2> own; printf half >&2; exec accounts log";
    stop(&desk, &format!("{RUN} -n 2 -- bash -c '{script}' > out"), 2);
    assert!(!desk.read("stderr").lines().any(str::is_empty), "{}", desk.read("stderr"));
}

#[test]
fn no_checkpoint_holds_a_child_that_the_signal_killed() {
    let desk = Desk::new();
    let program = "bash -c 'accounts log; while :; do :; done'";
    let launcher = desk.start(&format!("{RUN} -n 2 -- {program}"));
    desk.await_progress(2);
    desk.signal_every_process(Signal::TERM);
    desk.assert_ends(launcher, 143);
    assert_eq!(desk.status()["checkpoints_committed"], 0);
    desk.await_no_process();
    // Nobody knows what the child wrote, so to start afresh could repeat that.
    desk.assert_refuses(&format!("{RUN} -n 2 -- {program}"), &["--rerun-children"]);
}

#[test]
fn a_node_that_is_lost_during_the_stop_leaves_the_last_checkpoint() {
    let (desk, line) = (Desk::new(), format!("{RUN} -n 3 {ACCOUNTS} > out"));
    let launcher = desk.start(&line);
    desk.await_progress(3);
    desk.checkpoint();
    let worker = desk.pids(1)[WORKER];
    signal(worker, Signal::STOP);
    signal(launcher.0.id(), Signal::TERM);
    // The signal has been taken once it is no longer pending.
    let status = || std::fs::read_to_string(format!("/proc/{}/status", launcher.0.id())).unwrap();
    eventually("the signal", || status().contains("ShdPnd:\t0000000000000000").then_some(()));
    signal(worker, Signal::KILL);
    desk.assert_ends(launcher, 143);
    finish(&desk, &line, 3);
}

#[test]
fn a_program_that_fails_during_the_stop_keeps_its_checkpoint() {
    let (desk, line) = (Desk::new(), format!("{RUN} -n 3 {ACCOUNTS} > out"));
    let launcher = desk.start(&line);
    desk.await_progress(3);
    desk.checkpoint();
    // The last checkpoint begins by asking this daemon, and the threads run on meanwhile.
    signal(desk.pids(1)[DAEMON], Signal::STOP);
    signal(launcher.0.id(), Signal::TERM);
    desk.await_progress(3);
    signal(launcher.0.id(), Signal::ALARM);
    desk.assert_ends(launcher, 143);
    finish(&desk, &line, 3);
}

#[test]
fn no_signal_leaves_strays() {
    let desk = Desk::new();
    desk.assert_no_signal_leaves_strays(2, || desk.start(&format!("{RUN} -n 2 {ACCOUNTS}")));
}
