//! What a script does that outlasts it.

use std::env;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tessellate_sys::child::{Sighting, Use};
use tessellate_sys::trace::Call;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Command(Vec<String>),
    Change(PathBuf),
    /// By its old name.
    Move(PathBuf),
    /// Only a copy's are noted.
    Write(PathBuf, Vec<u8>),
}

impl Step {
    /// `seen` is all that the call will do.
    pub fn of(call: Call, seen: &[Sighting]) -> Option<Step> {
        if let Call::Native(libc::SYS_execve, [_, list, ..]) = call {
            return texts(seen.first()?.thread, list).map(Step::Command);
        }
        let changes = |it: &&Sighting| matches!(it.usage, Use::Write | Use::Make | Use::Replace);
        let change = seen.iter().find(changes)?;
        let name = Path::new(&change.path);
        if change.usage == Use::Replace && seen.len() > 1 {
            return Some(Step::Move(name.into()));
        }
        let is_in = |places: &[&Path]| name.parent().is_some_and(|it| places.contains(&it));
        // As for a here-document.
        let is_scratch = change.usage != Use::Write
            && is_in(&["/tmp".as_ref(), "/dev/shm".as_ref(), &env::temp_dir()]);
        let is_device = is_in(&["/dev".as_ref(), "/dev/fd".as_ref(), "/proc/self/fd".as_ref()]);
        (!is_scratch && !is_device).then(|| Step::Change(name.into()))
    }

    /// Empty if it is no command.
    pub fn program(&self) -> &str {
        match self {
            Step::Command(words) => words.first().map_or("", |it| stem(it)),
            Step::Change(_) | Step::Move(_) | Step::Write(..) => "",
        }
    }

    /// Whether the two could come from one place in a script.
    pub fn is_like(&self, other: &Step) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
            && self.program() == other.program()
    }

    pub fn file_written(&self) -> Option<&PathBuf> {
        if let Step::Write(name, _) = self { Some(name) } else { None }
    }

    /// Whether it may give that file to somebody, as `mv` does.
    pub fn hands_on(&self, file: &Path) -> bool {
        match self {
            Step::Command(words) => words.iter().any(|it| !it.is_empty() && file.ends_with(it)),
            Step::Move(name) => name == file,
            Step::Change(_) | Step::Write(..) => false,
        }
    }
}

pub fn stem(word: &str) -> &str {
    Path::new(word).file_stem().and_then(|it| it.to_str()).unwrap_or_default()
}

pub fn memory(pid: i32) -> io::Result<File> {
    File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))
}

/// Of a list as `execve` takes.
pub fn texts(pid: i32, list: u64) -> Option<Vec<String>> {
    let memory = memory(pid).ok()?;
    let word = |place| {
        let mut pointer = [0; 8];
        memory.read_exact_at(&mut pointer, place).ok()?;
        Some(String::from_utf8_lossy(&text(&memory, u64::from_ne_bytes(pointer))?).into())
    };
    Some((list..).step_by(8).map_while(word).collect())
}

/// `None` for a null pointer.
pub fn text(mut memory: &File, address: u64) -> Option<Vec<u8>> {
    memory.seek(SeekFrom::Start(address)).ok().filter(|&it| it != 0)?;
    BufReader::new(memory).split(0).next()?.ok()
}
