//! One function for each policy, which takes what concerns it from each event.

use tessellate_types::JobTime;

use super::{Glimpse, Notes};
use crate::Event;

#[inline]
pub fn heat(Notes { extents, .. }: &mut Notes, now: JobTime, event: Event) {
    match event {
        Event::Missed(miss, holdings) => {
            extents.forget_cold_before_growing(now, holdings);
            extents.heat_mut(miss.need.extent).on_fault(miss.need.pages, miss.access(), now);
        }
        Event::Taken(extent, pages) => {
            extents.known_heat(extent).into_iter().for_each(|heat| heat.on_taken(pages, now));
        }
        _ => {}
    }
}

#[inline]
pub fn contention(notes: &mut Notes, machine: &impl Glimpse, now: JobTime, event: Event) {
    let contention = &mut notes.contention;
    match event {
        Event::Missed(miss, _) => {
            for &(page, wanted_since) in &miss.wanted {
                // Among many threads one always misses a counter at once, however seldom each uses
                // it. A longer residence would let only one node work, which a split is meant to end.
                let is_casual = page.is_part() && !contention.has_hot_mutex(page);
                contention.on_miss(page, wanted_since.filter(|_| !is_casual), now);
            }
        }
        Event::Resumed(page, access) => contention.on_resume(page, access, now),
        Event::Taken(extent, pages) => contention.on_taken(extent, pages, now),
        Event::Writable(extent, pages) => {
            contention.on_writable(extent, pages, |word| machine.peek(word));
        }
        Event::Waiting { place, expected } => contention.on_wait(place, expected, now),
        _ => {}
    }
}

#[inline]
pub fn splitting(notes: &mut Notes, machine: &impl Glimpse, now: JobTime, event: Event) {
    match event {
        Event::Leaving(extent, pages) => {
            notes.splitting.on_leaving(extent, pages, |page, bytes| machine.read_page(page, bytes));
        }
        Event::FoundSplit(page) => notes.splitting.on_found_split(page, now),
        _ => {}
    }
}

#[inline]
pub fn part_use(notes: &mut Notes, event: Event) {
    match event {
        Event::Shadow(page, true) => _ = notes.parts.insert(page, Default::default()),
        Event::Shadow(page, false) => _ = notes.parts.remove(&page),
        Event::Reached(extent, parts) => {
            notes.part_use(extent).into_iter().for_each(|used| used.expected -= parts);
        }
        _ => {}
    }
}
