//! Which variables each released format counted in a run's place. These lists must never change.

use std::ffi::{OsStr, OsString};

use tessellate_launcher::may_be_parameter;

pub const FORMATS: [u32; 2] = [2, 3];

/// `*` stands for the rest of a name.
const LEFT_OUT: &str = "_ COLUMNS DBUS_* DISPLAY HOSTNAME HYDRA_* I_MPI_* JOB_ID KRB5CCNAME LINES \
    LSB_* NXF_* OLDPWD OMPI_* PATH PBS_* PMI* PRTE_* PWD SBATCH_* SGE_* SHLVL SLURM* SRUN_* SSH_* \
    STY TERM TESSELLATE_* TMP TMPDIR TMUX* WINDOWID XDG_*";
const LEFT_OUT_BY_3: &str = "BROWSER COLORTERM EDITOR GIT_ASKPASS GNOME_TERMINAL_* GPG_TTY \
    HISTCONTROL HISTFILE HISTFILESIZE HISTIGNORE HISTSIZE HISTTIMEFORMAT INVOCATION_ID \
    JOURNAL_STREAM KONSOLE_* LC_TERMINAL* LS_COLORS MAIL MOTD_SHOWN PAGER PROMPT_COMMAND PS1 PS2 \
    REMOTEHOST SESSION_MANAGER SYSTEMD_EXEC_PID TERMCAP TERM_PROGRAM* TERM_SESSION_ID TMOUT VISUAL \
    VSCODE_* WAYLAND_DISPLAY XAUTHORITY";
/// The same, in a job that has the first of each pair.
const OF_A_SCHEDULER: [(&str, &str); 2] = [
    (
        "SGE_JOB_SPOOL_DIR",
        "ARC JOB_NAME JOB_SCRIPT NHOSTS NQUEUES NSLOTS PE PE_HOSTFILE QUEUE REQNAME REQUEST RESTARTED",
    ),
    ("LSB_JOBID", "BSUB_* EGO_* HOSTTYPE LSF* LS_* SBD_* __LSF_*"),
];

pub fn counts(format: u32, env: &[(OsString, OsString)], name: &OsStr) -> bool {
    let text = name.to_string_lossy();
    let is_among = |patterns: &str| {
        patterns
            .split(' ')
            .any(|it| it.strip_suffix('*').map_or(text == it, |it| text.starts_with(it)))
    };
    let is_its = |(sign, names): (&str, &str)| env.iter().any(|it| it.0 == sign) && is_among(names);
    // The value decides, as it does now.
    if is_among("ENVIRONMENT HOST TEMP WINDOW") {
        return may_be_parameter(env, name);
    }
    let is_left_out_by_3 = is_among(LEFT_OUT_BY_3) || OF_A_SCHEDULER.into_iter().any(is_its);
    !(is_among(LEFT_OUT) || format == 3 && is_left_out_by_3)
}
