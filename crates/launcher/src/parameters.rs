//! Variables by which a user tells a program what to do, as with `sbatch --export=SAMPLE=a`.
//!
//! They are no part of a job's identity, since much of the environment differs between any two
//! submissions. So a stopped job is held only to those that it seems to know.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;

use tessellate_origin::Variables;

use crate::record::JobRecord;
use crate::{Recipe, Site};

/// These only say where and when a command was given. `*` stands for the rest of a name.
const OF_THE_OCCASION: &str = "_ COLUMNS DBUS_* DISPLAY HOSTNAME HYDRA_* I_MPI_* \
    JOB_ID KRB5CCNAME LINES LSB_* NXF_* OLDPWD OMPI_* PATH PBS_* PMI* PRTE_* PWD SBATCH_* SGE_* \
    SHLVL SLURM* SRUN_* SSH_* STY TERM TESSELLATE_* TMP TMPDIR TMUX* WINDOWID XDG_*";
/// Many programs know these, and they follow the login or the allocation.
const OF_THE_SETUP: &str = "*_CORES *CPUS *THREADS COLORTERM CONDA_* CORES CUDA_* GLIBC_* GOMP_* HOME \
    KMP_* LANG LANGUAGE LC_* LD_* LOGNAME LS_COLORS MALLOC_* MKL_* NCORES NUMCORES OMP_* SHELL TZ USER \
    *_PROXY *_proxy BASH_ENV EDITOR ENV HISTCONTROL HISTFILE HISTFILESIZE HISTIGNORE HISTSIZE \
    HISTTIMEFORMAT MAIL NLSPATH PAGER PROMPT_COMMAND PS1 PS2 TERMCAP TERMINFO* TMOUT VISUAL \
    *_TMPDIR JOBID LOCAL_SCRATCH SCRATCH SCRATCHDIR SCRATCH_DIR TEMPDIR TEMP_DIR TMP_DIR";

/// Some names are also plain words, as for a temperature or a host's genome. Then the value decides.
pub fn may_be_parameter(env: &[(OsString, OsString)], name: &OsStr) -> bool {
    let text = |name: &OsStr| value(env, name).map(OsStr::as_bytes);
    let machine = |name: &str| text(name.as_ref())?.split(|&byte| byte == b'.').next();
    let Some(own) = text(name) else { return false };
    let is_of_the_occasion = match name.as_bytes() {
        b"ENVIRONMENT" => own == b"BATCH",
        b"HOST" => ["HOSTNAME", "SLURM_SUBMIT_HOST", "SLURMD_NODENAME"]
            .iter()
            .any(|it| machine(it) == machine("HOST")),
        b"TEMP" => own.contains(&b'/'),
        b"WINDOW" => text("STY".as_ref()).is_some(),
        _ => is_among(name, OF_THE_OCCASION),
    };
    !is_of_the_occasion
}

fn is_among(name: &OsStr, patterns: &str) -> bool {
    let name = name.to_string_lossy();
    patterns.split(' ').any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == pattern,
    })
}

/// One that shows the command to mean another computation than the stopped one. If the output is
/// another file too, any will do.
pub(crate) fn that_differs(earlier: &JobRecord, now: &Recipe, site: &Site) -> Option<OsString> {
    earlier.standing.saved?;
    if let (Some(old), Some(new)) = (&earlier.recipe.output, &now.output)
        && old != new
        && !is_renumbered([old, new], [&earlier.recipe.env, &now.env])
    {
        return differences(&earlier.recipe.env, &now.env).into_iter().next();
    }
    // The libraries and other files that the job has read are searched when its files are restored.
    let changed = changed(earlier, now, site);
    let in_command = now.args.iter().find_map(|it| changed.find_in(it.as_bytes()));
    let mut files = now.args.iter().chain([&now.program]);
    in_command.or_else(|| files.find_map(|it| changed.find_in_file(it.as_ref()))).cloned()
}

/// Nothing shows where a pipe leads, so then more count.
pub(crate) fn changed(earlier: &JobRecord, now: &Recipe, site: &Site) -> Variables {
    let is_pipe = fs::metadata("/proc/self/fd/1").is_ok_and(|it| it.file_type().is_fifo());
    let is_wary = is_pipe && !site.output_is_log;
    let all = earlier.standing.saved.map(|_| differences(&earlier.recipe.env, &now.env));
    let names = all.into_iter().flatten().filter(|it| is_wary || !is_among(it, OF_THE_SETUP));
    Variables { names: names.collect(), may_be_endings: is_wary }
}

fn differences(before: &[(OsString, OsString)], after: &[(OsString, OsString)]) -> Vec<OsString> {
    let [old_id, new_id] = [before, after].map(|env| value(env, "SLURM_JOB_ID".as_ref()));
    let is_requeue = old_id.is_some() && old_id == new_id;
    let is_same = |name: &OsStr| match (value(before, name), value(after, name)) {
        (Some(old), Some(new)) if old == new => true,
        // A requeue's shell has named another machine, which Slurm may know by an alias.
        (Some(_), Some(new)) if name == "HOST" && is_requeue && *new == *crate::host_name() => true,
        // A script that submits itself again adds the same directories once more.
        (Some(old), Some(new)) if name.as_bytes().ends_with(b"PATH") => places(old) == places(new),
        (Some(old), Some(new)) => is_renumbered([old, new], [before, after]),
        _ => false,
    };
    let names = BTreeSet::from_iter(before.iter().chain(after).map(|(name, _)| name));
    let counts = |name: &OsStr| may_be_parameter(before, name) || may_be_parameter(after, name);
    names.into_iter().filter(|name| counts(name) && !is_same(name)).cloned().collect()
}

/// Whether the texts differ only by the job's number, as `/tmp/$SLURM_JOB_ID` does.
fn is_renumbered(texts: [&OsStr; 2], environments: [&[(OsString, OsString)]; 2]) -> bool {
    /// A shorter one may be a sample's number by chance.
    const SHORTEST_JOB_ID: usize = 5;
    let ids = environments.map(|env| value(env, "SLURM_JOB_ID".as_ref())?.to_str());
    let ([Some(old), Some(new)], [Some(old_id), Some(new_id)]) = (texts.map(OsStr::to_str), ids)
    else {
        return false;
    };
    old_id.len() >= SHORTEST_JOB_ID && old.replace(old_id, new_id) == new
}

fn value<'a>(env: &'a [(OsString, OsString)], name: &OsStr) -> Option<&'a OsStr> {
    env.iter().find(|it| it.0 == name).map(|it| &*it.1)
}

/// In the order in which they are searched.
fn places(list: &OsStr) -> Vec<&[u8]> {
    let mut seen = BTreeSet::new();
    list.as_bytes().split(|&byte| byte == b':').filter(|it| seen.insert(*it)).collect()
}

#[test]
fn what_follows_from_another_submission_is_no_difference() {
    let env = |text: &str| {
        let settings = text.split(' ').flat_map(|it| it.split_once('='));
        Vec::from_iter(settings.map(|(name, value)| (name.into(), value.into())))
    };
    let before = env("SLURM_JOB_ID=70001 WORK=/t/70001 A_PATH=a:b B_PATH=a:b K=21 OLD=1");
    let after = env("SLURM_JOB_ID=70002 WORK=/t/70002 A_PATH=a:a:b B_PATH=b:a:b K=31 NEW=1");
    assert_eq!(differences(&before, &after), ["B_PATH", "K", "NEW", "OLD"]);
    let [first, second] = ["SLURM_JOB_ID=1 SAMPLE=s1", "SLURM_JOB_ID=2 SAMPLE=s2"].map(env);
    assert_eq!(differences(&first, &second), ["SAMPLE"]);
    let login = env("HOST=a HOSTNAME=a.org TEMP=/t/1 STY=1 WINDOW=0");
    let batch = env("HOST=b.org SLURM_SUBMIT_HOST=b TEMP=/t/2 ENVIRONMENT=BATCH");
    assert!(differences(&login, &batch).is_empty());
    let sweep = env("HOST=mouse HOSTNAME=a.org TEMP=310 WINDOW=50 ENVIRONMENT=soil");
    assert_eq!(differences(&batch, &sweep), ["ENVIRONMENT", "HOST", "TEMP", "WINDOW"]);
}

#[test]
fn a_requeue_may_name_its_machine_otherwise_than_slurm_does() {
    let env =
        |id: &str, host: &str| [("SLURM_JOB_ID".into(), id.into()), ("HOST".into(), host.into())];
    let (before, here) = (env("7", "elsewhere"), crate::host_name());
    assert!(differences(&before, &env("7", &here)).is_empty());
    assert_eq!(differences(&before, &env("7", "mouse")), ["HOST"]);
    assert_eq!(differences(&before, &env("8", &here)), ["HOST"]);
}
