//! Which *generations* a cut saves afresh, so that their segments can go. A generation is what one
//! checkpoint wrote of a node's part.

use tessellate_wire::Cleaning;

/// Beyond so many the smallest are merged, several at once so that a growing heap is seldom written again.
/// That bounds the files, and the chunks of an extent.
const MOST_GENERATIONS: usize = 32;
const MERGED_AT_ONCE: usize = 8;

/// On disk.
#[derive(Clone, Copy)]
pub struct Weight {
    pub live_bytes: u64,
    pub dead_bytes: u64,
}

/// Says of each whether it is to go. Those that are half dead do, so a part takes at most twice its size.
pub fn choose(weights: &[Weight], cleaning: Cleaning) -> Vec<bool> {
    let Cleaning { most_dead_bytes, room_bytes, is_in_haste } = cleaning;
    let (mut goes, mut room) = (vec![false; weights.len()], room_bytes);
    let mut take = |goes: &mut bool, weight: Weight| {
        *goes = room_bytes > 0 && weight.live_bytes <= room;
        room -= if *goes { weight.live_bytes } else { 0 };
        *goes
    };

    let mut order = Vec::from_iter(0..weights.len());
    let life = |&it: &usize| weights[it].live_bytes as f64 / (weights[it].dead_bytes + 1) as f64;
    order.sort_by(|a, b| life(a).total_cmp(&life(b)));
    let mut dead: u64 = weights.iter().map(|it| it.dead_bytes).sum();
    for &place in &order {
        let weight @ Weight { live_bytes, dead_bytes } = weights[place];
        let is_needed = dead > most_dead_bytes && dead_bytes > 0;
        if (is_needed || dead_bytes >= live_bytes && !is_in_haste) && take(&mut goes[place], weight)
        {
            dead -= dead_bytes;
        }
    }

    order.retain(|&place| !goes[place]);
    if order.len() >= MOST_GENERATIONS && !is_in_haste {
        order.sort_by_key(|&place| weights[place].live_bytes);
        for &place in &order[..order.len() - MOST_GENERATIONS + MERGED_AT_ONCE] {
            take(&mut goes[place], weights[place]);
        }
    }
    goes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is given by its live and its dead bytes.
    fn chosen(all: &[(u64, u64)], most_dead_bytes: u64, room_bytes: u64) -> Vec<usize> {
        let weights = all.iter().map(|&(live_bytes, dead_bytes)| Weight { live_bytes, dead_bytes });
        let goes = choose(
            &Vec::from_iter(weights),
            Cleaning { most_dead_bytes, room_bytes, is_in_haste: false },
        );
        (0..all.len()).filter(|&it| goes[it]).collect()
    }

    #[test]
    fn the_deadest_go_until_little_enough_is_dead_as_far_as_there_is_room() {
        let all = [(90, 10), (40, 60), (100, 0), (70, 30)];
        assert_eq!(chosen(&all, 1000, 1000), [1]);
        assert_eq!(chosen(&all, 39, 1000), [1, 3]);
        assert_eq!(chosen(&all, 0, 1000), [0, 1, 3]);
        assert_eq!(chosen(&all, 0, 109), [1]);
        assert_eq!(chosen(&all, 0, 0), []);
    }

    #[test]
    fn a_heap_that_only_grows_keeps_few_generations_and_is_seldom_written_again() {
        let (mut all, mut written) = (Vec::new(), 0);
        for _ in 0..720 {
            let goes = chosen(&all, u64::MAX, u64::MAX);
            let new = 1 + goes.into_iter().rev().map(|it| all.remove(it).0).sum::<u64>();
            all.push((new, 0));
            written += new;
            assert!(all.len() <= MOST_GENERATIONS);
        }
        assert!(written <= 5 * 720, "{written}");
    }
}
