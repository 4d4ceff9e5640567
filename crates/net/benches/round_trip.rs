//! What the mesh costs: a 32-byte request, answered from the handler, one at a time; and a stream.
//!
//! `cargo bench -p tessellate-net`

#[path = "../tests/net/cluster.rs"]
mod cluster;

use std::num::NonZeroU64;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use tessellate_net::{Handler, Lane, Loss, Mesh, SlowLink, decode};
use tessellate_types::NodeId;

use crate::cluster::Setup;

const RUN_TIME: Duration = Duration::from_secs(2);
static ZEROES: [u8; 1 << 20] = [0; _];

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Request([u8; 31]),
    Reply(#[serde(borrow)] &'a Bytes),
}

#[derive(Clone, Copy)]
struct Case {
    lane: Lane,
    reply_bytes: usize,
    in_flight: usize,
}

struct Player {
    mesh: Mesh,
    case: Case,
    /// When each reply came.
    replies: Mutex<Vec<Instant>>,
    done: Sender<Vec<Instant>>,
}

impl Handler for Player {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        let Case { lane, reply_bytes, .. } = self.case;
        if let Message::Request(_) = decode(bytes).unwrap() {
            return self.mesh.send(from, lane, &Message::Reply(Bytes::new(&ZEROES[..reply_bytes])));
        }
        let mut replies = self.replies.lock();
        replies.push(Instant::now());
        if replies[0].elapsed() < RUN_TIME {
            self.mesh.send(from, lane, &Message::Request([0; _]));
        } else {
            let _ = self.done.send(replies.clone());
        }
    }

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

fn measure(link: &str, slow_link: Option<SlowLink>, case: Case) {
    let (done, result) = channel();
    let player = |mesh: &Mesh| Player {
        mesh: mesh.clone(),
        case,
        replies: Mutex::default(),
        done: done.clone(),
    };
    let (_, meshes) = Setup { slow_link, ..Setup::of(2) }.start(player);
    let Case { lane, reply_bytes, in_flight } = case;
    (0..in_flight).for_each(|_| meshes[0].send(NodeId(1), lane, &Message::Request([0; _])));

    let replies = result.recv().unwrap();
    meshes.iter().for_each(Mesh::close);
    let mut trips: Vec<_> = replies.windows(in_flight + 1).map(|w| w[in_flight] - w[0]).collect();
    trips.sort();
    let [p50, p99] = [50, 99].map(|percent| trips[trips.len() * percent / 100].as_secs_f64() * 1e6);
    let rate = ((replies.len() - 1) * reply_bytes) as f64 / RUN_TIME.as_secs_f64() / 1e6;
    println!("{link:>9} {reply_bytes:>8} {in_flight:>9} {p50:>9.1} {p99:>9.1} {rate:>7.0}");
}

fn main() {
    let round_trip = Duration::from_millis(1);
    let slow = SlowLink { round_trip, bytes_per_second: NonZeroU64::new(200_000_000) };
    println!("     link    reply in flight    p50 us    p99 us    MB/s");
    for (link, slow_link) in [("loopback", None), ("slow", Some(slow))] {
        for reply_bytes in [4 << 10, 64 << 10, 256 << 10, 1 << 20] {
            measure(link, slow_link, Case { lane: Lane::Urgent, reply_bytes, in_flight: 1 });
        }
        measure(link, slow_link, Case { lane: Lane::Bulk, reply_bytes: 256 << 10, in_flight: 8 });
    }
}
