//! Notices, on another node, that the one with the batch script is lost.
//!
//! Slurm does not tell a step that its `srun` has gone. So a step goes by the signs of life on its
//! standard input, and asks Slurm only when those stop. Each daemon does that. Between the runs of a
//! script there are no daemons, so *sentries* do nothing else for as long as the script lasts.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use tessellate_sys::process::Handle;
use tessellate_sys::{descriptor, outsiders};

use super::{Ending, allocation, command, has_several_nodes, line_to_script};
use crate::hired::SIGN_OF_LIFE;

/// The longest time between two questions to Slurm.
const RAREST_QUESTION: Duration = Duration::from_secs(60);

pub(crate) struct ScriptWatch {
    /// Closed when standard input is.
    signs: Receiver<()>,
    last_sign: Instant,
    last_question: Instant,
}

impl ScriptWatch {
    pub fn of_input() -> ScriptWatch {
        let (heard, signs) = mpsc::channel();
        thread::spawn(move || {
            io::stdin().lines().map_while(Result::ok).try_for_each(|_| heard.send(()))
        });
        ScriptWatch { signs, last_sign: Instant::now(), last_question: Instant::now() }
    }

    /// Waits for a sign of life until one is overdue. If the input has ended, it waits for `pause`.
    pub fn has_input_after(&mut self, pause: Duration) -> bool {
        match self.signs.recv_timeout(SIGN_OF_LIFE / 2) {
            Ok(()) => self.note_sign_of_life(),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                thread::sleep(pause);
                return false;
            }
        }
        true
    }

    pub fn note_sign_of_life(&mut self) {
        (self.last_sign, self.last_question) = (Instant::now(), Instant::now());
    }

    /// How to end the job, if it is time to ask and the script's node is lost.
    pub fn ask_if_due(&mut self) -> Option<Ending> {
        let patience = (self.last_sign.elapsed() / 4).clamp(2 * SIGN_OF_LIFE, RAREST_QUESTION);
        (self.last_question.elapsed() >= patience).then(|| self.last_question = Instant::now())?;
        Ending::for_lack_of_script()
    }
}

/// They last as long as this process, whatever that goes on to execute.
pub fn post_sentries() -> Result<()> {
    if has_several_nodes() && line_to_script().is_some() {
        let mut feeder = Command::new("/proc/self/exe");
        feeder.arg0("tessellate").args(["sentry", &process::id().to_string()]).process_group(0);
        feeder.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        feeder.spawn().context("cannot start a process")?;
    }
    Ok(())
}

/// For `tessellate sentry`. Given a `wrapper`, it starts the sentries and shows them that this one lives.
pub fn serve_sentry(wrapper: Option<i32>) -> Result<()> {
    outsiders::ignore(&outsiders::SIGNALS);
    drop(descriptor::take_inherited()?);
    match wrapper {
        Some(wrapper) => feed(Pid::from_raw(wrapper).context("no process")?),
        None => {
            let mut watch = ScriptWatch::of_input();
            while watch.has_input_after(Duration::ZERO) {
                watch.ask_if_due().map(Ending::carry_out);
            }
            Ok(())
        }
    }
}

fn feed(wrapper: Pid) -> Result<()> {
    let wrapper = Handle::open(wrapper)?;
    let mut hosts = allocation()?.context("no allocation")?.hosts;
    let own = env::var("SLURMD_NODENAME")?;
    hosts.retain(|host| host.name != own);
    // Two, far apart, since one may be lost with the script's or before it.
    let mut inputs = Vec::new();
    for host in hosts.iter().rev().step_by(hosts.len().div_ceil(2)) {
        let mut srun = command("sentry", host, &env::current_exe()?);
        outsiders::answer_only_to_parent(&mut srun);
        inputs.extend(srun.arg("sentry").stdin(Stdio::piped()).spawn()?.stdin);
    }
    let pause = SIGN_OF_LIFE.try_into()?;
    while poll(&mut [PollFd::new(&wrapper, PollFlags::IN)], Some(&pause)) != Ok(1) {
        inputs.retain_mut(|input| input.write_all(b"\n").is_ok());
    }
    Ok(())
}
