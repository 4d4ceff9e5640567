//! Saves a made-up node's pages to real stores, and loads them again.

#[expect(dead_code, reason = "the rest is for the store's own tests")]
#[path = "../../store/tests/store/site.rs"]
mod site;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use site::{Site, data};
use tessellate_checkpoint::{Base, Changes, Chunk, Found, Loader, Node, Saving, load};
use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_store::{Cause, Error, Stripe};
use tessellate_types::{Checkpoint, Extent, Page, PageSet};
use tessellate_wire::{Cleaning, SavedPages, Share};

/// Each extent's pages, and for each of those the checkpoint before which it last changed.
type Heap = BTreeMap<Extent, (PageSet, [u64; 64])>;

const AMPLE: Cleaning =
    Cleaning { most_dead_bytes: u64::MAX, room_bytes: u64::MAX, is_in_haste: false };

/// Whole extents and single pages. Some are all zeroes.
fn heap(extents: u64) -> Heap {
    let pages = |it: u64| if it % 4 == 1 { PageSet::single(it as u32 % 64) } else { PageSet::ALL };
    (0..extents).map(|it| (Extent(it), (pages(it), [1; 64]))).collect()
}

fn content(page: Page, versions: [u64; 64]) -> Vec<u8> {
    let mut bytes = data(
        page.addr().0 + (versions[page.slot() as usize] << 40),
        [4096, 0, 99, 4096, 4096][page.extent().0 as usize % 5],
    );
    bytes.resize(4096, 0);
    bytes
}

#[derive(Default)]
struct Cut {
    owed: Mutex<Heap>,
    saving: OnceLock<Arc<Saving>>,
    spare_bytes: AtomicU64,
    /// How many more times the link is refused.
    refusals: AtomicU64,
}

impl Node for Cut {
    fn spawn(&self, _: &str, work: Box<dyn FnOnce() + Send>) {
        thread::spawn(work);
    }

    fn preserve(&self, extents: &[Extent]) {
        for (extent, (pages, version)) in
            extents.iter().filter_map(|it| self.owed.lock().remove_entry(it))
        {
            self.saving
                .wait()
                .add(extent, pages, |page, into| into.copy_from_slice(&content(page, version)));
        }
    }

    fn spare_bytes(&self) -> u64 {
        self.spare_bytes.load(Relaxed)
    }

    fn may_send(&self) -> bool {
        self.refusals.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
    }

    fn wants_link(&self) -> bool {
        false
    }

    fn on_room(&self) {}

    fn on_stall(&self, _: Duration) {}
}

/// With a `base` that is not the last cut, nothing is known to be unchanged.
fn cut(site: &Site, heap: &Heap, number: u64, base: (Arc<Base>, bool)) -> (&'static Cut, Changes) {
    let find = |page: Page, into: &mut [u8]| match heap.get(&page.extent()) {
        Some(&(pages, versions)) if pages.covers(page.as_set()) => {
            into.copy_from_slice(&content(page, versions));
            Found::Copied
        }
        _ => Found::Gone,
    };
    let (reuse, is_last_cut) = (base.0.for_cut(AMPLE, 1, find), base.1);
    let (node, mut snapshots): (&'static Cut, _) = (Box::leak(Box::default()), Vec::new());
    for (&extent, &(pages, versions)) in heap {
        let unchanged = is_last_cut && !versions.contains(&number) && reuse.has(extent);
        node.owed.lock().extend((!unchanged).then_some((extent, (pages, versions))));
        snapshots.push(vec![ExtentSnapshot { extent, pages, unchanged }]);
    }
    node.saving.get_or_init(|| Saving::new(node, site.home(0, 0), Checkpoint(number), 2).into());
    (node, Changes { snapshots, reuse })
}

fn run(node: &Cut, changes: Changes, pairs: &[[&str; 2]]) -> Result<(Base, SavedPages), Error> {
    let bytes = changes.bytes().div_ceil(pairs.len() as u64);
    let stripe =
        |pair: &[&str; 2]| Stripe { stores: pair.map(Into::into), bytes, is_relief: false };
    let relief = Stripe { is_relief: true, ..stripe(&pairs[0]) };
    let stripes = pairs.iter().map(stripe).chain([relief]).collect();
    node.saving.wait().run(changes, stripes, Duration::MAX)
}

/// Checks what it is given against what is left of a heap. If it has kept pages, those of every third extent are stale.
struct Checker(Mutex<Heap>, bool);

impl Checker {
    fn bytes(&self, chunk: &Chunk) -> Vec<u8> {
        let versions = self.0.lock()[&chunk.extent].1;
        let all = chunk.pages.slots().map(|slot| content(chunk.extent.page(slot), versions));
        Vec::from_iter(all.filter(|it| *it != [0; 4096])).concat()
    }
}

impl Loader for Checker {
    fn expect(&self, _: &mut dyn Iterator<Item = Chunk>) {}

    fn foresee(&self, _: &[Chunk]) {}

    fn recall(&self, chunk: &Chunk) -> Option<Vec<u8>> {
        let mut bytes = self.1.then(|| self.bytes(chunk))?;
        *bytes.last_mut()? ^= u8::from(chunk.extent.0.is_multiple_of(3));
        Some(bytes)
    }

    fn install(&self, chunk: &Chunk, bytes: Vec<u8>) {
        assert!(bytes == self.bytes(chunk) && chunk.has_bytes(&bytes));
        let mut heap = self.0.lock();
        let left = &mut heap.get_mut(&chunk.extent).unwrap().0;
        assert!(left.covers(chunk.pages), "a page comes twice");
        *left -= chunk.pages;
    }
}

/// Loads it in so many shares, from the stores alone and then with kept pages. Returns the base that this gives.
fn assert_holds(site: &Site, part: &SavedPages, heap: &Heap, of: u16) -> Base {
    let [_, base] = [false, true].map(|has_kept| {
        let (reader, node) =
            (site.home(0, 1).reader(site.catalog()), Checker(heap.clone().into(), has_kept));
        let shares = (0..of).map(|number| Share { index: part.index, number, of }).collect();
        let (base, _) = load(&reader, shares, 2, &node).unwrap();
        assert!(node.0.into_inner().values().all(|(left, _)| left.is_empty()));
        base
    });
    base
}

fn sweep(site: &Site, number: u64, part: &SavedPages) {
    for store in &site.stores {
        site::client(0).collect(store, Checkpoint(number), &part.segments).unwrap();
    }
}

#[test]
fn each_checkpoint_holds_the_heap_and_writes_only_what_it_must() {
    let (site, mut heap, mut base) = (Site::of(3), heap(120), Base::default());
    let [a, b, c] = [0, 1, 2].map(|it| &*site.stores[it]);
    // Of every 20 extents: how many change, and whether the first checkpoint is still needed then.
    for (number, changed, keeps_first) in
        [(1, 20, true), (2, 0, true), (3, 1, true), (4, 18, false)]
    {
        heap.iter_mut()
            .filter(|(it, _)| it.0 % 20 < changed)
            .for_each(|(_, it)| it.1 = [number; 64]);
        heap.remove(&Extent(2 + number));
        let (node, changes) = cut(&site, &heap, number, (base.into(), true));
        let part;
        (base, part) = thread::scope(|scope| {
            scope.spawn(|| node.preserve(&Vec::from_iter(heap.keys().rev().step_by(3).copied())));
            run(node, changes, &[[a, b], [b, c], [a, c]]).unwrap()
        });
        sweep(&site, number, &part);
        assert_holds(&site, &part, &heap, 3);
        assert!(part.written_bytes <= 6 * changed * Extent::SIZE);
        assert_eq!(part.segments.iter().any(|it| it.checkpoint.0 == 1), keeps_first);
    }
}

#[test]
fn scattered_changes_cost_only_their_pages_on_any_base_and_leave_few_segments() {
    let (site, mut heap) = (Site::of(2), heap(40));
    let pair = [[&*site.stores[0], &*site.stores[1]]];
    let (node, changes) = cut(&site, &heap, 1, Default::default());
    let (base, first) = run(node, changes, &pair).unwrap();
    let (mut base, mut written) = ((Arc::new(base), true), 0);
    for number in 2..100 {
        for (extent, (_, versions)) in &mut heap {
            versions[(Extent(extent.0 << 20 | number).hash() >> 20) as usize % 64] = number;
        }
        let (node, changes) = cut(&site, &heap, number, base.clone());
        let (next, part) = run(node, changes, &pair).unwrap();
        assert!(number > 8 || part.written_bytes <= 2 * 40 * 4096, "{number}: {part:?}");
        assert!(part.segments.len() <= 33);
        written += part.written_bytes;
        // Some are never committed, and from some a new epoch begins.
        if number % 7 == 3 {
            base.1 = false;
            continue;
        }
        sweep(&site, number, &part);
        base = match number % 5 {
            0 => (assert_holds(&site, &part, &heap, 1).into(), false),
            _ => (next.into(), true),
        };
    }
    assert!(written < 10 * first.written_bytes, "{written} after {}", first.written_bytes);
}

#[test]
fn a_checkpoint_waits_for_its_turn_on_the_link_and_loses_nothing() {
    let (site, heap) = (Site::of(2), heap(4));
    let (node, changes) = cut(&site, &heap, 1, Default::default());
    node.refusals.store(5, Relaxed);
    let (_, part) = run(node, changes, &[[&site.stores[0], &site.stores[1]]]).unwrap();
    assert_eq!(node.refusals.load(Relaxed), 0);
    assert_holds(&site, &part, &heap, 3);
}

#[test]
fn copies_overflow_only_when_the_spare_memory_is_gone() {
    let (site, heap) = (Site::of(2), heap(240));
    let (node, changes) = cut(&site, &heap, 1, Default::default());
    node.spare_bytes.store(64 << 20, Relaxed);
    node.preserve(&Vec::from_iter(heap.keys().copied()));
    let saving = node.saving.wait();
    assert!(saving.is_borrowing() && saving.overflow().is_none());
    node.spare_bytes.store(0, Relaxed);
    assert!(saving.is_far_behind(saving.overflow().unwrap()));
    thread::scope(|scope| {
        scope.spawn(|| saving.await_room());
        let (_, part) = run(node, changes, &[[&site.stores[0], &site.stores[1]]]).unwrap();
        assert_holds(&site, &part, &heap, 3);
    });
}

#[test]
fn a_checkpoint_that_is_given_up_owes_nothing_and_holds_nobody() {
    let (site, silent) = (Site::of(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let (node, changes) = cut(&site, &heap(240), 1, Default::default());
    node.preserve(&Vec::from_iter((0..200).map(Extent)));
    let (saving, silent) = (node.saving.wait(), silent.local_addr().unwrap().to_string());
    assert!(saving.overflow().is_some());
    thread::scope(|scope| {
        scope.spawn(|| saving.await_room());
        saving.give_up();
        let outcome = run(node, changes, &[[&silent, &site.stores[0]]]);
        assert!(matches!(outcome, Err(Error::At { cause: Cause::Abandoned, .. })));
    });
    assert!(node.owed.lock().is_empty() && site.segments(0).is_empty());
}
