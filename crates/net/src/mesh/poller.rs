//! The I/O threads. Each waits on its share of the connections, and runs the handler itself.

use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, thread};

use rustc_hash::FxHashMap;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::retry_on_intr;
use tessellate_types::NodeId;

use super::header::Kind;
use super::inbox::Inbox;
use super::slow_link::{DelayLine, Delivery};
use super::{Channel, Handler, IoThreads, Lane, Linger, Loss, Route, Shared};
use crate::Error;

/// Any other token is a connection's number, and in its lower half a channel's index.
const WAKE: u64 = u64::MAX;
const EVENTS_AT_ONCE: usize = 64;
/// With no reply to ride on, an acknowledgement goes by itself after this much. That bounds what
/// the sender keeps.
const ACK_EVERY_BYTES: u64 = 1 << 20;

/// Each I/O thread's epoll instance. Dropping this wakes the threads.
pub struct Pollers {
    urgent: Vec<Arc<OwnedFd>>,
    bulk: Arc<OwnedFd>,
    bell: Arc<OwnedFd>,
}

impl Pollers {
    pub fn watch_for(&self, route: Route, channel: usize, connection: u32) -> Watch {
        let epoll = match route.lane {
            Lane::Urgent => &self.urgent[route.peer.index() % self.urgent.len()],
            Lane::Bulk => &self.bulk,
        };
        Watch { epoll: epoll.clone(), token: u64::from(connection) << 32 | channel as u64 }
    }
}

impl Drop for Pollers {
    fn drop(&mut self) {
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).expect("the bell is rung once");
    }
}

/// One socket's place with its I/O thread.
pub struct Watch {
    epoll: Arc<OwnedFd>,
    token: u64,
}

impl Watch {
    pub fn add(&self, socket: &TcpStream, wants_room: bool) {
        epoll::add(&self.epoll, socket, EventData::new_u64(self.token), interest(wants_room))
            .expect("the kernel can watch one more socket");
    }

    pub fn change(&self, socket: &TcpStream, wants_room: bool) {
        epoll::modify(&self.epoll, socket, EventData::new_u64(self.token), interest(wants_room))
            .expect("an open connection is watched");
    }

    pub fn remove(&self, socket: &TcpStream) {
        epoll::delete(&self.epoll, socket).expect("an open connection is watched");
    }
}

/// Level-triggered, so a read need not be followed by another that finds nothing.
fn interest(wants_room: bool) -> EventFlags {
    if wants_room { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN }
}

pub fn start(
    shared: &Arc<Shared>,
    handler: &Arc<dyn Handler>,
    threads: &IoThreads,
) -> io::Result<()> {
    assert!(threads.urgent > 0 && shared.pollers.lock().is_none(), "a mesh is started once");
    let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
    let spawn = |lane| {
        let poller = Poller::new(shared.clone(), handler.clone(), bell.clone())?;
        let (epoll, on_start) = (poller.epoll.clone(), threads.on_start.clone());
        let linger =
            if lane == Lane::Urgent { threads.linger } else { IoThreads::default().linger };
        thread::Builder::new().name(format!("net-{lane:?}").to_lowercase()).spawn(move || {
            on_start(lane);
            poller.run(linger)
        })?;
        io::Result::Ok(epoll)
    };
    let urgent = (0..threads.urgent).map(|_| spawn(Lane::Urgent)).collect::<Result<_, _>>()?;
    let bulk = spawn(Lane::Bulk)?;
    *shared.pollers.lock() = Some(Pollers { urgent, bulk, bell });
    shared.channels.iter().for_each(|it| shared.watch(it.route, &mut it.outbox.lock()));
    Ok(())
}

struct Poller {
    shared: Arc<Shared>,
    handler: Arc<dyn Handler>,
    epoll: Arc<OwnedFd>,
    /// It would leave the epoll instance if it were closed.
    _bell: Arc<OwnedFd>,
    /// By channel.
    inboxes: FxHashMap<usize, Inbox>,
    spare_buffer: Vec<u8>,
    /// Only with a slow link.
    delay_line: Option<DelayLine>,
}

impl Poller {
    fn new(
        shared: Arc<Shared>,
        handler: Arc<dyn Handler>,
        bell: Arc<OwnedFd>,
    ) -> io::Result<Poller> {
        let epoll = Arc::new(epoll::create(CreateFlags::CLOEXEC)?);
        let delay_line = shared.shaper.as_ref().map(|_| DelayLine::new()).transpose()?;
        for waker in delay_line.iter().map(|line| &line.timer).chain([&*bell]) {
            epoll::add(&epoll, waker, EventData::new_u64(WAKE), EventFlags::IN)?;
        }
        let (inboxes, spare_buffer) = Default::default();
        Ok(Poller { shared, handler, epoll, _bell: bell, inboxes, spare_buffer, delay_line })
    }

    fn run(mut self, linger: Linger) {
        let shared = self.shared.clone();
        let mut events = Vec::with_capacity(EVENTS_AT_ONCE);
        while !shared.is_closed() {
            let mut wait = |limit| {
                retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(&mut events), limit))
                    .expect("the epoll instance is valid")
            };
            if !linger(&mut || wait(Some(&Timespec { tv_sec: 0, tv_nsec: 0 })) > 0) {
                wait(None);
            }
            let events = events.drain(..).map(|event| ({ event.data }.u64(), event.flags));
            for (token, flags) in events.filter(|&(token, _)| token != WAKE) {
                let channel = &shared.channels[token as u32 as usize];
                if flags.contains(EventFlags::OUT) {
                    channel.outbox.lock().write();
                }
                if flags != EventFlags::OUT {
                    self.read(channel, (token >> 32) as u32);
                }
            }
            self.release_delayed();
            self.handler.on_lull();
        }
    }

    fn read(&mut self, Channel { route, outbox, tally }: &Channel, connection: u32) {
        let Poller { shared, handler, delay_line, inboxes, spare_buffer, .. } = self;
        let inbox = inboxes.entry(shared.index(*route)).or_default();
        if !inbox.is_fed_by(connection) {
            // Either it is new, and the next event finds it here; or it has been replaced.
            inbox.feed = outbox.lock().take_feed().or(inbox.feed.take());
            return;
        }

        let mut delay = shared.shaper_for(route.peer).zip(delay_line.as_mut());
        let (before, mut pinged, mut parted) = (tally.received.load(Relaxed), false, false);
        let mut rested = false;
        let outcome = inbox.read(tally, spare_buffer, |stamp, kind, bytes| {
            shared.clock.witness(stamp);
            match (kind, &mut delay) {
                _ if shared.is_closed() => {}
                (Kind::Delayed(left), Some((shaper, line))) => {
                    line.hold_message(shaper, *route, left, bytes)
                }
                (Kind::Message | Kind::Delayed(_), _) => handler.on_message(route.peer, bytes),
                (Kind::Ack, _) => {}
                (Kind::Ping, _) => pinged = true,
                (Kind::Rest, _) => rested = true,
                (Kind::Knock(node, lane), _) => shared.knock(node, lane),
                (Kind::Farewell, _) => parted = true,
            }
        });

        let after = tally.received.load(Relaxed);
        if route.lane == Lane::Bulk {
            outbox.lock().trim(tally);
        }
        if parted && outbox.lock().close() {
            inbox.feed = None;
            match delay {
                Some((shaper, line)) => line.hold_farewell(shaper, *route),
                None => report_farewell(&**handler, route.peer),
            }
        } else if outcome.is_err() || rested {
            inbox.feed = None;
            let mut outbox = outbox.lock();
            let was_meant = rested || outbox.is_resting();
            outbox.disconnect(connection, after);
            // Otherwise the peer may have died, and dialling it will tell.
            if !was_meant || outbox.is_waiting(tally) {
                shared.demand(*route, &mut outbox);
            }
        } else if pinged || before / ACK_EVERY_BYTES < after / ACK_EVERY_BYTES {
            outbox.lock().acknowledge(tally);
        }
    }

    fn release_delayed(&mut self) {
        let Some((shaper, line)) = self.shared.shaper.as_ref().zip(self.delay_line.as_mut()) else {
            return;
        };
        while let Some((peer, delivery)) = line.release(shaper).filter(|_| !self.shared.is_closed())
        {
            match delivery {
                Delivery::Message(bytes) => self.handler.on_message(peer, &bytes),
                Delivery::Farewell => report_farewell(&*self.handler, peer),
            }
        }
    }
}

fn report_farewell(handler: &dyn Handler, peer: NodeId) {
    handler.on_lost(peer, Loss::Ended(Error::Closed.to_string()));
}
