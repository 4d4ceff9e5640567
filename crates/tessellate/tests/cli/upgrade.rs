//! Jobs that each released binary has left, which `scripts/build-released` builds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tempfile::TempDir;
use tessellate_harness::{EtcdCluster, ensure_no_panic, repository};

use crate::live::signal;
use crate::support::{Owned, TESSELLATE, eventually, guest, is_alive};

const ORIGINALS: [&str; 6] = ["mapped", "early", "late", "appended", "moved", "deleted"];

/// The first whose jobs have all that a repeated command is held to.
const FORMAT_WITH_FACTS: usize = 5;

fn released() -> Vec<PathBuf> {
    released_in(|_| true)
}

fn released_in(is_wanted: impl Fn(usize) -> bool) -> Vec<PathBuf> {
    let list = fs::read_to_string(repository().join("formats/released.txt")).unwrap();
    let cache = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("released");
    let lines = (1..).zip(list.lines().filter(|it| !it.starts_with('#')));
    let commits = lines.filter(|it| is_wanted(it.0)).flat_map(|it| it.1.split(' ').nth(1));
    let (built, missing): (_, Vec<_>) =
        commits.map(|it| cache.join(it)).partition(|it| it.exists());
    if !missing.is_empty() {
        eprintln!(
            "skipped: scripts/build-released has not built every release, which needs the history"
        );
    }
    built
}

struct Job {
    root: TempDir,
    release: PathBuf,
    command: String,
    /// How often Slurm has started its submission again.
    restarts: u32,
}

impl Job {
    fn new(release: PathBuf, options: &str, program: &str) -> Job {
        let command = format!(
            "run --job-dir DIR -n 2 --placement spread --checkpoint-every 1h {options} -- {program}"
        );
        let job = Job { root: TempDir::new().unwrap(), release, command, restarts: 0 };
        fs::create_dir(job.path("")).unwrap();
        job
    }

    /// Killed after a checkpoint, and after the changes that follow it.
    fn of_editor(release: PathBuf, options: &str) -> Job {
        let job = Job::new(release, options, guest("editor").to_str().unwrap());
        ORIGINALS.iter().for_each(|name| job.write(name, "0"));
        let launcher = job.start(&job.release, &job.command);
        job.await_message("waiting for go");
        job.succeed(&job.release, "checkpoint DIR");
        job.write("go", "");
        job.await_message("waiting for stop");
        job.kill(launcher);
        job
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("work").join(name)
    }

    fn directory(&self) -> PathBuf {
        self.path(".tessellate/job")
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// A launcher's output goes to `out`. The messages of the last command are in `../said`.
    fn start(&self, binary: impl AsRef<Path>, line: &str) -> Owned {
        let append =
            |name| File::options().create(true).append(true).open(self.path(name)).unwrap();
        let is_launcher = line.starts_with("run") || line.starts_with("resume");
        let word = |it| if it == "DIR" { self.directory() } else { PathBuf::from(it) };
        let mut command = Command::new(binary.as_ref());
        command.args(line.split_whitespace().map(word)).current_dir(self.path(""));
        command.env("XDG_STATE_HOME", self.root.path().join("state")).stdin(Stdio::null());
        command.env("TESSELLATE_IGNORE", "go:stop");
        command.env("SLURM_JOB_ID", "70001").env("SLURM_RESTART_COUNT", self.restarts.to_string());
        command.stdout(append(if is_launcher { "out" } else { "../said" }));
        Owned(command.stderr(append("../said")).spawn().unwrap())
    }

    /// Returns its status, and what it said.
    fn finish(&self, binary: impl AsRef<Path>, line: &str) -> (i32, String) {
        let before = self.read("../said").len();
        let mut process = self.start(binary, line);
        let status = eventually(line, || process.0.try_wait().unwrap());
        let said = self.read("../said").split_off(before);
        ensure_no_panic(&said).unwrap();
        (status.code().unwrap(), said)
    }

    #[track_caller]
    fn succeed(&self, binary: impl AsRef<Path>, line: &str) -> String {
        let (status, said) = self.finish(binary, line);
        assert_eq!(status, 0, "{line}, after {}: {said}", self.release.display());
        said
    }

    fn await_message(&self, text: &str) {
        eventually(text, || self.read("../said").contains(text).then_some(()));
    }

    /// Returns once its daemons have gone too, and can change nothing more.
    fn kill(&self, launcher: Owned) {
        let tasks = fs::read_dir(format!("/proc/{}/task", launcher.0.id())).unwrap().flatten();
        let lists =
            Vec::from_iter(tasks.flat_map(|it| fs::read_to_string(it.path().join("children"))));
        drop(launcher);
        for child in lists.iter().flat_map(|it| it.split_whitespace()) {
            eventually("a daemon's end", || (!is_alive(child.parse().unwrap())).then_some(()));
        }
    }

    fn assert_edited_once(&self) {
        let names = ["mapped", "early", "late", "appended", "made/moved", "new", "out"];
        assert_eq!(
            names.map(|it| self.read(it)),
            ["3", "2", "1", "01", "0", "1", "first\nsecond\n"]
        );
        // A store that cannot read its ledger only warns.
        assert!(!self.read("../said").contains("damaged"), "{}", self.read("../said"));
        assert!(!self.path("moved").exists() && !self.path("deleted").exists());
    }
}

fn contents(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap() {
            it if it.is_dir() => all.extend(contents(&entry.path())),
            it if it.is_file() => drop(all.insert(entry.path(), fs::read(entry.path()).unwrap())),
            _ => {}
        }
    }
    all
}

#[test]
fn the_same_command_is_refused_and_resume_undoes_the_files() {
    for release in released_in(|format| format < FORMAT_WITH_FACTS) {
        let job = Job::of_editor(release, "");
        let before = contents(&job.path(""));
        let (status, said) = job.finish(TESSELLATE, &job.command);
        assert!(
            status == 125 && said.contains("earlier release") && said.contains("resume"),
            "{said}"
        );
        job.succeed(TESSELLATE, "status DIR");
        let after = contents(&job.path(""));
        let changed =
            before.keys().chain(after.keys()).filter(|it| before.get(*it) != after.get(*it));
        assert_eq!(Vec::from_iter(changed), [] as [&Path; 0]);

        // This one takes no checkpoint, so the next finds logs of two formats.
        job.write("../said", "");
        let launcher = job.start(TESSELLATE, "resume DIR");
        job.await_message("waiting for stop");
        job.kill(launcher);
        job.write("stop", "");
        job.succeed(TESSELLATE, "resume DIR");
        job.assert_edited_once();
    }
}

#[test]
fn the_same_command_goes_on_from_a_release_that_noted_all_facts() {
    for release in released_in(|format| format >= FORMAT_WITH_FACTS) {
        let job = Job::of_editor(release, "");
        // This one takes no checkpoint, so the next finds logs of two formats.
        job.write("../said", "");
        let launcher = job.start(TESSELLATE, &job.command);
        job.await_message("waiting for stop");
        job.kill(launcher);
        job.write("stop", "");
        assert!(job.succeed(TESSELLATE, &job.command).contains("going on from checkpoint 1"));
        job.assert_edited_once();
    }
}

#[test]
fn a_requeue_goes_on() {
    for release in released() {
        let job = Job { restarts: 1, ..Job::of_editor(release, "") };
        job.write("stop", "");
        assert!(job.succeed(TESSELLATE, &job.command).contains("going on from checkpoint 1"));
        job.assert_edited_once();
    }
}

#[test]
fn a_record_in_etcd_is_converted_too() {
    if EtcdCluster::is_missing() {
        return;
    }
    let etcd = EtcdCluster::start(1);
    for (number, release) in released().into_iter().enumerate() {
        let job =
            Job::of_editor(release, &format!("--record {}", etcd.url(&format!("job{number}"))));
        job.write("stop", "");
        job.succeed(TESSELLATE, "resume DIR");
        job.assert_edited_once();
    }
}

#[test]
fn an_old_job_can_be_removed() {
    for release in released() {
        let job = Job::of_editor(release, "");
        let directory = job.directory();
        assert_eq!(job.succeed(TESSELLATE, "remove DIR"), "");
        assert!(!directory.exists());
    }
}

/// The inventory checks that all its state looks as it did.
#[test]
fn state_of_every_kind_outlives_an_upgrade_and_the_next_checkpoint() {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join("inventory-for-upgrade");
    let mut make = Command::new("make");
    make.arg("-sC").arg(repository().join("tests/ledger")).arg(format!("OUT={}", out.display()));
    assert!(make.arg(out.join("inventory")).status().unwrap().success());
    for release in released() {
        let job = Job::new(release, "", &format!("{}/inventory stop", out.display()));
        let await_progress = |launcher: &mut Owned| {
            let reports = || job.read("../said").matches("ledger at").count();
            let wanted = reports() + 30;
            eventually("progress", || {
                assert!(launcher.0.try_wait().unwrap().is_none(), "{}", job.read("../said"));
                (reports() >= wanted).then_some(())
            });
        };
        let mut launcher = job.start(&job.release, &job.command);
        await_progress(&mut launcher);
        job.succeed(&job.release, "checkpoint DIR");
        await_progress(&mut launcher);
        job.kill(launcher);

        let mut launcher = job.start(TESSELLATE, "resume DIR");
        await_progress(&mut launcher);
        signal(launcher.0.id(), Signal::TERM);
        assert_eq!(launcher.0.wait().unwrap().code(), Some(143), "{}", job.read("../said"));
        job.write("stop", "");
        job.succeed(TESSELLATE, "resume DIR");
        assert_eq!(job.read("out"), job.read("journal"));
        for (number, line) in job.read("out").lines().enumerate() {
            assert_eq!(line.split(' ').next(), Some(&*number.to_string()));
        }
    }
}
