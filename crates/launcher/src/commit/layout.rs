//! Which pairs of stores take each node's part of a checkpoint.
//!
//! A part goes to its node's usual pair. What those have no room for goes to other nodes' usual pairs,
//! since any new pair is one more way to lose the job. Only if those are full too are new pairs made.

/// Two stores, by their places in [`Site::disks`].
pub type Pair = [usize; 2];
/// So many bytes of a part, for that pair.
pub type Share = (Pair, u64);

/// A stripe may run a block over its share.
const SLACK_BYTES: u64 = tessellate_store::Buffer::BYTES as u64;
const LEAST_RELIEF_BYTES: u64 = 64 << 20;

pub struct Site<'a> {
    /// For each store, its disk's place in `rooms`.
    pub disks: Vec<usize>,
    /// The bytes that each disk can still take.
    pub rooms: Vec<u64>,
    /// For each node.
    pub usual: Vec<Pair>,
    /// Whether two copies there would count as two.
    pub may_pair: &'a dyn Fn(Pair) -> bool,
}

impl Site<'_> {
    /// Divides each node's `bytes` into shares. The first is at its usual pair, unless that has no room.
    pub fn lay_out(&self, bytes: &[u64]) -> Vec<Vec<Share>> {
        // Indexes and files need room too. But pages may pack to far less than their size, so if
        // they do not fit even narrowly, all disks are overbooked alike.
        let overbooked = std::iter::successors(Some(110), |it| Some(it * 5 / 4)).take(23);
        let mut percents = [88, 94, 98].into_iter().chain(overbooked);
        let usual = || self.usual.iter().zip(bytes).map(|(&pair, &it)| vec![(pair, it)]).collect();
        percents.find_map(|percent| self.fit(bytes, percent)).unwrap_or_else(usual)
    }

    /// For each node that has far more than most: up to `most` pairs with time and room to spare, and
    /// how much each may take off it.
    pub fn relief(&self, layout: &[Vec<Share>], most: usize) -> Vec<Vec<Share>> {
        let mut loads = vec![0; self.rooms.len()];
        let book = |loads: &mut [u64], &(pair, bytes): &Share| {
            pair.iter().for_each(|&store| loads[self.disks[store]] += bytes);
        };
        layout.iter().flatten().for_each(|share| book(&mut loads, share));
        let mean = loads.iter().sum::<u64>() / loads.len() as u64;
        let load = |loads: &[u64], [a, b]: Pair| loads[self.disks[a]].max(loads[self.disks[b]]);
        let relieve = |shares: &Vec<Share>| {
            let ((own, bytes), mut relief) = (shares[0], Vec::new());
            let level = mean.max(bytes / (most as u64 + 1));
            let mut excess = bytes.saturating_sub(level);
            while relief.len() < most && excess >= LEAST_RELIEF_BYTES.max(level / 2) {
                let spare = |pair: Pair| {
                    let room = self.rooms[self.disks[pair[0]]].min(self.rooms[self.disks[pair[1]]]);
                    (pair, level.min(room / 2).saturating_sub(load(&loads, pair)).min(excess))
                };
                let others =
                    self.usual.iter().filter(|&&pair| pair != own).map(|&pair| spare(pair));
                let best = others.max_by_key(|it| it.1).filter(|it| it.1 >= LEAST_RELIEF_BYTES);
                let Some(share) = best else { break };
                book(&mut loads, &share);
                relief.push(share);
                excess -= share.1;
            }
            relief
        };
        layout.iter().map(relieve).collect()
    }

    fn fit(&self, bytes: &[u64], percent: u64) -> Option<Vec<Vec<Share>>> {
        let rooms = self.rooms.iter().map(|room| (room / 100).saturating_mul(percent)).collect();
        let mut booking = Booking { site: self, rooms };
        let usual = self.usual.iter().zip(bytes).map(|(&pair, &it)| booking.take(pair, it, it));
        let mut layout = Vec::from_iter(usual.map(Vec::from_iter));
        for (shares, &bytes) in layout.iter_mut().zip(bytes) {
            let mut left = bytes - shares.first().map_or(0, |it| it.1);
            while left > 0 || shares.is_empty() {
                let share =
                    (booking.take(booking.roomiest(self.usual.iter().copied())?, left, bytes))
                        .or_else(|| booking.take(booking.new_pair()?, left, bytes))?;
                shares.push(share);
                left -= share.1;
            }
        }
        Some(layout)
    }
}

struct Booking<'a> {
    site: &'a Site<'a>,
    rooms: Vec<u64>,
}

impl Booking<'_> {
    fn room(&self, pair: Pair) -> u64 {
        let [a, b] = pair.map(|store| self.site.disks[store]);
        self.rooms[a].min(self.rooms[b]) / if a == b { 2 } else { 1 }
    }

    /// As much of `bytes` as fits. They are of a part that has `part_bytes` in all.
    fn take(&mut self, pair: Pair, bytes: u64, part_bytes: u64) -> Option<Share> {
        let slack = SLACK_BYTES.min(part_bytes);
        let fits = bytes.min(self.room(pair).checked_sub(slack).filter(|&it| it > 0)?);
        pair.iter().for_each(|&store| self.rooms[self.site.disks[store]] -= fits + slack);
        Some((pair, fits))
    }

    fn roomiest(&self, pairs: impl Iterator<Item = Pair>) -> Option<Pair> {
        pairs.max_by_key(|&pair| self.room(pair))
    }

    fn new_pair(&self) -> Option<Pair> {
        let stores = 0..self.site.disks.len();
        let first = stores.clone().max_by_key(|&store| self.rooms[self.site.disks[store]])?;
        self.roomiest(stores.map(|second| [first, second]).filter(|&it| (self.site.may_pair)(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In GiB, to the nearest.
    fn lay_out(rooms: [u64; 4], parts: [u64; 4]) -> Vec<Vec<Share>> {
        let (rooms, parts) = (rooms.map(|it| it << 30), parts.map(|it| it << 30));
        let (disks, usual) = (vec![0, 1, 2, 3], vec![[0, 2], [1, 3], [2, 0], [3, 1]]);
        let site = Site { disks, rooms: rooms.into(), usual, may_pair: &|[a, b]| a != b };
        let mut layout = site.lay_out(&parts);
        for (shares, part) in layout.iter_mut().zip(parts) {
            assert_eq!(shares.iter().map(|it| it.1).sum::<u64>(), part);
            shares.iter_mut().for_each(|it| it.1 = (it.1 + (1 << 29)) >> 30);
        }
        layout
    }

    #[test]
    fn parts_stay_with_their_usual_pairs_if_all_fit_or_none_does() {
        for room in [100, 10, 0] {
            let usual = [[0, 2], [1, 3], [2, 0], [3, 1]].map(|pair| [(pair, 8)]);
            assert_eq!(lay_out([room; 4], [8; 4]), usual);
        }
    }

    #[test]
    fn a_part_overflows_to_another_nodes_pair() {
        assert_eq!(lay_out([100; 4], [120, 0, 0, 0])[0], [([0, 2], 88), ([3, 1], 32)]);
    }

    #[test]
    fn only_a_node_with_far_more_than_most_is_relieved() {
        let relief = |disks: Vec<usize>, parts: [u64; 8]| {
            let usual = (0..8).map(|it| [it, (it + 4) % 8]).collect();
            let rooms = vec![100 << 30; disks[7] + 1];
            let site = Site { disks, rooms, usual, may_pair: &|[a, b]| a != b };
            site.relief(&site.lay_out(&parts.map(|it| it << 30)), 4).concat()
        };
        let each = [[7, 3], [6, 2], [5, 1]].map(|pair| (pair, 2 << 30));
        assert_eq!(relief((0..8).collect(), [8, 0, 0, 0, 0, 0, 0, 0]), each);
        assert_eq!(relief((0..8).collect(), [9, 7, 7, 6, 9, 8, 7, 7]), []);
        assert_eq!(relief(vec![0; 8], [8, 0, 0, 0, 0, 0, 0, 0]), []);
    }

    #[test]
    fn a_full_disk_gets_nothing() {
        let layout = lay_out([0, 100, 100, 100], [10, 10, 0, 10]);
        assert!(layout.iter().flatten().all(|(pair, _)| !pair.contains(&0)));
    }

    #[test]
    fn a_new_pair_is_made_when_each_usual_one_has_a_small_disk() {
        let shares = &lay_out([100, 100, 8, 8], [50, 0, 0, 0])[0];
        assert_eq!(shares, &[([0, 2], 7), ([3, 1], 7), ([1, 0], 36)]);
    }
}
