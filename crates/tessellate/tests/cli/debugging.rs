//! A program that crashes or hangs leaves what its vendor will ask for.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{Resource, getrlimit};
use tempfile::TempDir;
use tessellate_harness::{Build, Outcome, Run, Status, lacks};

use crate::support::{
    NoPanicIn, Owned, TESSELLATE, assert_one_line, eventually, guest, source, tessellate,
};

const SPREAD: [&str; 6] = ["--nodes", "3", "--placement", "spread", "--job-dir", "job"];

fn mishap(how: &str, mebibytes: u32, options: &[&str]) -> Run {
    let run = Run::native(guest("mishap")).args([how, &mebibytes.to_string()]);
    run.under_tessellate(SPREAD.iter().chain(options))
}

fn with_core_limit(run: Run, blocks: &str) -> Outcome {
    let script = format!("ulimit -Sc {blocks} && exec \"$@\"");
    run.behind(Run::native("bash").args(["-c", &script, "-"])).finish().unwrap()
}

fn core_of(outcome: &Outcome) -> Option<PathBuf> {
    let mut all = fs::read_dir(outcome.directory()).unwrap().map(|it| it.unwrap().path());
    all.find(|it| it.file_stem().is_some_and(|it| it == "core"))
}

fn cannot_open_cores() -> bool {
    let is_limited = getrlimit(Resource::Core).maximum.is_some();
    is_limited.then(|| eprintln!("skipped: cores have a hard limit"));
    is_limited || lacks(&["gdb"])
}

fn gdb(core: &Path, commands: &[&str]) -> String {
    let mut gdb = Command::new("gdb");
    gdb.args(["-nx", "-batch"]).args(commands.iter().flat_map(|it| ["-ex", it]));
    let output = gdb.arg(guest("mishap")).arg(core).env("DEBUGINFOD_URLS", "").output().unwrap();
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

fn is_in_order(text: &str, words: &[&str]) -> bool {
    words.iter().try_fold(text, |rest, word| Some(rest.split_once(word)?.1)).is_some()
}

#[track_caller]
fn assert_in_order(text: &str, words: &[&str]) {
    assert!(is_in_order(text, words), "{words:?} not in {text}");
}

#[test]
fn a_crash_is_named_in_one_line_and_in_the_status() {
    let crashes: [(_, _, &[_]); 4] = [
        ("segv", 139, &["SIGSEGV in thread", "for address 0x18, at extend_contig"]),
        ("abort", 134, &["SIGABRT in thread", "libc.so", "called from check_overlap"]),
        ("overflow", 139, &["SIGSEGV in thread", "at descend"]),
        ("wild", 139, &["for address 0x18, at 0x18", "called from assemble"]),
    ];
    for (how, status, words) in crashes {
        let outcome = with_core_limit(mishap(how, 1, &[]), "0");
        assert_eq!((outcome.status, &*outcome.stdout), (Status::Exited(status), "ready\n"));
        assert_one_line(&outcome.stderr, words);
        assert_eq!(core_of(&outcome), None);
        let shown = tessellate([Path::new("status"), &outcome.directory().join("job")]).stdout;
        assert!(shown.starts_with("crashed, "), "{shown}");
        assert_in_order(&shown, &["#0", if how == "overflow" { "descend" } else { "assemble" }]);
    }
}

#[test]
fn an_exit_with_a_crashs_status_is_none() {
    let outcome = with_core_limit(mishap("exit", 1, &[]), "hard");
    assert_eq!((outcome.status, &*outcome.stderr), (Status::Exited(139), ""), "{outcome}");
    assert_eq!(core_of(&outcome), None);
}

#[test]
fn a_program_that_forbids_cores_leaves_none() {
    let outcome = with_core_limit(mishap("secret", 1, &[]), "hard");
    assert_one_line(&outcome.stderr, &["SIGSEGV"]);
    assert_eq!(core_of(&outcome), None);
}

#[test]
fn gdb_finds_every_thread_and_a_heap_that_fits_no_node() {
    if cannot_open_cores() {
        return;
    }
    let runs: [(_, &[_]); 3] = [
        ("segv", &["--memory-per-node", "48M"]),
        ("abort", &["--checkpoint-every", "never"]),
        ("abort", &["--checkpoint-every", "50ms", "--migrate-every", "5ms"]),
    ];
    for (how, options) in runs {
        let outcome = with_core_limit(mishap(how, 64, options), "unlimited");
        let core = core_of(&outcome).unwrap_or_else(|| panic!("{outcome}"));
        assert!(
            outcome.stderr.ends_with(&format!("its core is {}\n", core.display())),
            "{outcome}"
        );
        assert_eq!(core.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let words = [0, 3 << 20, 5 << 20, (8 << 20) - 512];
        let print = format!(
            "printf \"heap{}\\n\"{}",
            " %ld".repeat(4),
            words.map(|it| format!(", heap[{it}]")).concat()
        );
        let seen = gdb(&core, &["bt", &print, "thread apply all bt"]);
        let (signal, place) =
            if how == "segv" { ("SIGSEGV", "extend_contig") } else { ("SIGABRT", "check_overlap") };
        let heap = format!("heap{}\n", words.map(|it| format!(" {}", it + 7)).concat());
        assert_in_order(&seen, &[signal, place, "assemble", &heap, "Thread 5 "]);
        assert_in_order(&seen, &[&heap, " in main "]);
        assert_eq!(seen.split_once(&heap).unwrap().1.matches("assemble (").count(), 4, "{seen}");
    }
}

#[test]
fn a_core_that_the_limit_cuts_short_has_the_stacks() {
    if cannot_open_cores() {
        return;
    }
    let outcome = with_core_limit(mishap("segv", 64, &[]), "8192");
    assert_one_line(&outcome.stderr, &["cut short: raise `ulimit -c`"]);
    let core = core_of(&outcome).unwrap();
    assert!(core.metadata().unwrap().len() <= 8 << 20);
    assert_eq!(gdb(&core, &["thread apply all bt"]).matches("assemble (").count(), 4);
}

#[test]
fn stacks_are_grouped_and_leave_the_program_as_it_was() {
    let stripped = Build::new(source("mishap")).flags(["-s"]).compile().unwrap();
    for (program, checkpoints) in [(guest("mishap"), "100ms"), (stripped, "never")] {
        let scratch = TempDir::new().unwrap();
        let at = |name| scratch.path().join(name);
        let mut command = Command::new(TESSELLATE);
        command.arg("run").args(SPREAD).args([
            "--migrate-every",
            "20ms",
            "--checkpoint-every",
            checkpoints,
        ]);
        command.arg(&program).args(["poll", "1"]).current_dir(&scratch).stdin(Stdio::null());
        command.stdout(fs::File::create(at("out")).unwrap());
        let _stderr = NoPanicIn(at("err"));
        let mut job = Owned(command.stderr(fs::File::create(at("err")).unwrap()).spawn().unwrap());
        eventually("its start", || (fs::read(at("out")).unwrap() == b"ready\n").then_some(()));
        let offset = &format!("{}+0x", program.file_name().unwrap().display());
        let expected: &[&str] = match checkpoints {
            "never" => &["2 threads", "pthread_mutex_lock", offset, offset, "libc.so"],
            _ => &["on_signal", "raise", "assemble", "2 threads", "mutex_lock", "await_reads"],
        };
        // Some may not have got there yet, and then they stay.
        eventually("two threads at the lock", || {
            let outcome = tessellate([Path::new("stacks"), &at("job")]);
            assert!(outcome.succeeded(), "{outcome}");
            let counts = outcome.stdout.lines().filter_map(|it| it.split_once(" thread"));
            let are_grouped = counts.map(|it| it.0).eq(["1", "1", "1", "2"]);
            (are_grouped && is_in_order(&outcome.stdout, expected)).then_some(())
        });
        fs::write(at("go"), "").unwrap();
        assert!(eventually("its end", || job.0.try_wait().unwrap()).success());
        assert_eq!(fs::read_to_string(at("out")).unwrap(), "ready\ndone\n");
    }
}

#[test]
fn a_stuck_job_stops_with_its_stacks_and_can_go_on() {
    for (how, place) in [("spin", " spin"), ("poll", "poll_for_file")] {
        let outcome =
            mishap(how, 1, &["--stop-if-stuck", "3s", "--stdout-is-log"]).finish().unwrap();
        assert_eq!(outcome.status, Status::Exited(124), "{outcome}");
        assert_in_order(&outcome.stderr, &["no progress for 3", place, "stopped at checkpoint"]);
        if how == "poll" {
            fs::write(outcome.directory().join("go"), "").unwrap();
            let job = outcome.directory().join("job");
            let resumed = tessellate([Path::new("resume"), &job, Path::new("--stdout-is-log")]);
            assert!(resumed.succeeded() && resumed.stdout.ends_with("done\n"), "{resumed}");
        }
    }
}

#[test]
fn a_stuck_job_without_checkpoints_halts() {
    let outcome = mishap("poll", 1, &["--stop-if-stuck", "2s", "--checkpoint-every", "never"]);
    let outcome = outcome.finish().unwrap();
    assert_eq!(outcome.status, Status::Exited(125), "{outcome}");
    assert_in_order(&outcome.stderr, &["poll_for_file", "no checkpoints to stop at"]);
}

#[test]
fn a_job_that_only_computes_or_only_reads_is_not_stuck() {
    std::thread::scope(|scope| {
        for how in ["compute", "read"] {
            scope.spawn(move || {
                let outcome = mishap(how, 1, &["--stop-if-stuck", "8s"]).finish().unwrap();
                assert!(outcome.succeeded() && outcome.stdout == "ready\ndone\n", "{outcome}");
            });
        }
    });
}
