//! Tells a signal that is meant for the job from one that is meant for a machine.
//!
//! A scheduler's signal comes to every node. `SIGTERM` or `SIGHUP` to only a few is their machines
//! shutting down, which the job can survive.

use std::collections::{BTreeMap, BTreeSet};

use super::post::News;
use crate::options::Name;

#[derive(Default)]
pub struct Chorus {
    members: BTreeSet<Name>,
    /// Those and the spares. Any other node may be shut down, and has no say.
    candidates: BTreeSet<Name>,
    down: BTreeSet<Name>,
    heard: BTreeMap<i32, BTreeSet<Name>>,
}

impl Chorus {
    pub fn seat(&mut self, members: BTreeSet<Name>, candidates: &[Name]) {
        (self.members, self.candidates) = (members, candidates.iter().cloned().collect());
    }

    /// Returns a signal that is meant for the job.
    pub fn hear(&mut self, node: &Name, news: News) -> Option<i32> {
        match news {
            News::IsUp(true) => drop(self.down.remove(node)),
            News::IsUp(false) => {
                self.down.insert(node.clone());
                self.heard.values_mut().for_each(|nodes| _ = nodes.remove(node));
            }
            News::Signal(signal @ (libc::SIGTERM | libc::SIGHUP)) => {
                let nodes = self.heard.entry(signal).or_default();
                nodes.insert(node.clone());
                let is_most_of = |all: &BTreeSet<Name>| {
                    let living = all - &self.down;
                    2 * nodes.intersection(&living).count() > living.len()
                };
                let is_agreed = is_most_of(&self.members) && is_most_of(&self.candidates);
                return is_agreed.then(|| nodes.clear()).map(|()| signal);
            }
            News::Signal(signal) => return self.members.contains(node).then_some(signal),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::News::{IsUp, Signal};

    fn chorus() -> impl FnMut((u8, super::News)) -> Option<i32> {
        with_spares(0)
    }

    fn with_spares(spares: u8) -> impl FnMut((u8, super::News)) -> Option<i32> {
        let all = Vec::from_iter((0..4 + spares).map(|node| node.to_string()));
        let mut chorus = super::Chorus::default();
        chorus.seat(all[..4].iter().cloned().collect(), &all);
        move |(node, news)| chorus.hear(&node.to_string(), news)
    }

    #[test]
    fn sigterm_counts_when_most_living_members_have_had_it() {
        let mut hear = chorus();
        let news = [(0, Signal(15)), (0, Signal(15)), (0, IsUp(false)), (1, Signal(15))];
        assert_eq!(news.map(&mut hear), [None; 4]);
        assert_eq!(hear((9, Signal(15))), None);
        assert_eq!(hear((2, Signal(10))), Some(10));
        assert_eq!(hear((3, Signal(15))), Some(15));
    }

    #[test]
    fn spares_that_had_no_sigterm_outvote_members_but_cannot_stop_the_job() {
        let mut hear = with_spares(4);
        assert_eq!([0, 1, 2, 3].map(|node| hear((node, Signal(15)))), [None; 4]);
        assert_eq!(hear((4, Signal(15))), Some(15));
        let mut hear = with_spares(5);
        assert_eq!([4, 5, 6, 7, 8].map(|node| hear((node, Signal(15)))), [None; 5]);
    }

    #[test]
    fn a_replaced_daemon_counts_once() {
        let mut hear = chorus();
        let news = [(0, IsUp(false)), (0, IsUp(true)), (0, Signal(15)), (1, Signal(15))];
        assert_eq!(news.map(&mut hear), [None; 4]);
        assert_eq!(hear((2, Signal(15))), Some(15));
    }
}
