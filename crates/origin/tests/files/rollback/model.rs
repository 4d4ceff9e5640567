//! Random calls, checkpoints and failures, against a model that never fails.
//!
//! The model is an origin without checkpoints, in a directory of its own, that makes only the calls
//! that survived. `ROLLBACK_SEEDS=FIRST..END` picks other runs, or more.

use std::time::SystemTime;

use rand::prelude::*;

use super::tree::{act, identities, plant, survey, times};
use super::*;

const STEPS: usize = 150;

struct Run {
    rng: StdRng,
    job: Job,
    model: Guest,
    calls: Vec<u64>,
    /// As of the last checkpoint: how many calls there had been, and the files' times.
    committed: (usize, Vec<(PathBuf, SystemTime)>),
    /// The same, of what tells files apart.
    identities: Option<Vec<((u32, u32), u64)>>,
}

impl Run {
    fn new(seed: u64) -> Run {
        // From another file system, old data can be kept only by copying it.
        let undo =
            if seed.is_multiple_of(2) { TempDir::new() } else { TempDir::new_in("/dev/shm") };
        let mut job = Job::prepare(undo.unwrap());
        plant(job.home.path());
        job.resume(Vec::new()).unwrap();
        let committed = (0, times(&job));
        Run {
            rng: StdRng::seed_from_u64(seed),
            job,
            model: model(&[]),
            calls: Vec::new(),
            committed,
            identities: None,
        }
    }

    fn call(&mut self) {
        let seed = self.rng.random();
        self.calls.push(seed);
        let outcome = act(&self.job, seed);
        println!("{outcome}");
        assert_eq!(outcome, act(&self.model, seed));
    }

    fn checkpoint(&mut self) {
        let state = (self.calls.len(), times(&self.job));
        let known = identities(&self.job);
        let cut = self.job.origin.cut().unwrap();
        println!("cut");
        self.job.store.started += 1;
        (0..self.rng.random_range(0..4)).for_each(|_| self.call());
        let saved = if self.rng.random_ratio(1, 10) { None } else { cut.save(self).ok() };
        let Some(image) = saved else { return };
        (0..self.rng.random_range(0..4)).for_each(|_| self.call());
        let fate = self.rng.random_range(0..6);
        if fate > 0 {
            println!("recorded");
            self.job.record(&image);
            (self.committed, self.identities) = (state, Some(known));
            if fate > 1 { self.job.origin.committed(&image) } else { self.fail() }
        }
    }

    fn fail(&mut self) {
        let how = self.rng.random_range(0..5);
        println!("failure {how}");
        match how {
            0 => self.job.recover().unwrap(),
            1 => self.job.resume(Vec::new()).unwrap(),
            2 => {
                let old = self.job.take_over(Vec::new());
                (0..20).for_each(|_| println!("stale {}", act(&old, self.rng.random())));
                old.origin.retire();
            }
            _ => self.fail_while_restoring(how == 3),
        }
        self.calls.truncate(self.committed.0);
        self.model.origin.retire();
        self.model = model(&self.calls);
        self.compare();
        assert_eq!(times(&self.job), self.committed.1);
        self.identities.as_ref().inspect(|&known| assert_eq!(&identities(&self.job), known));
    }

    /// Taking its fence away stops a restore dead, at whatever change it had reached.
    fn fail_while_restoring(&mut self, by_store: bool) {
        let fence = self.job.undo.path().join(format!("epoch-{}", self.job.epoch + 1));
        let delay = Duration::from_micros(self.rng.random_range(0..2000));
        self.job.store.reads_left = by_store.then(|| self.rng.random_range(0..6));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                eventually(|| fence.is_dir());
                std::thread::sleep(delay);
                (!by_store).then(|| fs::remove_dir(&fence))
            });
            println!("first attempt: {:?}", self.job.recover().map_err(|it| it.to_string()));
        });
        self.job.store.reads_left = None;
        if self.rng.random() { self.job.recover() } else { self.job.resume(Vec::new()) }.unwrap();
    }

    fn compare(&self) {
        let [found, expected] = [survey(&self.job), survey(&self.model)];
        assert!(found == expected, "found {found:#?}, expected {expected:#?}");
    }
}

/// The guest goes on between any two blocks, and the store may fail.
impl Sink for Run {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        (0..self.rng.random_range(0..3)).for_each(|_| self.call());
        if self.rng.random_ratio(1, 30) {
            return Err(io::Error::other("the disk is full"));
        }
        self.job.store.append(bytes)
    }
}

fn model(calls: &[u64]) -> Guest {
    let guest = Guest::new();
    plant(guest.home.path());
    calls.iter().for_each(|&seed| drop(act(&guest, seed)));
    guest
}

#[test]
fn files_return_to_the_last_checkpoint_whatever_fails() {
    let seeds = std::env::var("ROLLBACK_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("ROLLBACK_SEEDS={seed}..{}", seed + 1);
        let mut run = Run::new(seed);
        for _ in 0..STEPS {
            match run.rng.random_range(0..20) {
                0 => run.checkpoint(),
                1 => run.fail(),
                _ => run.call(),
            }
        }
        run.compare();
        run.model.origin.retire();
        run.job.origin.commit_exit().unwrap();
        assert_eq!(fs::read_dir(run.job.undo.path()).unwrap().count(), 1);
        assert_fails(run.job.resume(Vec::new()), "already ended");
    }
}

#[test]
fn the_store_holds_at_most_twice_the_data_and_one_round_of_changes() {
    const BLOCK: usize = 256 << 10;
    let mut job = Job::start(Vec::new());
    let fd = job.make("table", b"");
    // Each round leaves one more block behind, which would pin its whole segment.
    for round in 0..32 {
        for index in round..32 {
            let (at, bytes) = (Position::At((index * BLOCK) as u64), vec![round as u8 + 1; BLOCK]);
            job.number(FileCall::Write { fd, at, bytes: bytes.into(), total: BLOCK as u64 })
                .unwrap();
        }
        job.checkpoint();
        assert!(job.store.size() <= 3 * 32 * BLOCK, "round {round}");
    }
    job.checkpoint();
    let before = job.store.segments.clone();
    job.checkpoint();
    assert!(job.store.segments == before, "nothing changed, so nothing is saved");
}

#[test]
fn files_that_are_deleted_while_a_checkpoint_is_saved_are_in_it() {
    let mut job = Job::start(Vec::new());
    let names = Vec::from_iter((0..100).map(|number| number.to_string()));
    for name in &names {
        job.number(FileCall::Close(job.make(name, name.as_bytes()))).unwrap();
    }
    let cut = job.origin.cut().unwrap();
    names.iter().for_each(|name| assert_eq!(job.remove(name), Ok(0)));
    let image = cut.save(&mut job.store).unwrap();
    job.record(&image);
    job.recover().unwrap();
    names.iter().for_each(|name| assert_eq!(&job.text(name), name));
}

/// The file system gives a deleted file's number to the next, at least if it is ext4.
#[test]
fn a_file_of_somebody_elses_is_not_taken_for_the_one_that_had_its_number() {
    let mut job = Job::start(Vec::new());
    job.number(FileCall::Close(job.make("ours", b"scratch"))).unwrap();
    job.checkpoint();
    fs::remove_file(job.at("ours")).unwrap();
    job.put(job.create("theirs", b"precious"), b"spoilt");
    job.recover().unwrap();
    assert_eq!([job.text("ours"), job.text("theirs")], ["scratch", "precious"]);
}

#[test]
fn an_open_file_that_somebody_renamed_returns_under_its_new_name() {
    let mut job = Job::start(Vec::new());
    let fd = job.make("log", b"one");
    fs::rename(job.at("log"), job.at("log.1")).unwrap();
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    job.put(fd, b"two");
    assert_eq!(job.content("log.1"), b"onetwo");
}

#[test]
fn a_damaged_checkpoint_destroys_nothing() {
    let mut job = Job::start(Vec::new());
    let fd = job.create("old", b"the only copy");
    job.put(fd, b"T");
    job.checkpoint();
    job.put(fd, b"HE only copy, and more");
    let rename = Change::Rename { from: path("old"), to: path("new"), flags: 0 };
    job.number(FileCall::Change(rename)).unwrap();
    job.store.reads_left = Some(0);
    assert_fails(job.recover(), "the store has gone");
    assert_eq!(fs::read(job.at("new")).unwrap(), b"THE only copy, and more");
}

#[test]
fn what_the_job_wrote_comes_back_without_the_disk_or_the_log() {
    let mut job = Job::start(Vec::new());
    job.number(FileCall::Change(Change::MakeDirectory { path: path("out"), mode: 0o755 })).unwrap();
    let fd = job.make("out/contigs", b"ACGT");
    job.checkpoint();
    job.kill_launcher();
    fs::remove_dir_all(job.at("out")).unwrap();
    fs::remove_dir_all(job.undo.path()).unwrap();
    assert_fails(job.resume(Vec::new()), "--keep-new-files");
    assert!(!job.at("out").exists());
    job.settings.keep_new_files = true;
    job.resume(Vec::new()).unwrap();
    job.put(fd, b"TT");
    assert_eq!(job.content("out/contigs"), b"ACGTTT");
    assert!(job.heard.has("the undo log is gone"));
}

#[test]
fn without_the_log_a_name_made_after_the_checkpoint_stops_a_resume() {
    let mut job = Job::start(Vec::new());
    job.make("early", b"A");
    job.checkpoint();
    job.make("late", b"C");
    job.make("odd, ", b"G");
    job.kill_launcher();
    fs::remove_dir_all(job.undo.path()).unwrap();
    assert_fails(job.resume(Vec::new()), "/late");
    assert_fails(job.resume(Vec::new()), r"/odd\x2c\x20'");
    job.settings.keep_new_files = true;
    job.resume(Vec::new()).unwrap();
}

#[test]
fn a_write_to_a_file_with_unknown_links_is_undone_under_all_of_them() {
    let mut job = Job::start(Vec::new());
    let fd = job.create("one", b"old");
    fs::hard_link(job.at("one"), job.at("other")).unwrap();
    job.put(fd, b"new");
    job.recover().unwrap();
    assert_eq!(job.content("other"), b"old");
    job.put(job.open("one", libc::O_WRONLY).unwrap(), b"NEW");
    assert_eq!(job.content("other"), b"NEW");
    // A launcher that may wake could write there too.
    let _paused = job.guest.take();
    job.heard = Heard::default();
    assert_fails(job.resume(Vec::new()), "has other hard links");
}

#[test]
fn a_record_from_a_launcher_that_woke_late_is_not_believed() {
    let mut job = Job::start(Vec::new());
    job.make("opens the log", b"");
    let old = job.take_over(Vec::new());
    job.make("new", b"");
    fs::write(job.at("input"), b"data").unwrap();
    let chmod = Change::Mode { subject: named("input"), mode: 0o600 };
    assert!(old.number(FileCall::Change(chmod)).is_err());
    job.put(job.open("input", libc::O_WRONLY).unwrap(), b"DATA");
    job.recover().unwrap();
    assert_eq!(job.content("input"), b"data");
    assert!(!job.at("new").exists());
}
