//! Tells a signal that is meant for the job from one that is meant for a machine.
//!
//! A scheduler's signal comes to every node. `SIGTERM` or `SIGHUP` to only a few is their machines
//! shutting down, which the job can survive.

use std::collections::{BTreeMap, BTreeSet};

use super::post::News;
use crate::options::Name;

#[derive(Default)]
pub struct Chorus {
    /// Any other node may be shut down, and has no say.
    pub members: BTreeSet<Name>,
    down: BTreeSet<Name>,
    heard: BTreeMap<i32, BTreeSet<Name>>,
}

impl Chorus {
    /// Returns a signal that is meant for the job.
    pub fn hear(&mut self, node: &Name, news: News) -> Option<i32> {
        match news {
            News::IsUp(true) => drop(self.down.remove(node)),
            News::IsUp(false) => {
                self.down.insert(node.clone());
                self.heard.values_mut().for_each(|nodes| _ = nodes.remove(node));
            }
            News::Signal(_) if !self.members.contains(node) => {}
            News::Signal(signal @ (libc::SIGTERM | libc::SIGHUP)) => {
                let (all, nodes) =
                    (&self.members - &self.down, self.heard.entry(signal).or_default());
                nodes.insert(node.clone());
                nodes.retain(|it| all.contains(it));
                return (2 * nodes.len() > all.len()).then(|| nodes.clear()).map(|()| signal);
            }
            News::Signal(signal) => return Some(signal),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::News::{IsUp, Signal};

    fn chorus() -> impl FnMut((u8, super::News)) -> Option<i32> {
        let members = (0..4).map(|node: u8| node.to_string()).collect();
        let mut chorus = super::Chorus { members, ..Default::default() };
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
    fn a_replaced_daemon_counts_once() {
        let mut hear = chorus();
        let news = [(0, IsUp(false)), (0, IsUp(true)), (0, Signal(15)), (1, Signal(15))];
        assert_eq!(news.map(&mut hear), [None; 4]);
        assert_eq!(hear((2, Signal(15))), Some(15));
    }
}
