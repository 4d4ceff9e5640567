//! How a process learns that a connection needs it: from threads that wait, or by interrupts.

use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tessellate_sys::interrupt;
use tessellate_sys::thread::try_start;

use super::receiver::{Receiver, WAKE};
use super::{Handler, IoThreads, Lane, Linger, OnLost, Route, Shared};

/// The epoll instance of each [`Receiver`]. Dropping this wakes their threads.
pub struct Pollers {
    urgent: Vec<Arc<OwnedFd>>,
    bulk: Arc<OwnedFd>,
    /// `None` if there are no threads, and sockets raise interrupts.
    bell: Option<Arc<OwnedFd>>,
}

impl Pollers {
    pub fn watch_for(&self, route: Route, channel: usize, connection: u32) -> Watch {
        let epoll = match route.lane {
            Lane::Urgent => &self.urgent[route.peer.index() % self.urgent.len()],
            Lane::Bulk | Lane::Extra(_) => &self.bulk,
        };
        let token = u64::from(connection) << 32 | channel as u64;
        Watch { epoll: epoll.clone(), token, interrupts: self.bell.is_none() }
    }

    fn install(self, shared: &Shared) {
        assert!(shared.pollers.lock().replace(self).is_none(), "a mesh is started once");
        shared.channels.iter().for_each(|it| shared.watch(it.route, &mut it.outbox.lock()));
    }
}

impl Drop for Pollers {
    fn drop(&mut self) {
        if let Some(bell) = &self.bell {
            rustix::io::write(bell, &1_u64.to_ne_bytes()).expect("the bell is rung once");
        }
    }
}

/// One socket's place with its receiver.
pub struct Watch {
    epoll: Arc<OwnedFd>,
    token: u64,
    interrupts: bool,
}

impl Watch {
    pub fn add(&self, socket: &TcpStream, wants_room: bool) {
        if self.interrupts {
            interrupt::on_activity(socket).expect("a socket can send signals");
        }
        epoll::add(&self.epoll, socket, EventData::new_u64(self.token), interest(wants_room))
            .expect("the kernel can watch one more socket");
        self.catch_up(true);
    }

    pub fn change(&self, socket: &TcpStream, wants_room: bool) {
        epoll::modify(&self.epoll, socket, EventData::new_u64(self.token), interest(wants_room))
            .expect("an open connection is watched");
        self.catch_up(wants_room);
    }

    pub fn remove(&self, socket: &TcpStream) {
        epoll::delete(&self.epoll, socket).expect("an open connection is watched");
    }

    /// What is now watched for may have happened already, with an interrupt that found nothing.
    fn catch_up(&self, watches_more: bool) {
        if self.interrupts && watches_more {
            interrupt::raise();
        }
    }
}

/// Level-triggered, so a read need not be followed by another that finds nothing.
fn interest(wants_room: bool) -> EventFlags {
    let reads = EventFlags::IN | EventFlags::RDHUP;
    if wants_room { reads | EventFlags::OUT } else { reads }
}

pub fn start_interrupts(shared: &Arc<Shared>, on_lost: &OnLost) -> io::Result<Receiver> {
    let receiver = Receiver::new(shared.clone(), on_lost.clone())?;
    let epoll = receiver.epoll.clone();
    Pollers { urgent: vec![epoll.clone()], bulk: epoll, bell: None }.install(shared);
    Ok(receiver)
}

pub fn start_threads(
    shared: &Arc<Shared>,
    handler: Arc<dyn Handler>,
    on_lost: &OnLost,
    threads: &IoThreads,
) -> io::Result<()> {
    assert!(threads.urgent > 0);
    let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
    let spawn = |lane: Lane, linger| {
        let receiver = Receiver::new(shared.clone(), on_lost.clone())?;
        let (epoll, name) = (receiver.epoll.clone(), format!("net-{lane:?}").to_lowercase());
        let new_timer = |_| timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
        let timer = shared.shaper.as_ref().map(new_timer).transpose()?;
        for waker in timer.iter().chain([&*bell]) {
            epoll::add(&epoll, waker, EventData::new_u64(WAKE), EventFlags::IN)?;
        }
        let thread = IoThread { receiver, handler: handler.clone(), timer, _bell: bell.clone() };
        let shared = shared.clone();
        try_start(&name, move || thread.run(&shared, linger))?;
        io::Result::Ok(epoll)
    };
    let urgent = (0..threads.urgent).map(|_| spawn(Lane::Urgent, threads.linger));
    let urgent = urgent.collect::<Result<_, _>>()?;
    let bulk = spawn(Lane::Bulk, IoThreads::default().linger)?;
    Pollers { urgent, bulk, bell: Some(bell) }.install(shared);
    Ok(())
}

struct IoThread {
    receiver: Receiver,
    handler: Arc<dyn Handler>,
    /// Only with a slow link. Unlike a time-out, a timerfd is given no slack.
    timer: Option<OwnedFd>,
    /// It would leave the epoll instance if it were closed.
    _bell: Arc<OwnedFd>,
}

impl IoThread {
    fn run(self, shared: &Shared, linger: Linger) {
        let on_message = &mut |from, bytes: &[u8]| self.handler.on_message(from, bytes);
        while !shared.is_closed() {
            if !linger(&mut || self.receiver.poll(on_message).found_work) {
                self.set_timer();
                self.receiver.serve(None, on_message);
            }
        }
    }

    /// Setting it also clears it.
    fn set_timer(&self) {
        let Some(timer) = &self.timer else { return };
        let least = Duration::from_nanos(1);
        let after = self.receiver.next_due().map_or(Duration::ZERO, |after| after.max(least));
        let it_value = after.try_into().expect("it is short");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting).expect("the timer is valid");
    }
}
