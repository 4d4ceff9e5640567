//! The I/O threads. Each waits on its share of the connections, and runs the handler itself.

use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::{io, thread};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::retry_on_intr;
use tessellate_types::JobTime;

use super::slow_link::{DelayLine, Delivery};
use super::{Channel, Handler, IoThreads, Lane, Route, Shared};

/// Any other token is a channel's index.
const TIMER: u64 = u64::MAX;
const EVENTS_AT_ONCE: usize = 64;

/// Each I/O thread's epoll instance.
pub struct Pollers {
    urgent: Vec<Arc<OwnedFd>>,
    bulk: Arc<OwnedFd>,
}

impl Pollers {
    pub fn watch_for(&self, route: Route, channel: usize) -> Watch {
        let epoll = match route.lane {
            Lane::Urgent => &self.urgent[route.peer.index() % self.urgent.len()],
            Lane::Bulk => &self.bulk,
        };
        Watch { epoll: epoll.clone(), token: channel as u64 }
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
    assert!(threads.urgent > 0 && shared.pollers.get().is_none(), "a mesh is started once");
    let spawn = |lane| {
        let poller = Poller::new(shared.clone(), handler.clone())?;
        let (epoll, on_start) = (poller.epoll.clone(), threads.on_start.clone());
        thread::Builder::new().name(format!("net-{lane:?}").to_lowercase()).spawn(move || {
            on_start(lane);
            poller.run()
        })?;
        io::Result::Ok(epoll)
    };
    let urgent = (0..threads.urgent).map(|_| spawn(Lane::Urgent)).collect::<Result<_, _>>()?;
    let bulk = spawn(Lane::Bulk)?;
    let pollers = shared.pollers.get_or_init(|| Pollers { urgent, bulk });
    for (index, channel) in shared.channels.iter().enumerate() {
        channel.outbox.lock().watch(pollers.watch_for(channel.route, index));
    }
    Ok(())
}

struct Poller {
    shared: Arc<Shared>,
    handler: Arc<dyn Handler>,
    epoll: Arc<OwnedFd>,
    spare_buffer: Vec<u8>,
    /// Only with a slow link.
    delay_line: Option<DelayLine>,
}

impl Poller {
    fn new(shared: Arc<Shared>, handler: Arc<dyn Handler>) -> io::Result<Poller> {
        let epoll = Arc::new(epoll::create(CreateFlags::CLOEXEC)?);
        let delay_line = shared.shaper.as_ref().map(|_| DelayLine::new()).transpose()?;
        if let Some(line) = &delay_line {
            epoll::add(&epoll, &line.timer, EventData::new_u64(TIMER), EventFlags::IN)?;
        }
        Ok(Poller { shared, handler, epoll, spare_buffer: Vec::new(), delay_line })
    }

    fn run(mut self) -> ! {
        let shared = self.shared.clone();
        let mut events = Vec::with_capacity(EVENTS_AT_ONCE);
        loop {
            retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(&mut events), None))
                .expect("the epoll instance is valid");
            for event in events.drain(..).filter(|event| { event.data }.u64() != TIMER) {
                let (channel, flags) =
                    (&shared.channels[{ event.data }.u64() as usize], event.flags);
                if flags.contains(EventFlags::OUT) {
                    channel.outbox.lock().write();
                }
                if flags != EventFlags::OUT {
                    self.read(channel);
                }
            }
            self.release_delayed();
        }
    }

    fn read(&mut self, channel: &Channel) {
        let Poller { shared, handler, delay_line, .. } = self;
        let route = channel.route;
        let mut delay = shared.shaper_for(route.peer).zip(delay_line.as_mut());
        let mut slot = channel.inbox.lock();
        let inbox = slot.as_mut().expect("a watched channel has an inbox");
        let outcome =
            inbox.read(&mut self.spare_buffer, |stamp: JobTime, bytes| match &mut delay {
                Some((shaper, line)) => line.hold_message(shaper, route, stamp, bytes),
                None => {
                    shared.clock.witness(stamp);
                    handler.on_message(route.peer, bytes);
                }
            });
        if let Err(why) = outcome {
            channel.outbox.lock().close();
            epoll::delete(&self.epoll, &inbox.socket).expect("the socket was watched");
            *slot = None;
            match delay {
                Some((shaper, line)) => line.hold_loss(shaper, route, why.to_string()),
                None => handler.on_lost(route.peer, why.to_string()),
            }
        }
    }

    /// All clocks are one here, and a message is held past its stamp, so none needs raising.
    fn release_delayed(&mut self) {
        let Some((shaper, line)) = self.shared.shaper.as_ref().zip(self.delay_line.as_mut()) else {
            return;
        };
        while let Some((peer, delivery)) = line.release(shaper) {
            match delivery {
                Delivery::Message(bytes) => self.handler.on_message(peer, &bytes),
                Delivery::Loss(why) => self.handler.on_lost(peer, why),
            }
        }
    }
}
