//! The job and another process change the same few files at random, between checkpoints and failures.
//!
//! Each line of the other's is unlike any other. `NEIGHBOUR_SEEDS=FIRST..END` picks other runs, or more.

use std::collections::BTreeSet;
use std::os::unix::fs::{FileExt, PermissionsExt};

use rand::prelude::*;

use super::*;

const NAMES: [&str; 3] = ["a", "b", "c"];
/// Of each line, so that none is ever overwritten in part.
const LINE: usize = 8;
/// In different blocks.
const OFFSETS: [u64; 3] = [0, LINE as u64, 256 << 10];

/// Each file's mode and content.
type Tree = BTreeMap<PathBuf, (u32, Vec<u8>)>;

struct Run {
    rng: StdRng,
    job: Job,
    serial: u32,
    /// The other's lines that the job has cut or deleted since its last checkpoint.
    taken: BTreeSet<Vec<u8>>,
    /// The names that the other has closed to strangers, and that nobody has touched since.
    closed: BTreeSet<&'static str>,
    is_alone: bool,
}

fn others_lines(tree: &Tree) -> BTreeSet<Vec<u8>> {
    let lines = tree.values().flat_map(|(_, bytes)| bytes.chunks(LINE));
    lines.filter(|it| it.starts_with(b"o")).map(Vec::from).collect()
}

fn is_aside(path: &std::path::Path) -> bool {
    path.to_string_lossy().contains("tessellate-set-aside-")
}

impl Run {
    fn tree(&self) -> Tree {
        let places = [self.job.home.path(), self.job.undo.path().parent().unwrap()];
        let paths =
            places.into_iter().flat_map(fs::read_dir).flatten().map(|it| it.unwrap().path());
        let describe = |it: PathBuf| {
            let file = (it.metadata().unwrap().permissions().mode(), fs::read(&it).unwrap());
            (it, file)
        };
        paths.filter(|it| it.is_file()).map(describe).collect()
    }

    fn line(&mut self, author: char) -> Vec<u8> {
        self.serial += 1;
        format!("{author}{:06}\n", self.serial).into()
    }

    fn draw(&mut self) -> ([&'static str; 2], u64) {
        let names = [(); 2].map(|()| *NAMES.choose(&mut self.rng).unwrap());
        self.closed.retain(|it| !names.contains(it));
        (names, *OFFSETS.choose(&mut self.rng).unwrap())
    }

    fn job_acts(&mut self) {
        let (([name, second], offset), line) = (self.draw(), self.line('j'));
        let (act, locks) = (self.rng.random_range(0..6), self.rng.random_ratio(1, 8));
        println!("job: {act} {name} {second} {offset} {locks}");
        let (job, before) = (&self.job, others_lines(&self.tree()));
        let write = |flags, at| {
            let fd = job.open(name, libc::O_RDWR | libc::O_CREAT | flags).unwrap();
            locks.then(|| job.number(FileCall::LockFile { fd, operation: libc::LOCK_EX }).unwrap());
            job.number(FileCall::Write { fd, at, bytes: line.into(), total: LINE as u64 }).unwrap();
            job.number(FileCall::Close(fd))
        };
        let rename = Change::Rename { from: path(name), to: path(second), flags: 0 };
        let _ = match act {
            0 | 1 => write(0, Position::At(offset)),
            2 => write(libc::O_APPEND, Position::Current),
            3 => write(libc::O_TRUNC, Position::Current),
            4 => job.number(FileCall::Change(rename)),
            _ => job.remove(name),
        };
        if act > 1 {
            self.taken.extend(&before - &others_lines(&self.tree()));
        }
    }

    fn other_acts(&mut self) {
        // Longer than a tick of the clock that stamps files.
        std::thread::sleep(Duration::from_millis(11));
        let (([name, second], offset), line) = (self.draw(), self.line('o'));
        let (at, draft, act) =
            (self.job.at(name), self.job.at("draft"), self.rng.random_range(0..7));
        println!("other: {act} {name} {second} {offset} {}", self.serial);
        let open = || fs::File::options().write(true).create(true).truncate(false).open(&at);
        let outcome = match act {
            0 => open().and_then(|it| it.write_all_at(&line, offset)),
            1 => open().and_then(|it| it.write_all_at(&line, it.metadata()?.len())),
            2 => fs::write(&at, line),
            3 => fs::write(&draft, line).and_then(|()| fs::rename(&draft, &at)),
            4 => fs::rename(&at, self.job.at(second)),
            5 => fs::remove_file(&at),
            _ => fs::set_permissions(&at, fs::Permissions::from_mode(0o600)),
        };
        self.closed.extend((act == 6 && outcome.is_ok()).then_some(name));
    }

    fn checkpoint(&mut self) {
        println!("checkpoint");
        self.job.checkpoint();
        self.taken.clear();
        if self.rng.random() {
            let before = self.tree();
            assert!(self.fail() && self.tree() == before, "the checkpoint was not of the files");
        }
    }

    /// Returns whether the job went on at once.
    fn fail(&mut self) -> bool {
        let (before, is_recovery) = (self.tree(), self.rng.random());
        println!("failure: {is_recovery}");
        let inode = |job: &Job, name| fs::metadata(job.at(name)).ok().map(|it| it.created().ok());
        let closed = Vec::from_iter(self.closed.iter().map(|&it| (it, inode(&self.job, it))));
        let outcome = if is_recovery { self.job.recover() } else { self.job.resume(Vec::new()) };
        if let Err(why) = &outcome {
            println!("halt: {why:#}");
            assert!(
                !self.is_alone
                    && ["move it away", "put back what it had", "put that back"]
                        .iter()
                        .any(|it| format!("{why:#}").contains(it)),
                "{why:#}"
            );
            assert!(self.tree() == before, "a refusal changed a file");
            return false;
        }
        let after = self.tree();
        let lost =
            &(&others_lines(&before) | &std::mem::take(&mut self.taken)) - &others_lines(&after);
        assert!(
            lost.is_empty(),
            "{:?}",
            Vec::from_iter(lost.iter().map(|it| it.escape_ascii().to_string()))
        );
        for aside in after.keys().filter(|it| is_aside(it) && !before.contains_key(*it)) {
            assert!(!self.is_alone && self.job.heard.has(aside.to_str().unwrap()), "{aside:?}");
        }
        for (name, _) in closed.into_iter().filter(|(name, was)| inode(&self.job, name) == *was) {
            assert_eq!(after[&self.job.at(name)].0 & 0o077, 0, "{name} is open again");
        }
        self.closed.clear();
        true
    }
}

#[test]
fn what_a_neighbour_writes_stands_or_is_set_aside_or_the_job_halts() {
    let _alone = NO_FORKS.read();
    let seeds = std::env::var("NEIGHBOUR_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("NEIGHBOUR_SEEDS={seed}..{}", seed + 1);
        let (rng, job) = (StdRng::seed_from_u64(seed), Job::start(Vec::new()));
        let (taken, closed) = Default::default();
        let mut run = Run { rng, job, serial: 0, taken, closed, is_alone: seed.is_multiple_of(8) };
        for _ in 0..60 {
            match run.rng.random_range(0..12) {
                0 => run.checkpoint(),
                1 if !run.fail() => break,
                2..5 if !run.is_alone => run.other_acts(),
                _ => run.job_acts(),
            }
        }
        run.job.kill_launcher();
    }
}

#[test]
fn a_file_that_a_rollback_has_rebuilt_keeps_a_neighbours_mode_through_the_next() {
    let _alone = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let fd = job.open("a", libc::O_RDWR | libc::O_CREAT).unwrap();
    let (at, bytes) = (Position::Current, b"j000001\n".to_vec().into());
    job.number(FileCall::Write { fd, at, bytes, total: LINE as u64 }).unwrap();
    job.number(FileCall::Close(fd)).unwrap();
    fs::set_permissions(job.at("a"), fs::Permissions::from_mode(0o644)).unwrap();
    job.checkpoint();
    job.remove("a").unwrap();
    job.recover().unwrap();
    fs::set_permissions(job.at("a"), fs::Permissions::from_mode(0o600)).unwrap();
    for is_recovery in [true, false] {
        if is_recovery { job.recover() } else { job.resume(Vec::new()) }.unwrap();
        assert_eq!(fs::metadata(job.at("a")).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read(job.at("a")).unwrap(), b"j000001\n");
    }
    job.kill_launcher();
}
