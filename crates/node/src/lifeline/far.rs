//! The daemon's end of its lifelines. Signals come to a whole process, so there is one of all this.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::{Arc, LazyLock, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Condvar, Mutex};
use rustix::io::ioctl_fionbio;
use rustix::net::{RecvFlags, recv};
use signal_hook::iterator::Signals;
use tessellate_net::{Credentials, Error, Purpose, Session};
use tessellate_store::Note;
use tessellate_types::OWN_FAILURE;

use super::charges::{self, Charge};
use super::{Bell, Opening, Terms, WARNING, Word};
use crate::child;
use crate::tenancy::SILENCE_LIMIT;

/// A launcher whose connection was only reset calls again at once.
const REDIAL_TIME: Duration = Duration::from_secs(2);
const BETWEEN_INQUIRIES: Duration = Duration::from_secs(3);
const LOOK: Duration = Duration::from_millis(200);
/// A deputy may be killed, or meet a fault that passes.
const DEPUTIES_IN_A_ROW: u32 = 3;

static NUMBER: LazyLock<u64> = LazyLock::new(rand::random);
static KEY: OnceLock<PathBuf> = OnceLock::new();
static CREDENTIALS: OnceLock<Credentials> = OnceLock::new();
static STATE: LazyLock<Mutex<State>> = LazyLock::new(Mutex::default);
static CHANGED: Condvar = Condvar::new();

#[derive(Default)]
struct State {
    signals: Vec<i32>,
    lines: BTreeMap<u64, Line>,
    /// As the last line to end has left it.
    aftermath: Attendance,
    /// Those of the last launcher to call.
    terms: Option<Terms>,
    deputies: usize,
}

struct Line {
    launcher: u64,
    bell: Arc<Bell>,
    is_released: bool,
}

/// Whether anyone has a use for this daemon.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Attendance {
    /// No launcher has called, or the last one has ended.
    #[default]
    Nobody,
    /// A launcher, or a deputy.
    Somebody,
    /// The last line broke at this time.
    CutOff(Instant),
}

pub fn attendance() -> Attendance {
    let state = STATE.lock();
    if state.lines.is_empty() && state.deputies == 0 {
        state.aftermath
    } else {
        Attendance::Somebody
    }
}

/// A deputy is told of this file, since the launcher's may be on the machine that was lost.
pub fn use_key(file: &Path) -> io::Result<()> {
    std::path::absolute(file).map(|file| _ = KEY.set(file))
}

/// From now on these and the [`WARNING`] do nothing but go to the launchers.
pub fn report_signals(signals: &[i32]) -> io::Result<()> {
    let mut signals = Signals::new(signals.iter().chain([&WARNING]))?;
    let report = move || {
        for signal in signals.forever() {
            change(|state| {
                state.signals.push(signal);
                state.lines.values().for_each(|line| line.bell.ring());
            });
        }
    };
    thread::Builder::new().name("signals".into()).spawn(report).map(drop)
}

/// The [`WARNING`] ends this process once no job needs it, or when it comes a second time.
pub fn end_when_released() -> io::Result<()> {
    let is_needed = |state: &mut State| match state.signals.len() {
        0 => true,
        1 => state.lines.values().any(|line| !line.is_released),
        _ => false,
    };
    thread::Builder::new().spawn(move || {
        CHANGED.wait_while(&mut STATE.lock(), is_needed);
        signal_hook::low_level::emulate_default_handler(WARNING)
    })?;
    report_signals(&[])
}

/// For a daemon that has learnt in another way that its launcher's machine is lost. Returns when the
/// deputy has ended, and says whether there was one.
pub fn call_deputy() -> bool {
    let terms = STATE.lock().terms.clone();
    terms.is_some_and(|terms| run_deputy(&terms).unwrap_or(false))
}

/// For a standing daemon: starts a deputy for each job that the last one here answered for.
pub fn take_up_charges(note: Note, credentials: &Credentials) -> io::Result<()> {
    CREDENTIALS.get_or_init(|| credentials.clone());
    for (charge, terms) in charges::inherit(note, credentials.version.clone())? {
        thread::Builder::new().spawn(move || stand_by(&charge, &terms).map(drop))?;
    }
    Ok(())
}

/// For a launcher that is not heard. It may be about to call.
fn stand_by(charge: &Charge, terms: &Terms) -> io::Result<bool> {
    if is_back_within(REDIAL_TIME, terms) {
        return Ok(false);
    }
    charge.set(Some(terms));
    run_deputy(terms)
}

pub(crate) fn serve(mut session: Session, credentials: &Credentials) -> Result<(), Error> {
    CREDENTIALS.get_or_init(|| credentials.clone());
    session.keep_alive(SILENCE_LIMIT)?;
    session.send(&*NUMBER)?;
    let (mut terms, told) = match session.receive()? {
        Opening::Launcher(terms, told) => (terms, told),
        Opening::Inquiry(launcher) => {
            let is_heard = STATE.lock().lines.values().any(|it| it.launcher == launcher);
            return session.send(&is_heard);
        }
        Opening::Trial(succession) => {
            let said = deputy(&succession).stdout(Stdio::piped()).output()?;
            let text = String::from_utf8_lossy(&said.stdout);
            return session.send(&said.status.success().then_some(text));
        }
    };
    let (id, bell) = (rand::random(), Arc::new(Bell::new()?));
    change(|state| {
        let line = Line { launcher: terms.launcher, bell: bell.clone(), is_released: false };
        state.lines.insert(id, line);
        state.terms = Some(terms.clone());
    });
    let charge = Charge::none();
    let outcome = attend(session, &bell, id, told, (&mut terms, &charge));
    let has_vanished = outcome.is_ok() && terms.owes_farewell;
    change(|state| {
        state.lines.remove(&id);
        // A hired daemon would end at once.
        state.deputies += usize::from(has_vanished);
        state.aftermath = match outcome {
            Ok(()) => Attendance::Nobody,
            Err(_) => Attendance::CutOff(Instant::now()),
        };
    });
    if has_vanished {
        let ran = run_deputy(&terms);
        change(|state| state.deputies -= 1);
        ran?;
    } else if outcome.is_err() {
        stand_by(&charge, &terms)?;
    }
    Ok(())
}

/// Returns when the launcher has ended. Fails if the connection does.
fn attend(
    mut session: Session,
    bell: &Bell,
    id: u64,
    mut told: usize,
    (terms, charge): (&mut Terms, &Charge),
) -> Result<(), Error> {
    loop {
        charge.set(terms.owes_farewell.then_some(terms));
        let untold = Vec::from_iter(STATE.lock().signals.iter().skip(told).copied());
        untold.iter().try_for_each(|signal| session.send(signal))?;
        told += untold.len();
        if bell.has_news(&session)? {
            // A session does not tell an orderly end from a reset.
            if recv(&session, &mut [0], RecvFlags::PEEK)?.0 == 0 {
                return Ok(());
            }
            match session.receive()? {
                Word::Release => change(|state| {
                    _ = state.lines.entry(id).and_modify(|line| line.is_released = true)
                }),
                Word::Terms(new) => (STATE.lock().terms, *terms) = (Some(new.clone()), new),
            }
        }
    }
}

fn deputy(succession: &str) -> Command {
    let mut command = child::command("deputy");
    command.arg(succession).args(KEY.get());
    command
}

/// One that fails is replaced. The next finds out for itself whether anything is left to do.
fn run_deputy(terms: &Terms) -> io::Result<bool> {
    let Some(succession) = &terms.succession else { return Ok(false) };
    change(|state| state.deputies += 1);
    let mut ended = accompany(succession, terms);
    for _ in 1..DEPUTIES_IN_A_ROW {
        let is_done = |it: &ExitStatus| it.code().is_some_and(|it| it != i32::from(OWN_FAILURE));
        if ended.as_ref().is_ok_and(is_done) || is_back_within(LOOK, terms) {
            break;
        }
        ended = accompany(succession, terms);
    }
    change(|state| state.deputies -= 1);
    ended.map(|_| true)
}

/// The end of its standard input tells it that the launcher has called again, and a line that another
/// daemon still hears it.
fn accompany(succession: &str, terms: &Terms) -> io::Result<ExitStatus> {
    let mut deputy = deputy(succession).stdin(Stdio::piped()).spawn()?;
    let (mut asked_at, (tell, told)) = (Instant::now(), mpsc::channel());
    while matches!(deputy.try_wait(), Ok(None)) && !is_back_within(LOOK, terms) {
        if asked_at.elapsed() >= BETWEEN_INQUIRIES {
            asked_at = Instant::now();
            for peer in terms.peers.clone() {
                let (tell, launcher) = (tell.clone(), terms.launcher);
                // A peer that is not asked is like one that does not answer.
                let _ = thread::Builder::new()
                    .spawn(move || hears(&peer, launcher).unwrap_or(false).then(|| tell.send(())));
            }
        }
        if told.try_iter().count() > 0 {
            // One that has become the launcher reads no more.
            let input = deputy.stdin.as_ref().expect("it is piped");
            let _ = ioctl_fionbio(input, true).and_then(|()| rustix::io::write(input, b"\n"));
        }
    }
    deputy.wait()
}

fn hears(peer: &str, launcher: u64) -> Result<bool, Error> {
    let credentials = CREDENTIALS.get().expect("a launcher has called");
    let (mut session, _): (_, u64) =
        Session::dial(peer, credentials, Purpose::Lifeline, BETWEEN_INQUIRIES)?;
    session.keep_alive(SILENCE_LIMIT)?;
    session.send(&Opening::Inquiry(launcher))?;
    session.receive()
}

fn is_back_within(time: Duration, terms: &Terms) -> bool {
    let is_away = |state: &mut State| state.lines.values().all(|it| it.launcher != terms.launcher);
    !CHANGED.wait_while_for(&mut STATE.lock(), is_away, time).timed_out()
}

fn change(act: impl FnOnce(&mut State)) {
    act(&mut STATE.lock());
    CHANGED.notify_all();
}
