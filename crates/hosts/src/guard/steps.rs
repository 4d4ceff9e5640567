//! What a script may not do to an unfinished job's files, whatever its text seemed to say.

use std::env;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tessellate_overseer::Footprint;
use tessellate_sys::child::{Sighting, Use};

use super::family::{stat, words};

pub enum Misstep {
    /// It would take half an output for the whole, and has therefore gone past the run.
    Uses(PathBuf),
    /// It would remove an input.
    Removes(PathBuf),
}

pub struct Rules<'a> {
    pub files: &'a Footprint,
    /// The script's and the run's, which anyone may read.
    pub logs: &'a [PathBuf],
    /// The launcher and its ancestors, each with when it began.
    pub line: &'a [(i32, SystemTime)],
}

impl Rules<'_> {
    /// `seen` is all that one call will do.
    pub fn judge_call(&self, seen: &[Sighting]) -> Option<Misstep> {
        let first = seen.first()?;
        let (path, is_rename) = (Path::new(&first.path), seen.len() > 1);
        match first.usage {
            Use::Read => self.half_output(path).map(Misstep::Uses),
            Use::Replace => {
                let name = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
                if is_rename && self.files.has_output_at(&name) && !self.logs.contains(&name) {
                    return Some(Misstep::Uses(name));
                }
                (self.files.has_input(&name) && !is_staged(&name) && !self.is_of_failed_step(&name))
                    .then_some(Misstep::Removes(name))
            }
            Use::Write | Use::Make | Use::Seek | Use::List | Use::Signal | Use::Reach => None,
        }
    }

    /// Another run cannot be followed. A retry names each output as the first attempt did.
    pub fn judge_run(&self, launcher: i32) -> Option<Misstep> {
        let (words, cwd) = (words(launcher), PathBuf::from(format!("/proc/{launcher}/cwd")));
        let mut new = words.windows(2).filter(|it| !self.files.has_phrase(it));
        new.find_map(|it| self.half_output(&cwd.join(&it[1]))).map(Misstep::Uses)
    }

    /// Whether the very command that has ended with the run had made it. An engine clears such a file
    /// away, and its retry makes it again.
    fn is_of_failed_step(&self, name: &Path) -> bool {
        let began = self.line.iter().take_while(|it| stat(it.0).is_none()).last();
        let made = name.symlink_metadata().and_then(|it| it.created().or(it.modified()));
        began.zip(made.ok()).is_some_and(|(began, made)| made >= began.1)
    }

    fn half_output(&self, path: &Path) -> Option<PathBuf> {
        let name = path.canonicalize().ok()?;
        (self.files.has_output_at(&name) && name.is_file() && !self.logs.contains(&name))
            .then_some(name)
    }
}

/// The next submission makes its own copy of such a one.
fn is_staged(name: &Path) -> bool {
    let scratch = env::var_os("TMPDIR").and_then(|it| Path::new(&it).canonicalize().ok());
    scratch.is_some_and(|it| name.starts_with(it))
}
