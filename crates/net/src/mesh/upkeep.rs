//! What happens to routes as time passes: late acknowledgements, and noticing silence.
//!
//! Silence is counted in ticks, not read from a clock, so a pause of this process is one tick.
//!
//! A route is silent while we wait for an acknowledgement and nothing at all arrives. Anything
//! counts, since the acknowledgement may be queued behind it. If only one direction works, the end
//! that hears nothing is the one to report it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, thread};

use tessellate_types::NodeId;

use super::header::Kind;
use super::{Channel, Handler, Loss, Shared};

const TICK: Duration = Duration::from_millis(250);
/// A worker cannot dial the launcher, so the launcher tests a connection that is quiet this long.
const PROBE_TICKS: u32 = 4;
/// TCP backs off for ever longer, and a middlebox may have forgotten the connection.
const REDIAL_TICKS: u32 = 12;
const REPORT_TICKS: u32 = 32;

#[derive(Clone, Default)]
struct Vigil {
    heard: u64,
    /// Ticks since anything was heard.
    quiet: u32,
    /// How many of those were spent waiting.
    silent: u32,
}

pub fn start(shared: &Arc<Shared>, handler: &Arc<dyn Handler>) -> io::Result<()> {
    let (shared, handler) = (shared.clone(), handler.clone());
    let keep = move || {
        let mut vigils = vec![Vigil::default(); shared.channels.len()];
        while !shared.is_closed() {
            thread::sleep(TICK);
            for (channel, vigil) in shared.channels.iter().zip(&mut vigils) {
                if let Some(loss) = shared.tick(channel, vigil) {
                    handler.on_lost(channel.route.peer, loss);
                }
            }
        }
    };
    thread::Builder::new().name("net-upkeep".into()).spawn(keep).map(drop)
}

impl Shared {
    fn tick(&self, Channel { route, outbox, tally }: &Channel, vigil: &mut Vigil) -> Option<Loss> {
        let (mut outbox, heard) = (outbox.lock(), tally.heard.load(Relaxed));
        outbox.trim(tally);
        outbox.acknowledge(tally);
        if heard > vigil.heard {
            *vigil = Vigil { heard, ..Vigil::default() };
            outbox.dial.is_suspect = false;
            return None;
        }
        vigil.quiet = vigil.quiet.saturating_add(1);
        if !outbox.is_waiting(tally) {
            if self.id == NodeId::LAUNCHER && route.peer != self.id && vigil.quiet >= PROBE_TICKS {
                outbox.signal(tally, Kind::Ping);
            }
            return None;
        }
        vigil.silent += 1;
        if vigil.silent.is_multiple_of(REDIAL_TICKS) {
            outbox.dial.is_suspect = true;
            self.demand(*route, &mut outbox);
        }
        vigil.silent.is_multiple_of(REPORT_TICKS).then(|| Loss::Unreachable(TICK * vigil.silent))
    }
}
