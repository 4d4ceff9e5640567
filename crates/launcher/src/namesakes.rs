//! Finds a command's job when that is not under the name which the command now has.
//!
//! A directory's name is a hash of the command, and releases have differed in what they hash. A
//! script may also name a pipe after its process id.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use tessellate_hostfs::scratch;

use crate::job_dir::RECORD;
use crate::record::{self, JobRecord};
use crate::{Recipe, Site, parameters};

/// Returns the directory among these that has the command's unfinished job, and makes `recipe` that
/// job's. Whether it may go on is decided as for any other. `former_instances` are those that earlier
/// releases would have given it.
pub fn find_again(
    directories: Vec<PathBuf>,
    recipe: &mut Recipe,
    site: &mut Site,
    former_instances: &[Vec<u8>],
) -> Option<PathBuf> {
    directories.into_iter().find(|directory| {
        let Some(earlier) = unfinished_in(directory) else { return false };
        let mut candidate = recipe.clone();
        let mut pipes = Vec::new();
        if recipe.script.is_some() && earlier.recipe.instance == recipe.instance {
            pipes = take_names_of_pipes(&earlier.recipe, &mut candidate);
        } else if earlier.lacks_facts
            && (former_instances.contains(&earlier.recipe.instance)
                || may_have_same_place(&earlier.recipe, recipe, site))
        {
            candidate.instance.clone_from(&earlier.recipe.instance);
        }
        let is_same = candidate.identity() == earlier.recipe.identity();
        if is_same {
            (*recipe, site.renamed_pipes) = (candidate, pipes);
        }
        is_same
    })
}

/// The program of an unfinished job, if its release may not have noted which script ran it.
pub fn program_of_unknown_script(directory: &Path) -> Option<PathBuf> {
    let earlier = unfinished_in(directory)?;
    (earlier.lacks_facts && earlier.recipe.script.is_none()).then(|| earlier.recipe.program.into())
}

fn unfinished_in(directory: &Path) -> Option<JobRecord> {
    directory.join(RECORD).is_dir().then_some(())?;
    let (_, record) = record::read(&record::open(directory, None).ok()?).ok()??;
    record.exit_status.is_none().then_some(record)
}

/// For two runs with one command, the first of an earlier release. Those hashed `$TMPDIR` as it was,
/// so a new one hides whether the two are the same of their script's. An instance ends in its count.
fn may_have_same_place(earlier: &Recipe, now: &Recipe, site: &Site) -> bool {
    let count = |it: &Recipe| it.instance.rsplit(|&byte| byte == b'-').next().map(Vec::from);
    let scratch = |it: &Recipe| it.env.iter().find(|it| it.0 == "TMPDIR").cloned();
    now.script.is_some()
        && scratch(earlier) != scratch(now)
        && count(earlier) == count(now)
        && !parameters::has_other_output(earlier, now)
        // Any other is refused.
        && (!parameters::is_requeue(earlier, now)
            || parameters::that_differ(earlier, now, site).is_empty())
}

/// Gives each named pipe in `now` the name that it first had. Returns both names of each.
fn take_names_of_pipes(first: &Recipe, now: &mut Recipe) -> Vec<(PathBuf, PathBuf)> {
    let (directory, mut pipes) = (Path::new(&now.working_directory), Vec::new());
    for (old, new) in first.args.iter().zip(&mut now.args) {
        for (old, name) in words(old).zip(words(&new.clone())) {
            if old != name && is_pipe(&directory.join(name)) {
                *new = OsString::from_vec(scratch::replace(new.as_bytes(), &[name.into()], old));
                pipes.push((directory.join(old), directory.join(name)));
            }
        }
    }
    pipes
}

/// The command line with no such process id in the name of any pipe.
pub fn without_pids(line: &[u8], directory: &Path, pids: &[i32]) -> Vec<u8> {
    let pipes = words(OsStr::from_bytes(line)).filter(|it| is_pipe(&directory.join(it)));
    pipes.fold(line.into(), |line, pipe| {
        let is_pid = |it: &[u8]| pids.iter().any(|pid| pid.to_string().as_bytes() == it);
        let name = pipe.as_os_str().as_bytes();
        let pieces = name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        let general =
            Vec::from_iter(pieces.map(|it| if is_pid(it) { b"\0PID" } else { it })).concat();
        scratch::replace(&line, &[pipe.into()], OsStr::from_bytes(&general).as_ref())
    })
}

fn words(argument: &OsStr) -> impl Iterator<Item = &Path> {
    let words = argument.as_bytes().split(|byte| b"\0 =,".contains(byte));
    words.map(|it| Path::new(OsStr::from_bytes(it)))
}

fn is_pipe(name: &Path) -> bool {
    name.symlink_metadata().is_ok_and(|it| it.file_type().is_fifo())
}
