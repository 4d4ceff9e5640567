//! Which stores are unlikely to fail together.
//!
//! The stores stand in a ring, in the order of the user's list but with each failure domain's side by side. A
//! store's partner is the one opposite. That is in another domain, unless one has more than half of them,
//! and no job outlasts the loss of such a one. Partners choose each other, so few pairs hold both copies of anything.

use std::collections::BTreeMap;

pub struct Ring {
    /// For each store, as they were given.
    positions: Vec<usize>,
}

impl Ring {
    /// Each store comes with its place in the user's list, and its domain.
    pub fn new<'a>(stores: impl Iterator<Item = (usize, Option<&'a str>)>) -> Ring {
        let mut listed = Vec::from_iter(stores.enumerate());
        listed.sort_by_key(|(_, (rank, _))| *rank);
        let mut firsts = BTreeMap::new();
        let key = |(place, (store, (_, domain))): (usize, (usize, (usize, Option<&'a str>)))| {
            (domain.map_or(place, |it| *firsts.entry(it).or_insert(place)), place, store)
        };
        let mut order = Vec::from_iter(listed.into_iter().enumerate().map(key));
        order.sort_unstable();
        let mut positions = vec![0; order.len()];
        (0..).zip(order).for_each(|(position, (.., store))| positions[store] = position);
        Ring { positions }
    }

    pub fn position(&self, store: usize) -> usize {
        self.positions[store]
    }

    /// Of `others`, the one furthest from `store`.
    pub fn partner(&self, store: usize, others: impl Iterator<Item = usize>) -> Option<usize> {
        let count = self.positions.len();
        others.min_by_key(|&other| {
            let ahead = (self.position(other) + count - self.position(store)) % count;
            ((2 * ahead).abs_diff(count), ahead)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn partners(domains: &[Option<&str>]) -> Vec<usize> {
        let (ring, all) = (Ring::new(domains.iter().copied().enumerate()), 0..domains.len());
        let others = |store| all.clone().filter(move |&it| it != store);
        all.clone().map(|store| ring.partner(store, others(store)).unwrap()).collect()
    }

    #[test]
    fn partners_are_half_a_list_apart_and_each_takes_one_copy() {
        for count in 2..40 {
            let partners = partners(&vec![None; count]);
            assert!(partners.iter().enumerate().all(|(a, &b)| a.abs_diff(b) >= count / 2));
            assert_eq!(BTreeSet::from_iter(&partners).len(), count);
            assert!(count % 2 == 1 || (0..count).all(|it| partners[partners[it]] == it));
        }
    }

    #[test]
    fn partners_go_by_the_users_list_and_not_by_the_order_of_the_members() {
        let ranks = [0, 1, 3, 4, 5, 2];
        let ring = Ring::new(ranks.into_iter().map(|it| (it, None)));
        let partner = |store| ring.partner(store, (0..6).filter(|&it| it != store)).unwrap();
        assert!((0..6).all(|store| ranks[store].abs_diff(ranks[partner(store)]) == 3));
    }

    #[test]
    fn partners_are_in_different_domains_however_the_list_is_ordered() {
        for list in ["abab", "abababab", "abcabcabc", "aabcaabc", "abaacbc"] {
            let domains = Vec::from_iter((0..list.len()).map(|it| Some(&list[it..=it])));
            let partners = partners(&domains);
            assert!((0..list.len()).all(|it| domains[it] != domains[partners[it]]), "{list}");
        }
    }
}
