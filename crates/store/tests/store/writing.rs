use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::thread;

use tessellate_store::{Author, Cause, Checkpoint, Error, Mark, Reader, Routine};

use crate::site::{Site, client, data, everything_under, failure, serve};

#[test]
fn stripes_from_many_threads_reach_both_stores() {
    let site = Site::of(3);
    let content = |seed: u64| data(seed, (seed as usize * 4099) % (256 << 10));
    let write = |stripe: u16| {
        let stores = [&*site.stores[0], &site.stores[1]];
        let mut writer = site.home(0, 0).writer(Checkpoint(1), stripe, stores).unwrap();
        let seeds = (u64::from(stripe) * 100..).take(100);
        (Vec::from_iter(seeds.map(|seed| (seed, writer.append(&content(seed)).unwrap()))), writer)
    };
    let (blocks, writers): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let threads: Vec<_> = (0..4).map(|stripe| scope.spawn(move || write(stripe))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).unzip()
    });
    let blocks = blocks.concat();
    assert_eq!([site.segments(0), site.segments(1)], [[], []]);
    for writer in writers {
        let segment = writer.segment();
        writer.finish().unwrap();
        assert_eq!(site.catalog().holders(segment), &site.stores[..2]);
    }
    for node in 0..3 {
        let reader = site.home(node, 1).reader(site.catalog());
        assert!(blocks.iter().all(|(seed, block)| reader.read(block).unwrap() == content(*seed)));
        assert!(reader.damaged().is_empty());
    }
}

#[test]
fn a_block_may_be_empty_or_larger_than_any_message() {
    let site = Site::of(2);
    for (checkpoint, content) in [(1, data(1, 0)), (2, data(2, (20 << 20) + 1))] {
        let block = site.put(0, checkpoint, &content).unwrap();
        assert!(Reader::new(client(0), site.catalog()).read(&block).unwrap() == content);
    }
}

#[test]
fn a_node_can_save_to_two_other_stores() {
    let site = Site::of(3);
    let stores = [&*site.stores[1], &site.stores[2]];
    let mut writer = site.home(0, 0).writer(Checkpoint(1), 0, stores).unwrap();
    let block = writer.append(&data(1, 3 << 20)).unwrap();
    writer.finish().unwrap();
    assert_eq!([0, 1, 2].map(|node| site.segments(node).len()), [0, 1, 1]);
    assert_eq!(Reader::new(client(0), site.catalog()).read(&block), Ok(data(1, 3 << 20)));
}

#[test]
fn a_trial_finds_the_one_store_that_takes_no_file() {
    let site = Site::of(3);
    assert_eq!(client(0).find_unfit(&site.stores), []);
    site.assert_tidy();
    let drafts = site.path(1).join("drafts");
    fs::remove_dir(&drafts).and_then(|()| fs::write(&drafts, "")).unwrap();
    let unfit = client(0).find_unfit(&site.stores);
    assert!(matches!(&unfit[..], [Error::At { store, .. }] if *store == site.stores[1]));
}

#[test]
fn a_name_is_written_once() {
    let site = Site::of(2);
    site.put(0, 1, b"first").unwrap();
    assert_eq!(site.put(0, 1, b"second"), failure(&site.stores[0], Cause::Exists));
}

#[test]
fn an_abandoned_writer_leaves_nothing() {
    let site = Site::of(2);
    let stores = [&*site.stores[0], &site.stores[1]];
    let mut local = site.writer(1);
    let mut remote = client(0).writer(Checkpoint(1), Author::Files, stores).unwrap();
    local.append(&data(1, 3 << 20)).unwrap();
    remote.append(&data(2, 3 << 20)).unwrap();
    drop((local, remote));
    site.assert_tidy();
    assert_eq!([site.segments(0), site.segments(1)], [[], []]);
}

#[test]
fn a_new_daemon_removes_dead_drafts_and_spares_live_ones() {
    let site = Site::of(2);
    let writer = site.writer(1);
    fs::write(site.path(0).join("drafts/left-by-a-crash"), "half").unwrap();
    serve(&site.path(0));
    writer.finish().unwrap();
    site.assert_tidy();
}

#[test]
fn another_replica_can_take_the_place_of_a_dead_one() {
    let site = Site::of(2);
    let dead = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let refused = site.home(0, 0).writer(Checkpoint(1), 0, [&*site.stores[0], &dead]);
    assert!(matches!(refused, Err(Error::At { store, .. }) if store == dead));
    site.writer(1).finish().unwrap();
    assert_eq!([0, 1].map(|node| site.segments(node).len()), [1, 1]);
}

/// With many stores, some are marked by way of others.
#[test]
fn a_job_knows_a_cleaned_store_by_the_identity_that_took_its_mark() {
    let site = Site::of(4);
    let manifest = site.put(0, 1, b"GATTACA").unwrap();
    let mark = Mark { epoch: client(0).epoch, checkpoint: Checkpoint(1), manifest };
    let mut marker = client(0);
    marker.limits.fan_out = 2;
    assert!(marker.everywhere::<()>(&site.stores, Routine::Mark(mark)).iter().all(Result::is_ok));
    for (node, store) in site.stores.iter().enumerate() {
        let identity = |store: &str| client(0).list(store).unwrap().identity;
        fs::remove_file(site.path(node).join("identity")).unwrap();
        assert_eq!(identity(&serve(&site.path(node))), identity(store));
    }
}

#[test]
fn only_the_owner_can_read_anything() {
    let site = Site::of(2);
    let block = site.put(0, 1, b"GATTACA").unwrap();
    client(0).mark(&site.stores[0], Checkpoint(1), block).unwrap();
    site.writer(1).finish().unwrap();
    let _unfinished = site.writer(2);
    let paths = everything_under(&site.path(0));
    assert_eq!(paths.len(), 13, "{paths:?}");
    for path in paths {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

/// A segment has 88 bytes besides its one block.
#[test]
fn a_segment_may_end_on_either_side_of_a_piece_or_a_buffer() {
    let site = Site::of(3);
    let lengths =
        [1, 2, 4, 5, 18].into_iter().flat_map(|it| [89, 88, 87].map(|less| (it << 20) - less));
    for (number, len) in (1..).zip(lengths) {
        let (mut writer, content) = (site.writer(number), data(1, len));
        let block = writer.append(&content).unwrap();
        writer.finish().unwrap();
        client(0).copy(block.segment, &site.stores[1], &site.stores[2]).unwrap();
        for node in 0..3 {
            let stored = client(0).list(&site.stores[node]).unwrap().segments[&block.segment];
            assert_eq!(stored, len as u64 + 88);
            let reader = site.home(node, 1).reader(site.catalog());
            assert!(reader.read(&block).unwrap() == content && reader.damaged().is_empty());
        }
    }
}
