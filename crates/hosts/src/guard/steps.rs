//! What a script may not do to an unfinished job's files, whatever its text seemed to say.

use std::path::{Path, PathBuf};
use std::{env, fs};

use tessellate_overseer::Footprint;
use tessellate_sys::child::{Sighting, Use};

use super::family::words;
use super::say;
use crate::slurm;

pub enum Misstep {
    /// It would take half an output for the whole, and has therefore gone past the run.
    Uses(PathBuf),
    /// It would remove an input. That may only be tidying up, before a requeue.
    Removes(PathBuf),
}

pub struct Rules<'a> {
    pub files: &'a Footprint,
    /// The script's and the run's, which anyone may read.
    pub logs: &'a [PathBuf],
}

impl Rules<'_> {
    /// `seen` is all that one call will do.
    pub fn judge_call(&self, seen: &[Sighting]) -> Option<Misstep> {
        let first = seen.first()?;
        let (path, is_rename) = (Path::new(&first.path), seen.len() > 1);
        match first.usage {
            Use::Read => self.half_output(path).map(Misstep::Uses),
            Use::Write | Use::Make => {
                let is_result = || {
                    let is_log = path.canonicalize().is_ok_and(|it| self.logs.contains(&it));
                    !is_log && !path.starts_with("/dev") && (path.is_file() || !path.exists())
                };
                (self.files.is_in_shell && is_result()).then(|| Misstep::Uses(path.into()))
            }
            Use::Replace => {
                let name = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
                if is_rename && self.files.has_output_at(&name) && !self.logs.contains(&name) {
                    return Some(Misstep::Uses(name));
                }
                (self.files.has_input(&name) && !is_staged(&name)).then_some(Misstep::Removes(name))
            }
            Use::Seek | Use::List | Use::Signal => None,
        }
    }

    /// Another run cannot be followed. A retry names each output as the first attempt did.
    pub fn judge_run(&self, launcher: i32) -> Option<Misstep> {
        let (words, cwd) = (words(launcher), PathBuf::from(format!("/proc/{launcher}/cwd")));
        let mut new = words.windows(2).filter(|it| !self.files.has_phrase(it));
        new.find_map(|it| self.half_output(&cwd.join(&it[1]))).map(Misstep::Uses)
    }

    fn half_output(&self, path: &Path) -> Option<PathBuf> {
        let name = path.canonicalize().ok()?;
        (self.files.has_output_at(&name) && name.is_file() && !self.logs.contains(&name))
            .then_some(name)
    }
}

/// The files that a script has made since it left a run unfinished.
#[derive(Default)]
pub struct NewFiles(Vec<PathBuf>);

impl NewFiles {
    pub fn note(&mut self, seen: &[Sighting]) {
        if let [Sighting { usage: Use::Write | Use::Make, path, .. }] = seen
            && fs::symlink_metadata(path).is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound)
        {
            self.0.push(path.into());
        }
    }

    /// For a script that has gone past its run. By such a file, the next submission would skip a step.
    pub fn remove_empty(&mut self) {
        self.0.retain(|it| it.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == 0));
        if !self.0.is_empty() && !slurm::is_requeued() {
            for name in self.0.drain(..).filter(|it| fs::remove_file(it).is_ok()) {
                say(format_args!(
                    "removed the empty {}, which came after the unfinished run",
                    name.display()
                ));
            }
        }
    }
}

/// The next submission makes its own copy of such a one.
fn is_staged(name: &Path) -> bool {
    let scratch = env::var_os("TMPDIR").and_then(|it| Path::new(&it).canonicalize().ok());
    scratch.is_some_and(|it| name.starts_with(it))
}
