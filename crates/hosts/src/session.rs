//! The `srun`, `ssh` or other command that holds one daemon.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::net::{Shutdown, shutdown};
use tessellate_net::{Credentials, Handover};
use tessellate_sys::outsiders;
use tessellate_sys::trace::Held;

use crate::callback::Callback;
use crate::orders::{Daemon, Orders, Report};
use crate::proof::{Proof, Vouched};
use crate::{Failure, slurm};

const POLL: Duration = Duration::from_millis(2);
const LAST_WORDS: Duration = Duration::from_secs(1);

/// It is killed when this is dropped, or when the thread that started it ends.
pub struct Session {
    process: Child,
    /// The daemon's: a pipe, or its connection once it has called back.
    input: Option<Arc<OnceLock<File>>>,
    callback: Option<Callback>,
    deafness: Option<Held>,
}

pub struct Greeting {
    /// Closed when the daemon's output is.
    answer: Receiver<Result<Daemon, Failure>>,
    complaint: Receiver<String>,
}

impl Session {
    /// Does not wait.
    pub fn start(
        mut command: Command,
        orders: &Orders,
        credentials: Credentials,
        proof: Proof,
        callback: Option<Callback>,
    ) -> Result<(Session, Greeting)> {
        command.arg("hired-node").args(proof.arguments()).process_group(0);
        command.stderr(Stdio::piped());
        match &callback {
            Some(it) => {
                command.args(["--call", &it.address]).stdin(Stdio::null()).stdout(Stdio::null())
            }
            None => command.stdin(Stdio::piped()).stdout(Stdio::piped()),
        };
        outsiders::answer_only_to_parent(&mut command);
        let program = command.get_program().display().to_string();
        let mut process = command.spawn().with_context(|| {
            format!("cannot run {program} (put it on the PATH, or use this host with --nodes 1)")
        })?;

        let ((to_answer, answer), (to_complaint, complaint)) = (mpsc::channel(), mpsc::channel());
        let (input, stderr) = (Arc::new(OnceLock::new()), process.stderr.take().expect("piped"));
        // A daemon that never calls has no output to close.
        let for_end = callback.as_ref().map(|_| to_answer.clone());
        thread::spawn(move || {
            let said = first_complaint(stderr);
            if let Some(for_end) = for_end {
                let silent = format!("{program} has ended, and the job's log may say why");
                let why = if said.is_empty() { silent } else { said.clone() };
                let _ = for_end.send(Err(Failure::explain(why)));
            }
            to_complaint.send(said)
        });
        let orders = serde_json::to_vec(orders)?;
        let dialogue =
            Dialogue { orders, credentials, proof, input: Arc::downgrade(&input), to_answer };
        match &callback {
            Some(callback) => callback.answer(dialogue.proof.clone(), |stream| {
                let _ = stream.try_clone().map(|input| dialogue.hold(input.into(), stream));
            }),
            None => {
                let (stdin, stdout) =
                    process.stdin.take().zip(process.stdout.take()).expect("piped");
                thread::spawn(|| dialogue.hold(stdin.into(), stdout));
            }
        }
        let session = Session { process, input: Some(input), callback, deafness: None };
        Ok((session, Greeting { answer, complaint }))
    }

    /// For an `srun` whose step has started.
    pub fn deafen(&mut self) {
        self.deafness = slurm::deafen(self.process.id());
    }

    /// Tells the daemon to end.
    pub fn release(&mut self) {
        self.deafness = None;
        if let Some((input, _)) = self.input.take().zip(self.callback.take()) {
            input.get().inspect(|connection| _ = shutdown(connection, Shutdown::Write));
        }
    }

    pub fn await_end(&mut self, deadline: Instant) {
        while matches!(self.process.try_wait(), Ok(None)) && Instant::now() < deadline {
            thread::sleep(POLL);
        }
    }
}

/// The launcher's side of what passes over a daemon's streams.
struct Dialogue {
    orders: Vec<u8>,
    credentials: Credentials,
    proof: Proof,
    /// It must not keep the input open.
    input: Weak<OnceLock<File>>,
    to_answer: Sender<Result<Daemon, Failure>>,
}

impl Dialogue {
    fn hold(self, input: OwnedFd, output: impl Read) {
        let _ = self.input.upgrade().map(|it| it.set(input.into()));
        self.send(&self.orders);
        let (answer, mut has_asked) = (|it| drop(self.to_answer.send(it)), false);
        for report in lines(output).filter_map(|line| Report::from_line(&line)) {
            match report {
                // Only the first to ask gets it.
                Report::WantsKey(_) if std::mem::replace(&mut has_asked, true) => {}
                Report::WantsKey(request) => match self.seal(&request) {
                    Ok(sealed) => self.send(&sealed),
                    Err(why) => answer(Err(Failure::Unfit(format!("{why:#}")))),
                },
                Report::Listening(daemon) => answer(Ok(daemon)),
                Report::Refused(why) => answer(Err(Failure::Unfit(why))),
                Report::Alive => self.send(b"null"),
            }
        }
    }

    fn seal(&self, request: &Vouched) -> Result<Vec<u8>> {
        self.proof.check(&[&self.orders], request).context("it is not given the job's key")?;
        let answer = Handover::answer(&request.bytes, &self.credentials)?;
        Ok(serde_json::to_vec(&self.proof.vouch(&[&self.orders, &request.bytes], answer)?)?)
    }

    /// If it has failed already, it has said why.
    fn send(&self, line: &[u8]) {
        if let Some(mut input) = self.input.upgrade().as_deref().and_then(OnceLock::get) {
            let _ = input.write_all(&[line, b"\n"].concat());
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

impl Drop for Session {
    fn drop(&mut self) {
        self.release();
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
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
