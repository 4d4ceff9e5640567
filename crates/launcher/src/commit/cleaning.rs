//! How much that is dead the nodes' parts may keep on the disks, and how much they may write to be rid of it.
//!
//! A checkpoint must fit beside the last even if everything has changed, or none is ever made again. So none
//! is left with more than half of the disks that would outlast a loss: that is room for any heap of up to a
//! quarter of those.

use tessellate_wire::Cleaning;

/// However small the disks are, a part is not written again for less than this share of it.
const LEAST_DEAD: u64 = 16;

/// For each copy of a checkpoint.
pub struct Disks {
    pub free_bytes: u64,
    /// With what the last checkpoint takes, on those that would [outlast a loss](after_a_loss).
    pub lasting_bytes: u64,
}

/// What is left of disks of these `sizes` without the largest quarter of them, or at least one. Two are always left.
pub fn after_a_loss(sizes: &[u64]) -> u64 {
    let (mut sizes, count) = (sizes.to_vec(), sizes.len());
    sizes.sort_unstable();
    sizes.truncate((count - count.div_ceil(4)).max(2));
    sizes.into_iter().fold(0, u64::saturating_add)
}

impl Disks {
    fn have_room_for(&self, bytes: u64) -> bool {
        bytes + bytes / 16 <= self.free_bytes
    }

    /// For nodes that own so many `bytes`. If the disks could not take all of those, the nodes share in `turn`
    /// what is left beside the `expected` changes.
    pub fn cleaning(&self, bytes: &[u64], expected: u64, turn: usize) -> Vec<Cleaning> {
        let (heap, nodes) = (bytes.iter().sum::<u64>(), bytes.len() as u64);
        let dead = (self.lasting_bytes / 2).saturating_sub(heap).max(heap / LEAST_DEAD);
        // The figures are a second old, so half is shared equally.
        let of_node = |&own: &u64| {
            let share = (own as f64 / heap.max(1) as f64 + 1.0 / nodes as f64) / 2.0;
            Cleaning {
                most_dead_bytes: (dead as f64 * share) as u64,
                room_bytes: u64::MAX,
                is_in_haste: false,
            }
        };
        let mut all = Vec::from_iter(bytes.iter().map(of_node));
        if !self.have_room_for(heap) {
            let mut left = (self.free_bytes / 8 * 7).saturating_sub(expected);
            for node in (0..bytes.len()).map(|it| (turn + it) % bytes.len()) {
                all[node].room_bytes = left.min(bytes[node] + bytes[node] / 16);
                left -= all[node].room_bytes;
            }
        }
        all
    }
}

#[test]
fn small_disks_keep_little_that_is_dead_and_smaller_ones_clean_in_turn() {
    let of = |free_bytes, turn| {
        let all =
            Disks { free_bytes, lasting_bytes: free_bytes + 3200 }.cleaning(&[1600; 2], 400, turn);
        (all[0].most_dead_bytes, Vec::from_iter(all.iter().map(|it| it.room_bytes)))
    };
    assert_eq!(of(9600, 0), (1600, vec![u64::MAX; 2]));
    assert_eq!(of(4000, 0), (200, vec![u64::MAX; 2]));
    assert_eq!(of(2560, 0), (100, vec![1700, 140]));
    assert_eq!(of(2560, 1), (100, vec![140, 1700]));
    assert_eq!(of(400, 1), (100, vec![0, 0]));
}

#[test]
fn a_loss_takes_the_largest_disks() {
    let all: [&[u64]; 5] = [&[5], &[5, 7], &[9, 5, 7], &[1; 4], &[1; 32]];
    assert_eq!(all.map(after_a_loss), [5, 12, 12, 3, 24]);
}
