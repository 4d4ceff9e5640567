//! Tells whether a command goes on with a job, or has the scheduler do so. That needs no look at the
//! status, since a script can look for the result.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use libc::{STDIN_FILENO, STDOUT_FILENO};
use tessellate_sys::trace::Call;

use super::step::{Step, stem, texts};
use crate::guard::family::words;
use crate::guard::heed;

/// The schedulers' words for it.
const REQUEUES: [&str; 5] = ["requeue", "requeuehold", "qrerun", "qresub", "brequeue"];
const SUBMITS: [&str; 3] = ["sbatch", "qsub", "bsub"];

/// How a run came to be started.
#[derive(Default)]
pub struct Origin {
    /// The launcher's first.
    commands: Vec<(Vec<String>, Surroundings)>,
    /// By their bytes, since a scheduler runs a copy.
    scripts: Vec<Vec<u8>>,
    /// What it submits may be made from its own text.
    hands_itself_on: bool,
}

impl Origin {
    /// `line` is the launcher and its ancestors.
    pub fn of(line: &[i32]) -> Origin {
        let command = |&pid: &i32| {
            let all = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
            let variables = String::from_utf8_lossy(&all);
            let variables = variables.split_terminator('\0').map(Into::into).collect();
            (words(pid), Surroundings::of(pid, variables))
        };
        let scripts = line[1..].iter().flat_map(|&it| named_scripts(it, &words(it)));
        Origin {
            commands: line.iter().map(command).collect(),
            scripts: scripts.collect(),
            hands_itself_on: line[1..].iter().copied().any(heed::hands_itself_on),
        }
    }

    /// `pid` is about to take `step`, by `call`.
    pub fn is_come_back_to(&self, pid: i32, step: &Step, call: Call) -> bool {
        let (Step::Command(command), Call::Native(_, [_, _, variables, ..])) = (step, call) else {
            return false;
        };
        // `ssh` takes a whole line as one word.
        let parts = command.iter().flat_map(|it| it.split([' ', '\n', ';', '&', '\'', '"']));
        let parts = Vec::from_iter(parts.map(String::from).chain(command.iter().cloned()));
        let has = |names: &[&str]| parts.iter().any(|it| names.contains(&stem(it)));
        let input = || read_script(format!("/proc/{pid}/fd/{STDIN_FILENO}").as_ref());
        let given = || named_scripts(pid, &parts).into_iter().chain(input());
        let repeats = |(earlier, surroundings): &(Vec<String>, Surroundings)| {
            (earlier.ends_with(command) || !earlier.is_empty() && command.ends_with(earlier))
                && *surroundings == Surroundings::of(pid, texts(pid, variables).unwrap_or_default())
        };
        let ours = self.commands.first().and_then(|it| it.0.first()).map_or("tessellate", |it| it);
        command.windows(2).any(|it| stem(&it[0]) == stem(ours) && it[1] == "resume")
            || has(&REQUEUES)
            || has(&SUBMITS)
                && (self.hands_itself_on || given().any(|it| self.scripts.contains(&it)))
            || self.commands.iter().any(repeats)
    }
}

fn named_scripts(pid: i32, command: &[String]) -> Vec<Vec<u8>> {
    let cwd = PathBuf::from(format!("/proc/{pid}/cwd"));
    command.iter().skip(1).filter_map(|it| read_script(&cwd.join(it))).collect()
}

fn read_script(name: &Path) -> Option<Vec<u8>> {
    const MOST_SCRIPT_BYTES: u64 = 1 << 20;
    name.metadata().ok().filter(|it| it.is_file() && (1..MOST_SCRIPT_BYTES).contains(&it.len()))?;
    fs::read(name).ok()
}

/// What tells the next turn of a loop over samples from a retry, if its words are the same.
#[derive(PartialEq)]
struct Surroundings {
    files: [Option<PathBuf>; 3],
    variables: BTreeSet<String>,
}

impl Surroundings {
    fn of(pid: i32, variables: Vec<String>) -> Surroundings {
        let link = |name: &str| fs::read_link(format!("/proc/{pid}/{name}")).ok();
        let file = |number| {
            let name = link(&format!("fd/{number}"))?;
            // A copy has this in place of a file to write.
            let meant = name.to_str()?.strip_prefix("/memfd:");
            match meant.and_then(|it| it.strip_suffix(" (deleted)")) {
                Some(meant) => link("cwd")?.join(meant).canonicalize().ok(),
                None => name.is_absolute().then_some(name),
            }
        };
        let is_shells =
            |it: &String| ["_", "A__z=", "SHLVL=", "OLDPWD="].iter().any(|own| it.starts_with(own));
        Surroundings {
            files: [link("cwd"), file(STDIN_FILENO), file(STDOUT_FILENO)],
            variables: variables.into_iter().filter(|it| !is_shells(it)).collect(),
        }
    }
}
