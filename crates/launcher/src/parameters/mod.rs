//! Variables by which a user tells a program what to do, as with `sbatch --export=SAMPLE=a`.
//!
//! A job keeps its first environment, and nothing shows which variables it has read. So its command
//! goes on only with the same ones, but for those that differ between any two submissions.

mod search_path;

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;

use crate::{Recipe, Site};

/// These only say where and when a command was given. `*` stands for the rest of a name.
const OF_THE_OCCASION: &str = "_ BROWSER COLORTERM COLUMNS DBUS_* DISPLAY EDITOR GIT_ASKPASS \
    GNOME_TERMINAL_* GPG_TTY HISTCONTROL HISTFILE HISTFILESIZE HISTIGNORE HISTSIZE HISTTIMEFORMAT \
    HOSTNAME HYDRA_* INVOCATION_ID I_MPI_* JOB_ID JOURNAL_STREAM KONSOLE_* KRB5CCNAME LC_TERMINAL* \
    LINES LSB_* LS_COLORS MAIL MOTD_SHOWN NXF_* OLDPWD OMPI_* PAGER PBS_* PMI* PROMPT_COMMAND \
    PRTE_* PS1 PS2 PWD REMOTEHOST SBATCH_* SESSION_MANAGER SGE_* SHLVL SLURM* SRUN_* SSH_* STY \
    SYSTEMD_EXEC_PID TERM TERMCAP TERM_PROGRAM* TERM_SESSION_ID TESSELLATE_* TMOUT TMP TMPDIR \
    TMUX* VISUAL VSCODE_* WAYLAND_DISPLAY WINDOWID XAUTHORITY XDG_*";
/// The same, in a job that has the first of each pair.
const OF_A_SCHEDULER: [(&str, &str); 2] = [
    (
        "SGE_JOB_SPOOL_DIR",
        "ARC JOB_NAME JOB_SCRIPT NHOSTS NQUEUES NSLOTS PE PE_HOSTFILE QUEUE REQNAME REQUEST RESTARTED",
    ),
    ("LSB_JOBID", "BSUB_* EGO_* HOSTTYPE LSF* LS_* SBD_* __LSF_*"),
];
/// These follow the allocation, unless a loop sets them.
const OF_THE_ALLOCATION: &str = "*_CORES *CPUS *THREADS CORES NCORES NUMCORES *_VISIBLE_DEVICES \
    GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK JOBID *_TMPDIR LOCAL_SCRATCH SCRATCH SCRATCHDIR SCRATCH_DIR \
    TEMPDIR TEMP_DIR TMP_DIR";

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
    let is_its =
        |&(sign, names): &(&str, &str)| text(sign.as_ref()).is_some() && is_among(name, names);
    !is_of_the_occasion && !OF_A_SCHEDULER.iter().any(is_its)
}

fn is_among(name: &OsStr, patterns: &str) -> bool {
    let name = name.to_string_lossy();
    patterns.split(' ').any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == pattern,
    })
}

/// Those by which the command may mean another computation than the stopped one.
pub(crate) fn that_differ(earlier: &Recipe, now: &Recipe, site: &Site) -> Vec<OsString> {
    let is_pipe = fs::metadata("/proc/self/fd/1").is_ok_and(|it| it.file_type().is_fifo());
    let is_other_file =
        earlier.output.as_ref().zip(now.output.as_ref()).is_some_and(|(a, b)| a != b);
    let may_be_loop = is_other_file || is_pipe && !site.output_is_log;
    let mut names = differences(&earlier.env, &now.env);
    names.retain(|it| may_be_loop || !is_among(it, OF_THE_ALLOCATION));
    if is_requeue(earlier, now) && !is_other_file {
        let values = |name: &OsStr| [earlier, now].map(|it| value(&it.env, name));
        names.retain(|it| !search_path::finds_the_same(it, values(it)));
    }
    names
}

/// Whether Slurm has started the very submission again that began the job.
pub(crate) fn is_requeue(earlier: &Recipe, now: &Recipe) -> bool {
    let [old_id, new_id] = [earlier, now].map(|it| value(&it.env, "SLURM_JOB_ID".as_ref()));
    let restarts = value(&now.env, "SLURM_RESTART_COUNT".as_ref());
    new_id.is_some() && old_id == new_id && restarts.is_some_and(|it| it != "0")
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
        _ => false,
    };
    let names = BTreeSet::from_iter(before.iter().chain(after).map(|(name, _)| name));
    let counts = |name: &OsStr| may_be_parameter(before, name) || may_be_parameter(after, name);
    names.into_iter().filter(|name| counts(name) && !is_same(name)).cloned().collect()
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
    let before = env("SLURM_JOB_ID=70001 A_PATH=a:b B_PATH=a:b K=21 OLD=1");
    let after = env("SLURM_JOB_ID=70002 A_PATH=a:a:b B_PATH=b:a:b K=31 NEW=1");
    assert_eq!(differences(&before, &after), ["B_PATH", "K", "NEW", "OLD"]);
    let modules = env("PATH=a LD_LIBRARY_PATH=a TZ=UTC LANG=C MAIL=a SSH_TTY=a");
    assert_eq!(differences(&modules, &[]), ["LANG", "LD_LIBRARY_PATH", "PATH", "TZ"]);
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
