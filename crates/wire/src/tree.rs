//! What the launcher says to all workers, and what they answer, on its way through the [`Tree`].
//!
//! A node in between only deals out and collects. It decides nothing, so a lease is still granted
//! by the launcher to one node for one request, and a delay on the way only shortens it. Whatever
//! goes over the tree keeps its order, but not with what goes straight.

use std::collections::BTreeMap;
use std::mem::{self, Discriminant, discriminant};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_figures::Figures;
use tessellate_net::encoded_size;
use tessellate_types::{NodeId, Tree, Usage};

use crate::{NodeReport, NodeStats, Plan, Progress, Step};

/// Nodes' parts are not put together beyond this, so that merging makes no message too large.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Plan(Box<Plan>),
    /// Answers a heartbeat: threads may run until `term` after it was sent.
    Lease {
        asked_at: Duration,
        term: Duration,
    },
    Checkpoint(Step),
    /// Before `Finish`, if another epoch is to follow: leave the pages to the next worker, if they are so many.
    KeepPages {
        least_bytes: u64,
    },
    /// Before `Finish`, at the job's end: if there are so many, let the daemon free them after the worker has gone.
    AbandonPages {
        least_bytes: u64,
    },
    /// The program has ended: stop its threads, answer `Finished`, and wait to be killed. A worker
    /// that left at once would look lost to those that have not yet heard.
    Finish,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Hello(NodeReport),
    Ready,
    Checkpoint(Progress),
    Finished(Box<NodeStats>),
}

/// Sent every [`HEARTBEAT`](crate::HEARTBEAT), and asks for a `Lease`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub node: NodeId,
    pub usage: Usage,
    /// On that node's own clock.
    pub at: Duration,
    /// It is too busy to read its messages, which may be its children's heartbeats.
    pub is_behind: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Down {
    All(Order),
    Each(Vec<(NodeId, Order)>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Up {
    pub beats: Vec<Beat>,
    pub answers: Vec<(NodeId, Answer)>,
    pub figures: Box<Figures>,
}

impl Down {
    /// Sends the children of `here` their parts, each wrapped as a message, and returns its own.
    pub fn deal<M>(
        self,
        tree: Tree,
        here: NodeId,
        wrap: fn(Down) -> M,
        mut send: impl FnMut(NodeId, &M),
    ) -> Vec<Order> {
        let orders = match self {
            Down::Each(orders) => orders,
            Down::All(order) => {
                let message = wrap(Down::All(order.clone()));
                tree.children(here).for_each(|child| send(child, &message));
                return vec![order];
            }
        };
        let (mut own, mut batches) = (Vec::new(), BTreeMap::<_, (Vec<_>, usize)>::new());
        for (node, order) in orders {
            let Some(child) = tree.towards(here, node) else {
                assert_eq!(node, here, "an order went down the wrong branch");
                own.push(order);
                continue;
            };
            let (batch, bytes) = batches.entry(child).or_default();
            let size = encoded_size(&order);
            if *bytes + size > BATCH_BYTES && !batch.is_empty() {
                send(child, &wrap(Down::Each(mem::take(batch))));
                *bytes = 0;
            }
            *bytes += size;
            batch.push((node, order));
        }
        batches.into_iter().for_each(|(child, (batch, _))| send(child, &wrap(Down::Each(batch))));
        own
    }
}

/// Holds a branch's answers until it has one of a kind from every node.
pub struct Collector {
    nodes: usize,
    held: Up,
    held_bytes: usize,
    /// How many of each kind have come in the present round.
    counts: Vec<(Kind, usize)>,
}

type Kind = (Discriminant<Answer>, Option<Discriminant<Progress>>);

impl Collector {
    pub fn new(tree: Tree, head: NodeId) -> Collector {
        let nodes = tree.branch(head).len();
        Collector { nodes, held: Up::default(), held_bytes: 0, counts: Vec::new() }
    }

    /// Returns what is to go up now.
    pub fn add(&mut self, news: Up) -> Vec<Up> {
        self.held.beats.extend(news.beats);
        self.held.figures.merge(*news.figures);
        let mut due = Vec::new();
        for (node, mut answer) in news.answers {
            let size = encoded_size(&answer);
            if self.held_bytes + size > BATCH_BYTES && self.holds_answers() {
                due.push(self.take());
            }
            let is_last = self.count(&answer);
            self.merge(&mut answer);
            self.held_bytes += size;
            self.held.answers.push((node, answer));
            due.extend(is_last.then(|| self.take()));
        }
        due
    }

    pub fn holds_answers(&self) -> bool {
        !self.held.answers.is_empty()
    }

    /// All that is held. Whoever has yet to answer is still waited for.
    pub fn take(&mut self) -> Up {
        self.held_bytes = 0;
        mem::take(&mut self.held)
    }

    /// Says whether that ends its round.
    fn count(&mut self, answer: &Answer) -> bool {
        let step = if let Answer::Checkpoint(it) = answer { Some(discriminant(it)) } else { None };
        let kind = (discriminant(answer), step);
        let known = self.counts.iter().position(|(other, _)| *other == kind);
        let count = known.map_or(0, |place| self.counts.swap_remove(place).1) + 1;
        self.counts.extend((count < self.nodes).then_some((kind, count)));
        count == self.nodes
    }

    fn merge(&mut self, answer: &mut Answer) {
        let Answer::Checkpoint(Progress::Stopped { sent }) = answer else { return };
        for (_, held) in &mut self.held.answers {
            if let Answer::Checkpoint(Progress::Stopped { sent: total }) = held {
                total.resize(total.len().max(sent.len()), 0);
                return total.iter_mut().zip(mem::take(sent)).for_each(|(sum, it)| *sum += it);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(node: u16, progress: Progress) -> Up {
        Up { answers: vec![(NodeId(node), Answer::Checkpoint(progress))], ..Up::default() }
    }

    #[test]
    fn a_round_goes_up_as_one_message_with_its_counts_added() {
        let mut collector = Collector::new(Tree::new(6, 2), NodeId(0));
        let stopped = |node| from(node, Progress::Stopped { sent: vec![1, node.into()] });
        for _ in 0..2 {
            assert!([2, 0].into_iter().all(|node| collector.add(stopped(node)).is_empty()));
            let [up] = &collector.add(stopped(3))[..] else { panic!("not one message") };
            let sent = up.answers.iter().map(|(_, answer)| match answer {
                Answer::Checkpoint(Progress::Stopped { sent }) => sent.clone(),
                _ => unreachable!(),
            });
            assert_eq!(Vec::from_iter(sent), [vec![3, 5], vec![], vec![]]);
        }
    }

    #[test]
    fn an_answer_that_overtakes_a_round_does_not_end_it() {
        let mut collector = Collector::new(Tree::new(2, 1), NodeId(0));
        assert!(collector.add(from(1, Progress::Settled)).is_empty());
        let failure = tessellate_store::Error::At {
            store: String::new(),
            cause: tessellate_store::Cause::Full,
        };
        assert!(collector.add(from(1, Progress::Saved(Err(failure)))).is_empty());
        assert_eq!(collector.take().answers.len(), 2);
        assert_eq!(collector.add(from(0, Progress::Settled)).len(), 1);
    }
}
