//! Which pairs of stores take each node's part of a checkpoint.
//!
//! A part goes to its node's usual pair. What those have no room for goes to other nodes' usual pairs,
//! since any new pair is one more way to lose the job. Only if those are full too are new pairs made.

/// Two stores, by their places in [`Site::disks`].
pub type Pair = [usize; 2];

/// A stripe may run a block over its share.
const SLACK_BYTES: u64 = tessellate_store::Buffer::BYTES as u64;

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
    pub fn lay_out(&self, bytes: &[u64]) -> Vec<Vec<(Pair, u64)>> {
        // Indexes and files need room too. But pages may pack to far less than their size, so if
        // they do not fit, all disks are overbooked alike.
        let mut percents = std::iter::successors(Some(88), |it| Some(it * 5 / 4)).take(24);
        let usual = || self.usual.iter().zip(bytes).map(|(&pair, &it)| vec![(pair, it)]).collect();
        percents.find_map(|percent| self.fit(bytes, percent)).unwrap_or_else(usual)
    }

    fn fit(&self, bytes: &[u64], percent: u64) -> Option<Vec<Vec<(Pair, u64)>>> {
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
    fn take(&mut self, pair: Pair, bytes: u64, part_bytes: u64) -> Option<(Pair, u64)> {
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
    fn lay_out(rooms: [u64; 4], parts: [u64; 4]) -> Vec<Vec<(Pair, u64)>> {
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
