//! The `srun` or `ssh` that holds one daemon.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tessellate_net::{Credentials, Handover};
use tessellate_sys::outsiders;
use tessellate_sys::trace::Held;

use crate::orders::{Daemon, Orders, Report};
use crate::proof::{Proof, Vouched};
use crate::{Failure, slurm};

const POLL: Duration = Duration::from_millis(2);
const LAST_WORDS: Duration = Duration::from_secs(1);

/// It is killed when this is dropped, or when the thread that started it ends.
pub struct Tether {
    process: Child,
    input: Option<Arc<ChildStdin>>,
    deafness: Option<Held>,
}

pub struct Greeting {
    /// Closed when the daemon's output is.
    answer: Receiver<Result<Daemon, Failure>>,
    complaint: Receiver<String>,
}

impl Tether {
    /// Does not wait.
    pub fn start(
        mut command: Command,
        orders: &Orders,
        credentials: Credentials,
        proof: Proof,
    ) -> Result<(Tether, Greeting)> {
        command.arg("hired-node").args(proof.arguments()).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        outsiders::answer_only_to_parent(&mut command);
        let program = command.get_program().display().to_string();
        let mut process = command.spawn().with_context(|| {
            format!("cannot run {program} (put it on the PATH, or use this host with --nodes 1)")
        })?;
        let (stdout, stderr) = process.stdout.take().zip(process.stderr.take()).expect("piped");
        let input = Arc::new(process.stdin.take().expect("piped"));
        send(&input, orders);
        let said = serde_json::to_vec(orders)?;
        // It must not keep the input open.
        let for_replies = Arc::downgrade(&input);
        // Taken by the first to ask.
        let mut for_key = Some(for_replies.clone());

        let ((to_answer, answer), (to_complaint, complaint)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || to_complaint.send(first_complaint(stderr)));
        thread::spawn(move || {
            for report in lines(stdout).filter_map(|line| Report::from_line(&line)) {
                match report {
                    Report::WantsKey(request) => {
                        let Some(input) = for_key.take().and_then(|it| it.upgrade()) else {
                            continue;
                        };
                        match seal(&credentials, &proof, &said, &request) {
                            Ok(answer) => send(&input, &answer),
                            Err(why) => {
                                drop(to_answer.send(Err(Failure::Unfit(format!("{why:#}")))))
                            }
                        }
                    }
                    Report::Listening(daemon) => drop(to_answer.send(Ok(daemon))),
                    Report::Refused(why) => drop(to_answer.send(Err(Failure::Unfit(why)))),
                    Report::Alive => for_replies.upgrade().iter().for_each(|it| send(it, &())),
                }
            }
        });
        Ok((Tether { process, input: Some(input), deafness: None }, Greeting { answer, complaint }))
    }

    /// For an `srun` whose step has started.
    pub fn deafen(&mut self) {
        self.deafness = slurm::deafen(self.process.id());
    }

    /// Tells the daemon to end.
    pub fn release(&mut self) {
        self.deafness = None;
        self.input = None;
    }

    pub fn await_end(&mut self, deadline: Instant) {
        while matches!(self.process.try_wait(), Ok(None)) && Instant::now() < deadline {
            thread::sleep(POLL);
        }
    }
}

impl Greeting {
    pub fn await_address(&self, deadline: Instant) -> Result<Daemon, Failure> {
        match self.answer.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(answer) => answer,
            Err(RecvTimeoutError::Timeout) => Err(Failure::Absent("it does not answer".into())),
            Err(RecvTimeoutError::Disconnected) => {
                Err(Failure::explain(self.complaint.recv_timeout(LAST_WORDS).unwrap_or_default()))
            }
        }
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        self.release();
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn seal(
    credentials: &Credentials,
    proof: &Proof,
    orders: &[u8],
    request: &Vouched,
) -> Result<Vouched> {
    proof.check(&[orders], request).context("it is not given the job's key")?;
    let answer = Handover::answer(&request.bytes, credentials)?;
    proof.vouch(&[orders, &request.bytes], answer)
}

/// If it has failed already, it has said why.
fn send(mut input: &ChildStdin, message: &impl serde::Serialize) {
    let _ = input.write_all(format!("{}\n", serde_json::json!(message)).as_bytes());
}

fn lines(pipe: impl Read) -> impl Iterator<Item = Vec<u8>> {
    BufReader::new(pipe).split(b'\n').map_while(Result::ok)
}

/// ssh's banners and warnings come before its reason, and srun's summary comes after.
fn first_complaint(stderr: impl Read) -> String {
    let mut best = String::new();
    for line in lines(stderr).filter(|line| !line.trim_ascii().is_empty()) {
        if !best.contains("error:") {
            best = String::from_utf8_lossy(line.trim_ascii()).into();
        }
    }
    best
}
