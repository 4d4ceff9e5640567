//! When threads are moved within a layout.

use tessellate_types::{Capacity, NodeId};

use super::balance::{Move, balance};
use super::{Sample, WINDOW};

/// A moved thread loses about this long, so the next moves wait as long for each.
const MOVE_COST: f64 = 0.05;
/// But no longer than this, since cores may be idle meanwhile.
const LONGEST_CHARGE: f64 = 3.0;
/// So many idle threads may be those that read, write and hand out work, which stay where they are.
const HELPERS: u32 = 8;

#[derive(Default)]
pub struct Leveller {
    /// Each node's busy threads, times seconds, since they were last even.
    busy: Vec<f64>,
    uneven_for: f64,
    /// What the last moves cost. It is paid off sooner while cores go to waste.
    charge: f64,
}

impl Leveller {
    /// A new layout is evened out at once. A pool's idle threads are shared out too, or each would
    /// wake on the first node and be moved in the middle of its task.
    pub fn on_layout(&mut self, samples: &[Sample], nodes: &[Capacity]) -> Vec<Move> {
        *self = Leveller::default();
        let mut moves = balance(samples.iter().map(|it| it.busy).collect(), nodes, true);
        let mut idle = Vec::from_iter(samples.iter().map(|it| it.movable.saturating_sub(it.busy)));
        idle[0] = idle[0].saturating_sub(HELPERS);
        moves.extend(
            balance(idle, nodes, true).into_iter().map(|it| Move { are_busy: false, ..it }),
        );
        moves
    }

    /// Keeps so many `scouts` on the second node, as they exit.
    pub fn keep_scouts(&mut self, seconds: f64, samples: &[Sample], scouts: u32) -> Vec<Move> {
        self.charge -= seconds;
        let threads = scouts.saturating_sub(samples[1].movable);
        if self.charge > 0.0 || 2 * threads < scouts {
            return Vec::new();
        }
        self.charge = 2.0 * WINDOW.as_secs_f64();
        vec![Move { from: NodeId(0), to: NodeId(1), threads, are_busy: true, spares_oldest: true }]
    }

    /// An old one only if it stays uneven, and by the averages over that time.
    pub fn on_tick(&mut self, seconds: f64, samples: &[Sample], nodes: &[Capacity]) -> Vec<Move> {
        self.charge = (self.charge - seconds * waste(samples, nodes).max(1.0).sqrt()).max(0.0);
        let wanted = balance(samples.iter().map(|it| it.busy).collect(), nodes, false);
        if wanted.is_empty() {
            *self = Leveller { charge: self.charge, ..Leveller::default() };
            return wanted;
        }
        self.uneven_for += seconds;
        self.busy.resize(nodes.len(), 0.0);
        for (sum, sample) in self.busy.iter_mut().zip(samples) {
            *sum += seconds * f64::from(sample.busy);
        }
        let is_escape = wanted.iter().any(|it| nodes[it.from.index()].cores == 0);
        if self.uneven_for < WINDOW.as_secs_f64() || (self.charge > 0.0 && !is_escape) {
            return Vec::new();
        }
        let mean = self.busy.iter().map(|sum| (sum / self.uneven_for).round() as u32);
        let moves = balance(mean.collect(), nodes, false);
        let moved: u32 = moves.iter().map(|it| it.threads).sum();
        *self = Leveller {
            charge: (MOVE_COST * f64::from(moved)).min(LONGEST_CHARGE),
            ..Leveller::default()
        };
        moves
    }
}

/// Cores that are idle while threads queue for others.
fn waste(samples: &[Sample], nodes: &[Capacity]) -> f64 {
    let loads = samples.iter().zip(nodes).map(|(sample, node)| (sample.awake, node.cores));
    let idle: u32 = loads.clone().map(|(awake, cores)| cores.saturating_sub(awake)).sum();
    idle.min(loads.map(|(awake, cores)| awake.saturating_sub(cores)).sum()).into()
}
