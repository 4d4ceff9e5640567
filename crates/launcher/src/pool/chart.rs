//! What the nodes have found of the links between them, and which nodes that speaks against.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use tessellate_net::sounding::{Link, Sounder};

/// Nodes go by their places in the list that was sounded.
#[derive(Default)]
pub struct Chart {
    /// From the launcher to each.
    own: Vec<Link>,
    /// From one to another, where that is known.
    links: BTreeMap<(usize, usize), Link>,
}

impl Chart {
    /// Tests, both ways, every link that has one of the first `subjects` of these addresses at an end.
    pub fn sound(sounder: &Sounder, addresses: &[String], subjects: usize) -> Chart {
        let peers_of = |node: usize| {
            let end = if node < subjects { addresses.len() } else { subjects };
            let mut peers = Vec::from_iter((0..end).filter(|&it| it != node));
            // In a large job there is time only for the first.
            peers.shuffle(&mut rand::rng());
            peers
        };
        let peers = Vec::from_iter((0..addresses.len()).map(peers_of));
        let name = |peers: &Vec<usize>| peers.iter().map(|&it| addresses[it].clone()).collect();
        let theirs = addresses.iter().zip(&peers).map(|(from, to)| (Some(from.clone()), name(to)));
        let mut found = sounder.survey(theirs.chain([(None, addresses.to_vec())]).collect());
        let own = found.pop().expect("it was the last errand");
        let mut links = BTreeMap::new();
        for (from, (peers, found)) in peers.iter().zip(found).enumerate() {
            let known = peers.iter().zip(found).filter(|it| it.1 != Link::Unknown);
            links.extend(known.map(|(&to, link)| ((from, to), link)));
        }
        Chart { own, links }
    }

    /// Each is from the first to the second.
    pub fn broken(&self) -> impl Iterator<Item = (usize, usize)> {
        self.links.iter().filter(|it| *it.1 == Link::Broken).map(|it| *it.0)
    }

    /// Whether none of its links is broken, and few lose packets. Only those count that lead past the
    /// `subjects`, to a node that the launcher has a clear way to.
    pub fn is_sound(&self, node: usize, subjects: usize) -> bool {
        let counts = |other: usize| other >= subjects && self.own[other] == Link::Clear;
        let is_its = |&(a, b): &(usize, usize)| a.min(b) == node && counts(a.max(b));
        let links = Vec::from_iter(self.links.iter().filter(|it| is_its(it.0)).map(|it| *it.1));
        let bad = links.iter().chain([&self.own[node]]).filter(|&&it| it == Link::Lossy).count();
        !links.contains(&Link::Broken) && 8 * bad <= links.len()
    }

    /// The fewest nodes without which few links lose packets. There are none if that takes over half,
    /// since the loss is then everywhere.
    pub fn lossy(&self) -> BTreeSet<usize> {
        let count = self.own.len();
        let mut pairs = vec![BTreeMap::<usize, bool>::new(); count];
        for (&(a, b), &link) in &self.links {
            *pairs[a].entry(b).or_default() |= link == Link::Lossy;
            *pairs[b].entry(a).or_default() |= link == Link::Lossy;
        }
        let mut lossy = BTreeSet::new();
        loop {
            let share = |node: usize| {
                let bad = pairs[node].values().filter(|&&it| it).count();
                // Of two halves, the one with the launcher stays.
                let is_far = matches!(self.own[node], Link::Lossy | Link::Broken);
                let share = 100 * bad / pairs[node].len().max(1);
                (bad >= 2 && share >= 33).then_some((share + 25 * usize::from(is_far), node))
            };
            let Some((_, worst)) = (0..count).filter_map(share).max() else { return lossy };
            lossy.insert(worst);
            if count - lossy.len() < count.div_ceil(2).max(2) {
                return BTreeSet::new();
            }
            std::mem::take(&mut pairs[worst]).keys().for_each(|&it| _ = pairs[it].remove(&worst));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The launcher is node `home`.
    fn lossy(count: usize, home: usize, loses: impl Fn(usize, usize) -> bool) -> Vec<usize> {
        let link = |a, b| if loses(a, b) { Link::Lossy } else { Link::Clear };
        let pairs = (0..count * count).map(|it| (it / count, it % count)).filter(|it| it.0 != it.1);
        let links = pairs.map(|(a, b)| ((a, b), link(a, b))).collect();
        Vec::from_iter(Chart { own: (0..count).map(|it| link(home, it)).collect(), links }.lossy())
    }

    #[test]
    fn a_rack_behind_a_lossy_uplink_goes_as_a_whole() {
        assert_eq!(lossy(24, 0, |a, b| (a < 16) != (b < 16)), Vec::from_iter(16..24));
        assert_eq!(lossy(24, 20, |a, b| (a < 16) != (b < 16)), Vec::from_iter(16..24));
        assert_eq!(lossy(3, 0, |a, b| a == 1 || b == 1), [1]);
    }

    #[test]
    fn of_two_halves_the_launchers_stays() {
        assert_eq!(lossy(8, 0, |a, b| (a < 4) != (b < 4)), [4, 5, 6, 7]);
        assert_eq!(lossy(8, 7, |a, b| (a < 4) != (b < 4)), [0, 1, 2, 3]);
    }

    #[test]
    fn nobody_goes_for_a_few_lossy_links_or_for_loss_everywhere() {
        assert!(lossy(24, 0, |a, b| a + b == 23).is_empty());
        assert!(lossy(24, 0, |_, _| true).is_empty());
    }
}
