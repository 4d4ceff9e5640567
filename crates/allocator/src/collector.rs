//! Returning blocks to many heaps at once, as the thread does that collects a team's results.
//!
//! For each heap in turn that would be a miss for its inbox, several for its records, and two round
//! trips for each discard. So each of those steps is taken for all the heaps together.

use crate::layout::{HeapId, Label, Segment, Tier};
use crate::remote::{by_owner, label};
use crate::spans::{self, Spans};
use crate::{MOST_SPANS, PAGE, heap, layout, system};

/// For no more, the calls would cost a gathered job more than they save a spread one.
const FEW_OWNERS: usize = 3;

/// Each owner's blocks are in a row.
pub fn send_all(blocks: &[usize]) {
    if by_owner(blocks).nth(FEW_OWNERS).is_none() || layout::is_forked_child() {
        return by_owner(blocks).for_each(|blocks| heap::send(label(blocks[0]), blocks));
    }
    // Pages that were fetched much earlier would have been taken away again.
    let mut rest = blocks;
    while !rest.is_empty() {
        let (some, later) = rest.split_at(by_owner(rest).take(MOST_SPANS).map(<[_]>::len).sum());
        send_some(some);
        rest = later;
    }
}

/// For no more owners than one call can name.
fn send_some(blocks: &[usize]) {
    let inboxes = || by_owner(blocks).map(|it| (label(it[0]).owner.inbox(), it.len()));
    spans::fetch(inboxes().map(|(inbox, _)| inbox.head()));
    spans::fetch(inboxes().filter_map(|(inbox, count)| inbox.next_slots(count)));
    let (mut full, mut count) = ([HeapId::FIRST; MOST_SPANS], 0);
    for blocks in by_owner(blocks) {
        // Once its blocks have gone, a segment may get another.
        let label = label(blocks[0]);
        if heap::post(label, blocks) {
            full[count] = label.owner;
            count += 1;
        }
    }
    help(&full[..count]);
}

/// Empties their inboxes.
fn help(owners: &[HeapId]) {
    spans::fetch(owners.iter().flat_map(|&owner| {
        let segments = Tier::all().map(move |tier| owner.segment(tier).records());
        segments.chain([owner.heap().records()]).chain(owner.inbox().heads())
    }));
    let mut surplus = Spans::new();
    for owner in owners {
        owner.heap().with_arena(|arena| {
            heap::collect(arena);
            let kept_pages = arena.runs.surplus().unwrap_or(usize::MAX);
            while !surplus.is_full()
                && let Some(run) = arena.runs.detach_longest(kept_pages)
            {
                surplus.push([run.start(), run.pages() * PAGE]);
            }
        });
        owner.inbox().end_help();
        if surplus.is_half_full() {
            discard(surplus.drain());
        }
    }
    discard(surplus.drain());
}

fn discard(detached: &[[usize; 2]]) {
    // SAFETY: the runs are free, and no heap gives out one that is detached.
    let are_clean = unsafe { system::discard_all(detached) };
    for &[start, _] in detached {
        let segment = Segment::of(start).expect("a run is in a segment");
        let Label { owner, .. } = segment.label();
        owner.heap().with_arena(|arena| arena.runs.attach(segment.run_at(start), are_clean));
    }
}
