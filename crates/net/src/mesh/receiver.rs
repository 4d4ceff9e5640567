//! Reading whichever connections are ready. Any number of threads may do so at once.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use antidote::Mutex;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventFlags};
use rustix::io::Errno;
use tessellate_types::NodeId;

use super::header::Kind;
use super::inbox::Inbox;
use super::slow_link::{DelayLine, Delivery};
use super::{Channel, Loss, OnLost, Shared, monotonic_now};
use crate::Error;

/// Any other token is a connection's number, and in its lower half a channel's index.
pub const WAKE: u64 = u64::MAX;
const EVENTS_AT_ONCE: usize = 64;
/// With no reply to ride on, an acknowledgement goes by itself after this much. That bounds what
/// the sender keeps.
const ACK_EVERY_BYTES: u64 = 1 << 20;

type OnMessage<'a> = dyn FnMut(NodeId, &[u8]) + 'a;

pub struct Receiver {
    shared: Arc<Shared>,
    on_lost: OnLost,
    pub(super) epoll: Arc<OwnedFd>,
    spare_buffers: Mutex<Vec<Vec<u8>>>,
    /// Used only with a slow link.
    delay_line: Mutex<DelayLine>,
}

#[derive(Clone, Copy, Default)]
pub struct Polled {
    pub found_work: bool,
    /// Somebody must poll again, though no interrupt may come.
    pub left_work: bool,
}

impl Receiver {
    pub(super) fn new(shared: Arc<Shared>, on_lost: OnLost) -> io::Result<Receiver> {
        let epoll = Arc::new(epoll::create(CreateFlags::CLOEXEC)?);
        let (spare_buffers, delay_line) = Default::default();
        Ok(Receiver { shared, on_lost, epoll, spare_buffers, delay_line })
    }

    /// Reads once from each connection that is ready and that no other thread is reading.
    pub fn poll(&self, on_message: &mut OnMessage) -> Polled {
        self.serve(Some(&Timespec::default()), on_message)
    }

    /// How soon to poll for the messages that a slow link is delaying.
    pub fn next_due(&self) -> Option<Duration> {
        self.shared.shaper.as_ref()?;
        self.delay_line.lock().next_due().map(|due| due.since(monotonic_now()))
    }

    pub(super) fn serve(&self, limit: Option<&Timespec>, on_message: &mut OnMessage) -> Polled {
        let mut events = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        let events = match epoll::wait(&self.epoll, &mut events, limit) {
            Err(Errno::INTR) => return Polled { found_work: false, left_work: true },
            result => result.expect("the epoll instance is valid").0,
        };
        let mut polled = Polled { found_work: false, left_work: events.len() == EVENTS_AT_ONCE };
        for is_bulk in [false, true] {
            let events = events.iter().map(|event| ({ event.data }.u64(), event.flags));
            for (token, flags) in events.filter(|&(token, _)| token != WAKE) {
                let channel = &self.shared.channels[token as u32 as usize];
                if channel.route.lane.is_bulk() == is_bulk {
                    polled.found_work = true;
                    polled.left_work |= self.attend(channel, token >> 32, flags, on_message);
                }
            }
        }
        polled.found_work |= self.release_delayed(on_message);
        polled
    }

    /// Returns whether the channel needs another look.
    fn attend(
        &self,
        channel: &Channel,
        connection: u64,
        flags: EventFlags,
        on_message: &mut OnMessage,
    ) -> bool {
        if flags.contains(EventFlags::OUT) {
            channel.outbox.lock().write();
        }
        if flags == EventFlags::OUT {
            return false;
        }
        channel.has_more.store(true, SeqCst);
        let Ok(mut inbox) = channel.inbox.try_lock() else { return false };
        channel.has_more.store(false, SeqCst);
        let mut spare = self.spare_buffers.lock().pop().unwrap_or_default();
        let left_bytes = self.read(channel, &mut inbox, connection as u32, &mut spare, on_message);
        self.spare_buffers.lock().push(spare);
        drop(inbox);
        // The end of a stream is found by a read of its own.
        left_bytes || flags.contains(EventFlags::RDHUP) || channel.has_more.load(SeqCst)
    }

    /// Returns whether there may be more to read.
    fn read(
        &self,
        Channel { route, outbox, tally, .. }: &Channel,
        inbox: &mut Inbox,
        connection: u32,
        spare: &mut Vec<u8>,
        on_message: &mut OnMessage,
    ) -> bool {
        if !inbox.is_fed_by(connection) {
            // Either it is new, and the next event finds it here; or it has been replaced.
            inbox.feed = outbox.lock().take_feed().or(inbox.feed.take());
            return true;
        }

        let (shared, shaper) = (&self.shared, self.shared.shaper_for(route.peer));
        let (before, mut pinged, mut parted) = (tally.received.load(Relaxed), false, false);
        let (mut rested, mut timing) = (false, None);
        let outcome = inbox.read(tally, spare, |stamp, kind, bytes| {
            shared.clock.witness(stamp);
            match (kind, shaper) {
                _ if shared.is_closed() => {}
                (Kind::Delayed(left), Some(shaper)) => {
                    self.delay_line.lock().hold_message(shaper, *route, left, bytes)
                }
                (Kind::Message | Kind::Delayed(_), _) => on_message(route.peer, bytes),
                (Kind::Ack | Kind::Piece, _) => {}
                (Kind::Timing(it), _) => timing = Some(it),
                (Kind::Ping, _) => pinged = true,
                (Kind::Rest, _) => rested = true,
                (Kind::Knock(node, lane), _) => shared.knock(node, lane),
                (Kind::Farewell, _) => parted = true,
            }
        });

        if let Some(timing) = timing {
            shared.on_timing(*route, timing);
        }
        let after = tally.received.load(Relaxed);
        if route.lane.is_bulk() {
            outbox.lock().trim(tally);
        }
        if parted && outbox.lock().close() {
            inbox.feed = None;
            match shaper {
                Some(shaper) => self.delay_line.lock().hold_farewell(shaper, *route),
                None => self.report_farewell(route.peer),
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
        outcome.unwrap_or(false)
    }

    /// Returns whether any were due.
    fn release_delayed(&self, on_message: &mut OnMessage) -> bool {
        let Some(shaper) = &self.shared.shaper else { return false };
        let next = || self.delay_line.lock().release(shaper).filter(|_| !self.shared.is_closed());
        let deliver = |(peer, delivery)| {
            match delivery {
                Delivery::Message(bytes) => on_message(peer, &bytes),
                Delivery::Farewell => self.report_farewell(peer),
            }
            self.delay_line.lock().handled(peer);
        };
        std::iter::from_fn(next).map(deliver).count() > 0
    }

    fn report_farewell(&self, peer: NodeId) {
        (self.on_lost)(peer, Loss::Ended(Error::Closed.to_string()));
    }
}
