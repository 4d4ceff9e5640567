//! What happens to routes as time passes: late acknowledgements, noticing silence, and closing
//! connections that are idle.
//!
//! Silence is counted in ticks, not read from a clock, so a pause of this process is one tick.
//! The launcher counts none while one of its handlers is stuck, since it may be the one that is deaf.
//!
//! A route is silent while we wait for an acknowledgement and nothing at all arrives. Anything
//! new counts, since the acknowledgement may be queued behind it. If only one direction works, the end
//! that hears nothing is the one to report it. A worker has nobody to report the launcher to, so there
//! the launcher counts the silence for it.
//!
//! A process that is *behind*, with bytes that it has yet to read, is busy and not lost. On such a route
//! it counts no silence, and gives a sign in each tick. That has a limit, since it may be stuck for good.
//!
//! To close a connection is to break it and not dial again until there is something to send. So it
//! needs no agreement: whatever was on its way is sent again, as after any break.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, thread};

use rustc_hash::FxHashMap;
use tessellate_sys::thread::try_start;
use tessellate_types::NodeId;

use super::header::Kind;
use super::inbox::Tally;
use super::{Channel, Loss, OnLost, Shared};

const TICK: Duration = Duration::from_millis(250);
/// The launcher's children can neither dial it nor knock, so it tests a connection to one that is
/// quiet this long.
const PROBE_TICKS: u32 = 4;
/// TCP backs off for ever longer, and a middlebox may have forgotten the connection.
const REDIAL_TICKS: u32 = 12;
const REPORT_TICKS: u32 = 32;
/// A connection must be quiet for a tick, and for another for each so many of the limit, before it
/// is closed: 8 s by default. The home of a hot page serves its peers in turn, so its idlest
/// connection is the very one that it needs next.
const CONNECTIONS_PER_QUIET_TICK: u32 = 8;

/// Two minutes.
const MOST_TICKS_BEHIND: u32 = 480;

/// An acknowledgement may take a tick or two.
const DEAF_TICKS: u32 = 3;
/// A frame is in doubt if, at the pace of one period, it would need more than so many further ones.
const TRICKLE_PERIODS: u64 = 4;

#[derive(Default)]
struct Liveness {
    heard: u64,
    acknowledged: u64,
    /// Ticks since anything was heard.
    quiet: u32,
    /// Ticks spent waiting, with no sign that the route works.
    silent: u32,
    /// Ticks in a row in which nothing was read, though there was something.
    unread: u32,
    unfinished: Unfinished,
    /// The end of the frame that was with its handler at the last tick.
    in_hand: Option<u64>,
}

impl Liveness {
    /// What is unread at one tick may only just have come.
    fn is_behind(&self) -> bool {
        (2..MOST_TICKS_BEHIND).contains(&self.unread)
    }

    /// Call it once in each tick.
    fn is_handler_stuck(&mut self, tally: &Tally) -> bool {
        let received = tally.received.load(Relaxed);
        let in_hand = (tally.handled.load(Relaxed) < received).then_some(received);
        std::mem::replace(&mut self.in_hand, in_hand) == in_hand && in_hand.is_some()
    }
}

/// A frame's length is checked only when all of it has come. If that was damaged, the frames behind
/// it may take hours to make it up, and all that time the route is not silent.
#[derive(Default)]
struct Unfinished {
    position: u64,
    /// As the period began.
    missing: u64,
    ticks: u32,
    /// Each doubles the period, so that a sound frame gets through the slowest link in the end.
    doubts: u32,
}

impl Unfinished {
    /// Returns whether to have the frame sent again.
    fn tick(&mut self, tally: &Tally) -> bool {
        let (position, missing) = (tally.received.load(Relaxed), tally.missing.load(Relaxed));
        if position != self.position || missing == 0 || self.missing == 0 {
            let doubts = if position == self.position { self.doubts } else { 0 };
            *self = Unfinished { position, missing, ticks: 0, doubts };
            return false;
        }
        self.ticks += 1;
        if self.ticks < REDIAL_TICKS << self.doubts {
            return false;
        }
        let gained = std::mem::replace(&mut self.missing, missing).abs_diff(missing);
        let is_in_doubt = gained > 0 && gained * TRICKLE_PERIODS < missing;
        (self.ticks, self.doubts) = (0, self.doubts + u32::from(is_in_doubt));
        is_in_doubt
    }
}

pub fn start(shared: &Arc<Shared>, on_lost: &OnLost) -> io::Result<()> {
    let (shared, on_lost) = (shared.clone(), on_lost.clone());
    let keep = move || {
        // Only for the routes that are in use, by index.
        let mut watched = FxHashMap::<usize, Liveness>::default();
        while !shared.is_closed() {
            thread::sleep(TICK);
            watched.extend(shared.newly_used.lock().drain(..).map(|it| (it, Liveness::default())));
            let mut is_stuck = false;
            for (&index, liveness) in &mut watched {
                is_stuck |= liveness.is_handler_stuck(&shared.channels[index].tally);
            }
            shared.is_held_up.store(is_stuck && shared.id == NodeId::LAUNCHER, Relaxed);
            watched.retain(|&index, liveness| {
                let channel = &shared.channels[index];
                if let Some(loss) = shared.tick(channel, liveness) {
                    on_lost(channel.route.peer, loss);
                }
                channel.outbox.lock().stays_in_use(&channel.tally)
            });
            shared.is_behind.store(watched.values().any(Liveness::is_behind), Relaxed);
            shared.close_the_idlest(&watched);
        }
    };
    try_start("net-upkeep", keep).map(drop)
}

impl Shared {
    fn tick(
        &self,
        Channel { route, outbox, tally, .. }: &Channel,
        liveness: &mut Liveness,
    ) -> Option<Loss> {
        let (mut outbox, heard) = (outbox.lock(), tally.heard.load(Relaxed));
        outbox.trim(tally);
        let acknowledged = tally.acknowledged.load(Relaxed);
        let has_heard = std::mem::replace(&mut liveness.heard, heard) < heard;
        let has_advanced =
            std::mem::replace(&mut liveness.acknowledged, acknowledged) < acknowledged;
        let is_unheard = self.id == NodeId::LAUNCHER
            && tally.is_peer_deaf.load(Relaxed)
            && outbox.is_waiting(tally)
            && !has_advanced;
        outbox.is_deaf = !has_heard && liveness.silent >= DEAF_TICKS;
        outbox.acknowledge(tally);
        if liveness.unfinished.tick(tally) {
            outbox.hang_up();
        }
        liveness.quiet = if has_heard { 0 } else { liveness.quiet.saturating_add(1) };
        let is_unread = !has_heard && outbox.has_unread();
        liveness.unread = if is_unread { liveness.unread.saturating_add(1) } else { 0 };
        if liveness.is_behind() {
            outbox.signal(tally, Kind::Ack);
            return None;
        }
        if has_heard && !is_unheard {
            (liveness.silent, outbox.dial.is_suspect) = (0, false);
            return None;
        }
        if !outbox.is_waiting(tally) {
            if liveness.quiet == 1 {
                outbox.shrink(tally);
            }
            let is_child = self.id == NodeId::LAUNCHER && self.is_neighbour(route.peer);
            if is_child && liveness.quiet >= PROBE_TICKS {
                outbox.signal(tally, Kind::Ping);
            }
            return None;
        }
        if self.is_held_up.load(Relaxed) {
            return None;
        }
        liveness.silent += 1;
        if liveness.silent.is_multiple_of(REDIAL_TICKS) {
            outbox.dial.is_suspect = true;
            outbox.dial.is_under_way &= route.peer != NodeId::LAUNCHER;
            self.demand(*route, &mut outbox);
        }
        liveness
            .silent
            .is_multiple_of(REPORT_TICKS)
            .then(|| Loss::Unreachable(TICK * liveness.silent))
    }

    /// The tree's own connections stay, since a death is noticed by their breaking.
    fn close_the_idlest(&self, watched: &FxHashMap<usize, Liveness>) {
        let limit = self.membership.limits.connections;
        let excess = watched.len().saturating_sub(limit.into());
        if excess == 0 {
            return;
        }
        let ticks = u32::from(limit) / CONNECTIONS_PER_QUIET_TICK;
        let mut idle: Vec<_> = (watched.iter())
            .map(|(&index, liveness)| (liveness.quiet, &self.channels[index]))
            .filter(|(quiet, channel)| *quiet > ticks && !self.is_neighbour(channel.route.peer))
            .collect();
        idle.sort_unstable_by_key(|&(quiet, _)| Reverse(quiet));
        let rested = idle.iter().filter(|(_, it)| it.outbox.lock().rest(&it.tally));
        rested.take(excess).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a frame of 8 MB is asked for again, if so many bytes come in each.
    fn doubts(bytes_per_tick: u64) -> Vec<u64> {
        let (tally, mut unfinished) = (Tally::default(), Unfinished::default());
        let is_doubted = |tick: &u64| {
            tally.missing.store(8_000_000_u64.saturating_sub(tick * bytes_per_tick), Relaxed);
            unfinished.tick(&tally)
        };
        (0..100).filter(is_doubted).collect()
    }

    #[test]
    fn a_frame_that_only_trickles_in_is_sent_again_ever_less_often() {
        assert_eq!(doubts(1000), [12, 36, 84]);
        assert_eq!(doubts(200_000), [0; 0]);
        assert_eq!(doubts(0), [0; 0], "that is silence, which the sender deals with");
    }
}
