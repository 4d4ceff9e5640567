//! Finds the batch script that a run is a step of.

use std::{env, iter};

use procfs::process::{Process, Stat};

use super::family::{first_value, is_tessellate, stat};
use crate::{Scheduler, slurm};

/// This process and its ancestors, up to the batch script. `None` if it has no script. If its
/// parent has ended, those between the two are missing.
pub fn line_to_script() -> Option<Vec<Stat>> {
    let own = Process::myself().ok()?.stat().ok()?;
    let line = Vec::from_iter(iter::successors(Some(own.clone()), |it| stat(it.ppid)));
    let (line, script) = match slurm::is_in_allocation() {
        true => (under_slurm(line), slurms_script()),
        // The others' daemons have no one name. But they start the script with the job's variables.
        false => {
            let name = Scheduler::current().filter(|_| own.tty_nr == 0)?.variable_for_job();
            let is_in_job = |it: &Stat| first_value(it.pid, name) == env::var_os(name);
            (Some(in_session(line, is_in_job)), stat(own.session).filter(is_in_job))
        }
    };
    // A parent that is itself an orphan may try again, and the script shows nothing of that.
    let is_orphan = stat(own.ppid).is_none_or(|it| it.session != own.session);
    let is_alone = line.as_ref().map_or(is_orphan, |it| it.len() == 1) && own.tty_nr == 0;
    let has_left_us =
        |it: &Stat| it.pid != own.pid && it.session == own.session && !is_tessellate(it.pid);
    script.filter(|it| is_alone && has_left_us(it)).map(|it| vec![own, it]).or(line)
}

fn under_slurm(mut line: Vec<Stat>) -> Option<Vec<Stat>> {
    // With `hidepid`, root's processes cannot be seen.
    let hidden = (line.last()?.ppid != 0).then_some(line.len());
    line.truncate(line.iter().position(|it| it.comm == "slurmstepd").or(hidden)?);
    is_batch(line.last()?).then_some(line)
}

fn slurms_script() -> Option<Stat> {
    let script = stat(env::var("SLURM_TASK_PID").ok()?.parse().ok()?).filter(is_batch)?;
    stat(script.ppid).is_none_or(|it| it.comm == "slurmstepd").then_some(script)
}

fn is_batch(process: &Stat) -> bool {
    first_value(process.pid, "ENVIRONMENT").is_some_and(|it| it == "BATCH")
}

/// A run that leads a session of its own, as after `setsid`, belongs to its parent's.
fn in_session(mut line: Vec<Stat>, is_in_job: impl Fn(&Stat) -> bool) -> Vec<Stat> {
    let (own, session) = match &line[..] {
        [own, parent, ..] if own.session == own.pid && parent.tty_nr == 0 => {
            (own.pid, parent.session)
        }
        _ => (line[0].pid, line[0].session),
    };
    let belongs = |it: &&Stat| (it.pid == own || it.session == session) && is_in_job(it);
    line.truncate(line.iter().take_while(belongs).count());
    line
}
