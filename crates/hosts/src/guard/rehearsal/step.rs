//! What a script does that outlasts it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use libc::{STDIN_FILENO, STDOUT_FILENO};
use tessellate_sys::child::{Sighting, Use};
use tessellate_sys::trace::Call;

use crate::guard::family::words;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Command(Vec<String>),
    Change(PathBuf),
}

/// The schedulers' words for it.
const REQUEUES: [&str; 5] = ["requeue", "requeuehold", "qrerun", "qresub", "brequeue"];
const SUBMITS: [&str; 3] = ["sbatch", "qsub", "bsub"];

impl Step {
    /// `seen` is all that the call will do.
    pub fn of(call: Call, seen: &[Sighting]) -> Option<Step> {
        if let Call::Native(libc::SYS_execve, [_, list, ..]) = call {
            let memory = memory(seen.first()?.thread).ok()?;
            let word = |place| {
                let mut pointer = [0; 8];
                memory.read_exact_at(&mut pointer, place).ok()?;
                Some(String::from_utf8_lossy(&text(&memory, u64::from_ne_bytes(pointer))?).into())
            };
            return Some(Step::Command((list..).step_by(8).map_while(word).collect()));
        }
        let changes = |it: &&Sighting| matches!(it.usage, Use::Write | Use::Make | Use::Replace);
        let name = Path::new(&seen.iter().find(changes)?.path);
        (name.parent() != Some("/dev".as_ref())).then(|| Step::Change(name.into()))
    }

    /// Whether `pid` goes on with the job by this step, or has the scheduler do so. That needs no
    /// look at the status, since a script can look for the result.
    pub fn comes_back(&self, pid: i32, line: &[i32]) -> bool {
        let Step::Command(command) = self else { return false };
        let has =
            |names: &[&str]| command.iter().any(|it| names.iter().any(|name| stem(it) == *name));
        let is_script = |file: PathBuf| {
            let mut scripts = line[1..].iter().flat_map(|&it| named_files(it, &words(it)));
            scripts.any(|it| have_same_bytes(&it, &file))
        };
        let mut given = named_files(pid, command);
        given.push(format!("/proc/{pid}/fd/{STDIN_FILENO}").into());
        let repeats = |&earlier: &i32| {
            words(earlier).ends_with(command) && surroundings(earlier) == surroundings(pid)
        };
        let ours = words(line[0]).into_iter().next().unwrap_or("tessellate".into());
        command.windows(2).any(|it| stem(&it[0]) == stem(&ours) && it[1] == "resume")
            || has(&REQUEUES)
            || has(&SUBMITS) && given.into_iter().any(is_script)
            || line.iter().any(repeats)
    }
}

fn stem(word: &str) -> &str {
    Path::new(word).file_stem().and_then(|it| it.to_str()).unwrap_or_default()
}

fn named_files(pid: i32, command: &[String]) -> Vec<PathBuf> {
    command.iter().skip(1).map(|it| Path::new(&format!("/proc/{pid}/cwd")).join(it)).collect()
}

/// A scheduler runs a copy of the script.
fn have_same_bytes(a: &Path, b: &Path) -> bool {
    const MOST_SCRIPT_BYTES: u64 = 1 << 20;
    let read = |name: &Path| {
        name.metadata().ok().filter(|it| it.is_file() && it.len() < MOST_SCRIPT_BYTES)?;
        fs::read(name).ok()
    };
    read(a).is_some_and(|it| Some(it) == read(b))
}

/// What tells the next turn of a loop over samples from a retry, if its words are the same.
fn surroundings(pid: i32) -> [Option<PathBuf>; 3] {
    let link = |name: &str| fs::read_link(format!("/proc/{pid}/{name}")).ok();
    let file = |number| {
        let name = link(&format!("fd/{number}"))?;
        // A copy has this in place of a file to write.
        match name.to_str().and_then(|it| it.strip_prefix("/memfd:")?.strip_suffix(" (deleted)")) {
            Some(meant) => link("cwd")?.join(meant).canonicalize().ok(),
            None => Some(name),
        }
    };
    [link("cwd"), file(STDIN_FILENO), file(STDOUT_FILENO)]
}

pub fn memory(pid: i32) -> io::Result<File> {
    File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))
}

/// `None` for a null pointer.
pub fn text(mut memory: &File, address: u64) -> Option<Vec<u8>> {
    memory.seek(SeekFrom::Start(address)).ok().filter(|&it| it != 0)?;
    BufReader::new(memory).split(0).next()?.ok()
}
