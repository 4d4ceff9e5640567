use std::collections::VecDeque;
use std::time::Duration;

use tessellate_types::{Access, Addr, Extent, FanOut, NodeId, Page, PageSet};

use crate::coherence::{Action, Goal, Host, Message, NoRoom, Shard, Shootdown};

const EXTENT: Extent = Extent(7);

#[derive(Default)]
struct Post {
    at: u16,
    actions: VecDeque<(u16, Action<()>)>,
    protected: Vec<(u16, Shootdown)>,
}

#[rustfmt::skip]
impl Host for Post {
    type Content = ();
    fn act(&mut self, action: Action<()>) { self.actions.push_back((self.at, action)) }
    fn reserve(&mut self, _: u32, most: u32) -> Result<u32, NoRoom> { Ok(most) }
    fn unreserve(&mut self, _: u32) {}
    fn install(&mut self, _: Extent, _: PageSet, _: &(), _: Access) {}
    fn shoot_down(&mut self, shootdown: Shootdown) { self.protected.push((self.at, shootdown)) }
    fn unprotect(&mut self, _: Extent, _: PageSet) {}
    fn copy(&mut self, _: Extent, _: PageSet) {}
    fn word_in(_: &(), _: Addr) -> u32 { 0 }
    fn load(&mut self, _: Addr) -> u32 { 0 }
    fn mark_split(&mut self, _: Extent, _: PageSet, _: bool) {}
    fn parts_from_page(_: &(), _: Extent) {}
    fn page_from_parts(_: Page, _: Vec<()>) {}
    fn preserve(&mut self, _: Extent, _: PageSet) {}
    fn withhold(&mut self, _: Extent, _: PageSet, _: Goal) -> PageSet { PageSet::EMPTY }
    fn hold(&mut self, _: Extent, _: PageSet, _: Goal) -> Duration { Duration::ZERO }
}

impl Post {
    fn at(&mut self, node: usize) -> &mut Post {
        self.at = node as u16;
        self
    }

    fn fetch(&mut self, shards: &mut [Shard<()>], node: usize, goal: Goal, pages: PageSet) {
        shards[node].prefetch(self.at(node), EXTENT, goal, pages);
        while let Some((from, action)) = self.actions.pop_front() {
            match action {
                Action::Send(to, message @ Message { .. }) => {
                    shards[to.index()].receive(self.at(to.index()), NodeId(from), message)
                }
                Action::Shootdown(it) => {
                    self.at(from.into()).shoot_down(it);
                    shards[usize::from(from)].on_shootdown(self, it);
                }
                _ => {}
            }
        }
    }
}

/// Nodes 0 and 1 each own half of the extent, and have written it.
fn loaded() -> Vec<Shard<()>> {
    let mut shards = Vec::from_iter(NodeId::all(3).map(|it| Shard::new(it, 3, FanOut::FLAT)));
    let mut post = Post::default();
    for (node, pages) in [PageSet::run(0..32), PageSet::run(32..64)].into_iter().enumerate() {
        post.fetch(&mut shards, node, Goal::Write, pages);
        shards[node].fill(&mut post, EXTENT, pages, pages, &()).unwrap();
    }
    shards
}

#[test]
fn a_restored_copy_leaves_every_node_as_a_read_would() {
    let (pages, home) = (PageSet::run(20..40), EXTENT.home(3).index());
    let (mut read, mut reading) = (loaded(), Post::default());
    reading.fetch(&mut read, 2, Goal::Read, pages);

    let (mut restored, mut restoring) = (loaded(), Post::default());
    assert_eq!(restored[2].restore_copy(restoring.at(2), EXTENT, pages, &()), pages);
    for (owner, pages) in restored[home].list_sharer(EXTENT, NodeId(2), pages) {
        restored[owner.index()].share(restoring.at(owner.index()), EXTENT, pages);
    }
    assert_eq!((restored, restoring.protected), (read, reading.protected));
}

#[test]
fn a_home_lists_no_sharer_of_what_nobody_owns_or_may_be_moving() {
    let (mut shards, mut post, home) = (loaded(), Post::default(), EXTENT.home(3).index());
    assert_eq!(shards[home].list_sharer(Extent(8), NodeId(2), PageSet::ALL), []);
    shards[1].prefetch(post.at(1), EXTENT, Goal::Adopt, PageSet::single(0));
    let Some((_, Action::Send(_, request))) = post.actions.pop_front() else { panic!() };
    shards[home].receive(post.at(home), NodeId(1), request);
    assert_eq!(shards[home].list_sharer(EXTENT, NodeId(2), PageSet::ALL), []);
}
