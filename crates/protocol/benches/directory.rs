//! What a home computes for each message, while a crowd reads a page and then one node writes it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tessellate_protocol::coherence::{Action, Body, Goal, Host, Message, NoRoom, Shard, Shootdown};
use tessellate_types::{Access, Addr, Extent, FanOut, NodeId, Page, PageSet};

const ROUNDS: usize = 50;

/// Every page stays unpopulated, so this need only carry messages.
struct Post(VecDeque<(NodeId, NodeId, Message<()>)>, NodeId);

#[rustfmt::skip]
impl Host for Post {
    type Content = ();
    fn act(&mut self, action: Action<()>) {
        if let Action::Send(to, message) = action { self.0.push_back((self.1, to, message)) }
    }
    fn reserve(&mut self, _: u32, most: u32) -> Result<u32, NoRoom> { Ok(most) }
    fn unreserve(&mut self, _: u32) {}
    fn install(&mut self, _: Extent, _: PageSet, _: &(), _: Access) {}
    fn shoot_down(&mut self, _: Shootdown) {}
    fn unprotect(&mut self, _: Extent, _: PageSet) {}
    fn copy(&mut self, _: Extent, _: PageSet) {}
    fn word_in(_: &(), _: Addr) -> u32 {
 0
 }
    fn load(&mut self, _: Addr) -> u32 { 0 }
    fn mark_split(&mut self, _: Extent, _: PageSet, _: bool) {}
    fn parts_from_page(_: &(), _: Extent) {}
    fn page_from_parts(_: Page, _: Vec<()>) {}
    fn preserve(&mut self, _: Extent, _: PageSet) {}
    fn withhold(&mut self, _: Extent, _: PageSet, _: Goal) -> PageSet { PageSet::EMPTY }
    fn hold(&mut self, _: Extent, _: PageSet, _: Goal) -> Duration { Duration::ZERO }
}

/// These nodes ask all at once. Returns the home's time for each of them.
fn ask(shards: &mut [Shard<()>], askers: &[NodeId], goal: Goal) -> Duration {
    let (mut post, mut at_home) = (Post(VecDeque::new(), NodeId(0)), Duration::ZERO);
    for &node in askers {
        post.1 = node;
        shards[node.index()].prefetch(&mut post, Extent(0), goal, PageSet::single(0));
    }
    while let Some((from, to, message)) = post.0.pop_front() {
        let is_for_home = matches!(message.body, Body::Request(_) | Body::Done(_));
        let start = Instant::now();
        post.1 = to;
        shards[to.index()].receive(&mut post, from, message);
        at_home += start.elapsed() * u32::from(is_for_home);
    }
    at_home / askers.len() as u32
}

fn main() {
    for (name, fan_out) in [("flat", FanOut::FLAT), ("default", FanOut::default())] {
        for count in [3, 33, 501, 1001] {
            let nodes: Vec<_> = NodeId::all(count).collect();
            let mut shards: Vec<_> =
                nodes.iter().map(|me| Shard::new(*me, count, fan_out)).collect();
            let (mut write, mut read) = (Duration::MAX, Duration::MAX);
            ask(&mut shards, &nodes[..1], Goal::Write);
            for _ in 0..ROUNDS {
                read = read.min(ask(&mut shards, &nodes[1..], Goal::Read));
                write = write.min(ask(&mut shards, &nodes[..1], Goal::Write));
            }
            println!(
                "{name:<8}{:>5} readers: {read:>9.2?} a read, {write:>9.2?} the write",
                count - 1
            );
        }
    }
}
