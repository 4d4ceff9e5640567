use std::collections::BTreeSet;

use tessellate_store::{Author, Cause, Checkpoint, Ledger, Mark};
use tessellate_types::Epoch;

use crate::site::{Site, client, failure, flip_bit, serve};

#[test]
fn a_fence_outlasts_the_daemon_and_refuses_all_that_an_older_epoch_can_do() {
    let (site, old) = (Site::of(2), client(0));
    let manifest = site.put(0, 1, b"manifest").unwrap();
    old.mark(&site.stores[0], Checkpoint(1), manifest).unwrap();
    let mark = Mark { epoch: Epoch(0), checkpoint: Checkpoint(1), manifest };
    assert_eq!(client(1).fence(&site.stores[0]).unwrap().mark, Some(mark));

    let store = &serve(&site.path(0));
    let attempts = [
        old.fence(store).map(drop),
        old.mark(store, Checkpoint(2), manifest),
        old.collect(store, Checkpoint(9), &BTreeSet::new()),
        old.forget(store),
        old.copy(manifest.segment, &site.stores[1], store),
        old.writer(Checkpoint(2), Author::Files, [&**store, &*site.stores[1]]).map(drop),
    ];
    assert_eq!(attempts.to_vec(), vec![failure(store, Cause::Fenced(Epoch(1))); 6]);
    assert_eq!(site.segments(0), [manifest.segment]);
    assert_eq!(old.list(store).unwrap().ledger.mark, Some(mark));
}

#[test]
fn a_writer_that_began_before_the_fence_cannot_finish() {
    let site = Site::of(2);
    let stores = [&*site.stores[0], &site.stores[1]];
    let local = site.writer(1);
    let remote = client(0).writer(Checkpoint(1), Author::Files, stores).unwrap();
    client(1).fence(stores[0]).unwrap();
    for outcome in [local.finish(), remote.finish()] {
        assert_eq!(outcome, failure(stores[0], Cause::Fenced(Epoch(1))));
    }
    site.assert_tidy();
    assert_eq!(site.segments(0), []);
}

#[test]
fn a_late_collection_spares_what_was_written_since() {
    let site = Site::of(2);
    let [kept, _, _, _, later, newer] = [(0, 1), (0, 2), (0, 9), (1, 3), (1, 4), (2, 2)]
        .map(|(epoch, checkpoint)| site.put(epoch, checkpoint, b"").unwrap().segment);
    client(1).collect(&site.stores[0], Checkpoint(3), &[kept].into()).unwrap();
    assert_eq!(site.segments(0), [kept, later, newer]);
}

#[test]
fn a_forgotten_job_cannot_come_back() {
    let site = Site::of(2);
    site.put(0, 1, b"GATTACA").unwrap();
    (0..2).for_each(|_| client(0).forget(&site.stores[0]).unwrap());
    assert_eq!(site.put(1, 2, b"GATTACA"), failure(&site.stores[0], Cause::Closed));
    assert_eq!(site.segments(0), []);
}

#[test]
fn a_damaged_ledger_admits_nothing_until_it_is_fenced_again() {
    let site = Site::of(2);
    let (store, manifest) = (&site.stores[0], site.put(0, 1, b"manifest").unwrap());
    client(1).mark(store, Checkpoint(1), manifest).unwrap();
    flip_bit(&site.file(0, "ledger"), 50);
    assert_eq!(site.put(0, 2, b""), failure(store, Cause::DamagedLedger));
    assert_eq!(site.segments(0), [manifest.segment]);
    assert_eq!(client(2).fence(store), Ok(Ledger::default()));
    site.put(2, 2, b"").unwrap();
}
