//! The `srun` that starts a daemon.
//!
//! It answers `SIGTERM` by killing its step, just when the last checkpoint needs that, and it does so
//! even if it was started with the signal ignored. From Slurm 26.05 it has an option against that.
//! Before, one of its threads waits for all signals, and we hold that thread still.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Once, OnceLock};
use std::{env, fs};

use tessellate_sys::trace::Held;

use crate::Host;

/// `srun` takes variables that begin like this for options. They describe the user's own tasks.
const TASK_OPTIONS: [&str; 12] = [
    "SLURM_NTASKS",
    "SLURM_NPROCS",
    "SLURM_CPUS_PER_",
    "SLURM_TRES_PER_TASK",
    "SLURM_MEM_",
    "SLURM_CPU_BIND",
    "SLURM_DISTRIBUTION",
    "SLURM_HOSTFILE",
    "SLURM_LABELIO",
    "SLURM_UNBUFFEREDIO",
    "SLURM_STD",
    "SRUN_",
];

/// The release that gained `--ignore-signals`, and lost the thread.
const IGNORES_SIGNALS_FROM: (u32, u32) = (26, 5);

/// A step for each node, so that none shares another's fate.
pub(crate) fn command(step: &str, host: &Host, executable: &Path) -> Command {
    let mut srun = Command::new("srun");
    srun.args(["--nodes=1", "--ntasks=1", "--nodelist", &host.name]);
    srun.args(super::components::option_for(&host.name));
    srun.args(host.cores.map(|cores| format!("--cpus-per-task={cores}")));
    srun.args(["--overlap", "--mem=0", "--no-kill", "--kill-on-bad-exit=0", "--mpi=none"]);
    srun.args(can_ignore_signals().then_some("--ignore-signals=HUP,INT,QUIT,TERM,USR1,USR2"));
    srun.arg(format!("--job-name={step}"));
    srun.args(["--export=ALL", "--chdir=/", "--quiet"]).arg(executable);
    // Otherwise it kills its step when the connection for its input and output is reset. Slurm does
    // not document this. Where it has no effect, the node is lost and taken back.
    srun.env("SLURM_PTY_PORT", "0");
    for (name, _) in env::vars_os() {
        if TASK_OPTIONS.iter().any(|option| name.to_string_lossy().starts_with(option)) {
            srun.env_remove(name);
        }
    }
    srun
}

fn can_ignore_signals() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| {
        let said = Command::new("sinfo").arg("--version").stdin(Stdio::null()).output();
        let said = said.map(|it| it.stdout).unwrap_or_default();
        release(&String::from_utf8_lossy(&said)) >= Some(IGNORES_SIGNALS_FROM)
    })
}

fn release(version: &str) -> Option<(u32, u32)> {
    let mut numbers = version.split_whitespace().nth(1)?.split('.').map(|it| it.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

/// For one whose step has started. It is deaf for as long as the result is kept.
pub(crate) fn deafen(srun: u32) -> Option<Held> {
    static WARNING: Once = Once::new();
    if can_ignore_signals() {
        return None;
    }
    let held = hold_signal_thread(srun);
    if held.is_none() {
        WARNING.call_once(|| {
            eprintln!(
                "tessellate: warning: srun cannot be kept from hearing SIGTERM, so a job that is \
                 stopped by one to all of its processes goes back to its previous checkpoint"
            )
        });
    }
    held
}

fn hold_signal_thread(srun: u32) -> Option<Held> {
    let waits_for_signals = |thread: &i32| {
        let call = fs::read_to_string(format!("/proc/{srun}/task/{thread}/syscall"));
        call.is_ok_and(|call| call.starts_with(&format!("{} ", libc::SYS_rt_sigtimedwait)))
    };
    let threads = fs::read_dir(format!("/proc/{srun}/task")).ok()?.flatten();
    let threads = threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Held::new(threads.filter(|&thread| thread != srun as i32).find(waits_for_signals)?).ok()
}

#[test]
fn a_release_is_read_as_each_packager_prints_it() {
    let versions = ["slurm-wlm 22.05.8\n", "slurm 26.05.0-0rc1\n", "slurm 26.11.2\n", ""];
    assert_eq!(versions.map(release), [Some((22, 5)), Some((26, 5)), Some((26, 11)), None]);
}
