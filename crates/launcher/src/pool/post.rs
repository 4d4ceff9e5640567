//! One node's lifeline, on a thread that keeps trying the node while it is away.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};
use tessellate_hosts::Daemon;
use tessellate_net::{Credentials, Error};
use tessellate_node::lifeline::{Bell, Lifeline, Terms, WARNING};
use tessellate_sys::thread::try_start;

const REDIAL_PAUSE: Duration = Duration::from_millis(500);
/// For a node that nobody is waiting for, such as one that was drained long ago.
const LONGEST_REDIAL_PAUSE: Duration = Duration::from_secs(60);
/// Between attempts to start a daemon. It doubles, since each is a login or a call to the scheduler.
const FIRST_START_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_START_PAUSE: Duration = Duration::from_secs(60);
/// A machine that is still there this long after its warning is not going after all.
const FALSE_ALARM: Duration = Duration::from_secs(600);
/// After this silence a host is tried by its name in any case, since only ssh may know where that leads.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const END_PATIENCE: Duration = Duration::from_secs(4);

/// Starts a new daemon for the node, which lasts until this is dropped or called again. The kernel
/// ties a process to the thread that started it, so only the post's own thread calls it.
pub type Starter = Box<dyn FnMut() -> Result<Daemon> + Send>;

#[derive(Clone)]
pub struct Post(Arc<Shared>);

pub enum News {
    Signal(i32),
    IsUp(bool),
}

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    bell: Bell,
}

#[derive(Default)]
struct State {
    /// The last that was started, or named.
    daemon: Option<Daemon>,
    is_up: bool,
    /// Why the last attempt at it failed.
    failure: Option<String>,
    warned_at: Option<Instant>,
    is_released: bool,
    /// It has left the job, and so must not take that over.
    has_left: bool,
    /// If its daemon is gone: when to start another, and how long to wait after that.
    restart: Option<(Instant, Duration)>,
    /// The user has asked for it, so that is due now.
    is_summoned: bool,
    is_starting: bool,
    /// The post's thread holds a daemon that it has started.
    has_started: bool,
    is_closed: bool,
}

impl Post {
    pub fn open(
        daemon: Option<Daemon>,
        (starter, host): (Option<Starter>, Option<String>),
        (credentials, terms): (Credentials, [Terms; 2]),
        tell: impl Fn(News) + Send + 'static,
    ) -> Result<Post> {
        let state = Mutex::new(State { daemon, ..State::default() });
        let post = Post(Arc::new(Shared { state, changed: Condvar::new(), bell: Bell::new()? }));
        let lookout =
            Lookout { post: post.clone(), starter, host, credentials, terms, heard: (0, 0) };
        try_start("lookout", move || lookout.run(&tell))?;
        Ok(post)
    }

    pub fn daemon(&self) -> Option<Daemon> {
        self.0.state.lock().daemon.clone()
    }

    pub fn is_up(&self) -> bool {
        self.0.state.lock().is_up
    }

    /// How long ago its machine said that it was about to go.
    pub fn warned(&self) -> Option<Duration> {
        self.0.state.lock().warned_at.map(|it| it.elapsed()).filter(|&it| it < FALSE_ALARM)
    }

    pub fn disregard_warning(&self) {
        self.change(|state| state.warned_at = None);
    }

    pub fn is_released(&self) -> bool {
        self.0.state.lock().is_released
    }

    /// The job has done all that it can about the warning.
    pub fn release(&self) {
        self.change(|state| state.is_released = true);
        self.0.bell.ring();
    }

    pub fn note_departure(&self, has_left: bool) {
        self.change(|state| state.has_left = has_left);
        self.0.bell.ring();
    }

    /// Says whether a daemon that is gone is to be started again.
    pub fn want(&self, is_wanted: bool) {
        if self.0.state.lock().restart.is_some() != is_wanted {
            let restart = is_wanted.then(|| (Instant::now(), FIRST_START_PAUSE));
            self.change(|state| state.restart = restart);
        }
    }

    /// Returns once it is up, unless the next attempt at it fails.
    pub fn summon(&self) -> Result<Daemon> {
        self.change(|state| (state.failure, state.is_summoned) = (None, true));
        let mut state = self.0.state.lock();
        self.0.changed.wait_while(&mut state, |it| !it.is_up && it.failure.is_none());
        state.is_summoned = false;
        let daemon = state.daemon.clone().filter(|_| state.is_up);
        daemon.ok_or_else(|| anyhow!(state.failure.clone().unwrap_or_default()))
    }

    /// If a daemon is being started, waits for the outcome.
    pub fn await_start(&self, deadline: Instant) {
        self.0.changed.wait_while_until(&mut self.0.state.lock(), |it| it.is_starting, deadline);
    }

    pub fn close(&self) {
        self.change(|state| state.is_closed = true);
        self.0.bell.ring();
    }

    /// For one that is closed: returns once it has hung up, and any daemon that it started has ended.
    pub fn await_end(&self) {
        self.0.changed.wait_while_for(
            &mut self.0.state.lock(),
            |it| it.has_started || it.is_up,
            END_PATIENCE,
        );
    }

    fn change(&self, act: impl FnOnce(&mut State)) {
        act(&mut self.0.state.lock());
        self.0.changed.notify_all();
    }
}

struct Lookout {
    post: Post,
    starter: Option<Starter>,
    /// The name that the starter goes by, which may come to lead elsewhere.
    host: Option<String>,
    credentials: Credentials,
    /// For a node of the job, and for one that has left it.
    terms: [Terms; 2],
    /// A daemon, and how many of its signals have been heard of.
    heard: (u64, usize),
}

impl Lookout {
    fn run(mut self, tell: &dyn Fn(News)) {
        let (post, mut last_line) = (self.post.clone(), Instant::now());
        while !post.0.state.lock().is_closed {
            let failure = match self.dial() {
                Ok(line) => {
                    let began = Instant::now();
                    self.attend(line, tell);
                    last_line = Instant::now();
                    // A daemon that keeps hanging up is not to be flooded with calls.
                    if began.elapsed() > REDIAL_PAUSE || post.0.state.lock().is_closed {
                        continue;
                    }
                    Some(Error::Closed.to_string())
                }
                // A machine that is down does not even refuse, and a paused one has a daemon.
                Err(error @ (Error::Silent | Error::Io(_))) if !self.may_have_moved(last_line) => {
                    Some(error.to_string())
                }
                Err(error) => match self.restart(error) {
                    Some(Ok(())) => continue,
                    outcome => outcome.and_then(Result::err).map(|why| format!("{why:#}")),
                },
            };
            post.change(|state| state.failure = failure.or(state.failure.take()));
            let mut state = post.0.state.lock();
            let pause = match state.restart.is_some() || state.is_summoned {
                _ if state.is_closed => break,
                true => REDIAL_PAUSE,
                false => (last_line.elapsed() / 50).clamp(REDIAL_PAUSE, LONGEST_REDIAL_PAUSE),
            };
            post.0.changed.wait_for(&mut state, pause);
        }
        drop(self);
        post.change(|state| state.has_started = false);
    }

    /// For a host that is silent: whether it may be back under another address.
    fn may_have_moved(&self, last_line: Instant) -> bool {
        let old = self.post.daemon().and_then(|it| it.address.parse::<SocketAddr>().ok());
        let Some((host, old)) = self.host.as_deref().zip(old) else { return false };
        let state = self.post.0.state.lock();
        let (is_summoned, is_wanted) = (state.is_summoned, state.restart.is_some());
        drop(state);
        // A machine may take its own name for loopback.
        let is_other = |it: SocketAddr| it.ip() != old.ip() && !it.ip().is_loopback();
        let leads_elsewhere = || (host, 0).to_socket_addrs().is_ok_and(|mut it| it.all(is_other));
        !old.ip().is_loopback()
            && (is_summoned
                || is_wanted && (last_line.elapsed() > LONGEST_PAUSE || leads_elsewhere()))
    }

    fn dial(&self) -> Result<Lifeline, Error> {
        let address = self.post.daemon().ok_or(Error::Vacant)?.address;
        let heard = |daemon| if daemon == self.heard.0 { self.heard.1 } else { 0 };
        Lifeline::dial(&address, &self.credentials, self.terms(), heard)
    }

    fn terms(&self) -> &Terms {
        &self.terms[usize::from(self.post.0.state.lock().has_left)]
    }

    /// `None` if it is not time for that.
    fn restart(&mut self, why: Error) -> Option<Result<()>> {
        let Some(starter) = &mut self.starter else { return Some(Err(why.into())) };
        let is_due =
            |it: &State| it.is_summoned || it.restart.is_some_and(|it| it.0 <= Instant::now());
        is_due(&self.post.0.state.lock()).then_some(())?;
        self.post.change(|state| state.is_starting = true);
        let started = starter();
        let next = |(_, pause)| (Instant::now() + pause, LONGEST_START_PAUSE.min(2 * pause));
        self.post.change(|state| {
            (state.restart, state.is_starting) = (state.restart.map(next), false);
            if let Ok(daemon) = &started {
                (state.daemon, state.has_started) = (Some(daemon.clone()), true);
            }
        });
        Some(started.map(drop))
    }

    fn attend(&mut self, mut line: Lifeline, tell: &dyn Fn(News)) {
        if line.daemon != self.heard.0 {
            self.heard = (line.daemon, 0);
            self.post.change(|state| (state.warned_at, state.is_released) = (None, false));
        }
        self.post.change(|state| state.is_up = true);
        tell(News::IsUp(true));
        // Whatever has broken it, it is dialled again.
        let _ = self.listen(&mut line, tell);
        self.post.change(|state| state.is_up = false);
        tell(News::IsUp(false));
    }

    fn listen(&mut self, line: &mut Lifeline, tell: &dyn Fn(News)) -> Result<(), Error> {
        while !self.post.0.state.lock().is_closed {
            line.change_terms(self.terms().clone())?;
            if self.post.is_released() {
                line.release()?;
            }
            let Some(signal) = line.next_signal(&self.post.0.bell)? else { continue };
            self.heard.1 += 1;
            if signal == WARNING && self.post.warned().is_none() {
                self.post
                    .change(|it| (it.warned_at, it.is_released) = (Some(Instant::now()), false));
            }
            tell(News::Signal(signal));
        }
        line.change_terms(Terms { owes_farewell: false, ..self.terms().clone() })
    }
}
