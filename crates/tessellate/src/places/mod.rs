//! Tells the runs of a binary in a script apart, so that each finds its own job after a stop.
//!
//! Their numbers will not do, since a script that is given again may skip its finished steps. So a
//! run is known by what the script has set up for it, and is counted only among runs that are alike.

mod released;

use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tessellate_launcher::{may_be_parameter, without_jobserver, without_pids, without_scratch};
use tessellate_sys::process::Stat;

#[derive(Default)]
pub struct Places {
    /// By the released format whose place it is, if any.
    counts: HashMap<(Option<u32>, blake3::Hash), u32>,
}

impl Places {
    /// For a process that is stopped at the start of the binary. The first word is its place, and the
    /// others are those that earlier releases would have given it.
    pub fn next(&mut self, pid: i32) -> String {
        let formats = [None].into_iter().chain(released::FORMATS.map(Some));
        Vec::from_iter(formats.map(|it| self.next_in(it, pid))).join(" ")
    }

    fn next_in(&mut self, format: Option<u32>, pid: i32) -> String {
        let (run, own) = (Path::new("/proc").join(pid.to_string()), Path::new("/proc/self"));
        // What the script was itself given may differ from one submission to the next.
        let variables = &variables(format, &run) - &variables(format, own);
        let own_files = BTreeSet::from_iter(files(own).map(|(_, name)| name));
        let files = files(&run).filter(|(_, name)| !own_files.contains(name));
        let files = BTreeSet::from_iter(files.map(|(number, name)| [number, name].join(&b'>')));
        let link = |name| fs::read_link(run.join(name)).unwrap_or_default().into_os_string();
        let mut line = read(&run, "cmdline");
        if format.is_none() {
            line = without_pids(&line, link("cwd").as_ref(), &lineage(pid));
        }
        let command = [link("exe").into_vec(), link("cwd").into_vec(), line];

        let (mut hasher, env) = (blake3::Hasher::new(), environment(&run));
        for part in command.iter().chain(&variables).chain(&files) {
            let part = if format.is_none() { without_scratch(&env, part) } else { part.clone() };
            hasher.update(&part.len().to_le_bytes()).update(&part);
        }
        let count = self.counts.entry((format, hasher.finalize())).or_default();
        *count += 1;
        format!("{}-{count}", &hasher.finalize().to_hex()[..32])
    }
}

fn read(process: &Path, name: &str) -> Vec<u8> {
    fs::read(process.join(name)).unwrap_or_default()
}

/// The process, and those of the script that have led to it.
fn lineage(pid: i32) -> Vec<i32> {
    let all = std::iter::successors(Some(pid), |it| Some(Stat::of(it)?.relatives()[0]));
    all.take_while(|&it| it != std::process::id() as i32 && it > 1).collect()
}

fn environment(process: &Path) -> Vec<(OsString, OsString)> {
    let parts = |setting: &[u8]| {
        let mut parts = setting.splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
        Some((parts.next()?.to_owned(), parts.next()?.to_owned()))
    };
    read(process, "environ").split(|&byte| byte == 0).filter_map(parts).collect()
}

/// Each as `NAME=VALUE`.
fn variables(format: Option<u32>, process: &Path) -> BTreeSet<Vec<u8>> {
    let env = environment(process);
    let setting = |(name, value): &(OsString, OsString)| {
        let value = match format {
            Some(format) if released::counts(format, &env, name) => value.as_bytes().into(),
            // A run with another `PATH` must find its stopped job, which says whether that will do.
            None if name != "PATH" && may_be_parameter(&env, name) => {
                without_jobserver(value.as_bytes())
            }
            _ => return None,
        };
        Some([name.as_bytes(), &value].join(&b'='))
    };
    env.iter().filter_map(setting).collect()
}

/// The regular files that it has open by a name, each after its number. Standard error is only a log.
fn files(process: &Path) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> + use<> {
    let is_own = process.ends_with("self");
    let entries = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    entries.filter(move |entry| is_own || entry.file_name() != "2").filter_map(|entry| {
        fs::metadata(entry.path()).ok().filter(|it| it.is_file() && it.nlink() > 0)?;
        let name = fs::read_link(entry.path()).ok()?.into_os_string();
        Some((entry.file_name().into_vec(), name.into_vec()))
    })
}
