use std::fs::{self, File};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use tessellate_store::{Catalog, Cause, Error, Reader, at_each};

use crate::site::{Site, client, data, failure, flip_bit};

#[test]
fn a_damaged_cut_or_missing_copy_gives_way_to_the_other() {
    let harms: [fn(&std::path::Path); 3] = [
        |file| flip_bit(file, 5000),
        |file| File::options().write(true).open(file).unwrap().set_len(5000).unwrap(),
        |file| fs::remove_file(file).unwrap(),
    ];
    for harm in harms {
        let (site, content) = (Site::of(3), data(1, 9000));
        let (block, catalog) = (site.put(0, 1, &content).unwrap(), site.catalog());
        harm(&site.file(0, "manifest"));
        // From the damaged copy's own machine, and from one with no copy.
        for node in [0, 2] {
            let reader = site.home(node, 0).reader(catalog.clone());
            assert!(reader.read(&block).unwrap() == content);
            assert_eq!(reader.damaged(), [(block.segment, site.stores[0].clone())].into());
        }
    }
}

#[test]
fn with_both_copies_damaged_the_error_says_so() {
    let site = Site::of(2);
    let block = site.put(0, 1, b"GATTACA").unwrap();
    (0..2).for_each(|node| flip_bit(&site.file(node, "manifest"), block.offset));
    let error = Reader::new(client(0), site.catalog()).read(&block).unwrap_err();
    let expected = format!(
        "there is no sound copy of the manifest of checkpoint 1 (epoch 0): \
         at {}, its copy is damaged; at {}, its copy is damaged",
        site.stores[0], site.stores[1]
    );
    assert_eq!(error.to_string(), expected);
}

#[test]
fn damage_anywhere_in_a_segment_is_not_copied_and_can_be_mended() {
    let site = Site::of(3);
    let [bad, good, new] = &site.stores[..] else { unreachable!() };
    let segment = site.put(0, 1, b"GATTACA").unwrap().segment;
    let sound = fs::read(site.file(1, "manifest")).unwrap();
    for offset in 0..sound.len() as u64 {
        fs::write(site.file(0, "manifest"), &sound).unwrap();
        flip_bit(&site.file(0, "manifest"), offset);
        assert_eq!(client(1).copy(segment, bad, new), failure(bad, Cause::Damaged), "{offset}");
    }
    site.assert_tidy();
    assert_eq!(site.segments(2), []);
    client(1).copy(segment, good, bad).unwrap();
    assert_eq!(fs::read(site.file(0, "manifest")).unwrap(), sound);
}

#[test]
fn an_outsider_is_not_asked_while_a_member_has_a_copy() {
    let site = Site::of(2);
    let block = site.put(0, 1, b"GATTACA").unwrap();
    flip_bit(&site.file(0, "manifest"), block.offset);
    let mut catalog = site.catalog();
    catalog.outsiders.insert(site.stores[0].clone());
    let reader = Reader::new(client(0), catalog);
    assert_eq!(reader.read(&block).unwrap(), b"GATTACA");
    assert!(reader.damaged().is_empty());
}

#[test]
fn a_silent_store_is_waited_for_once_and_holds_up_no_other() {
    let site = Site::of(2);
    let block = site.put(0, 1, b"GATTACA").unwrap();
    let never_accepts = TcpListener::bind("127.0.0.1:0").unwrap();
    let stores = [never_accepts.local_addr().unwrap().to_string(), site.stores[0].clone()];
    let mut client = client(0);
    client.patience = Duration::from_secs(2);

    let lists = at_each(&stores, |store| (client.list(store), Instant::now()));
    let silent: Result<_, Error> = failure(&stores[0], Cause::Silent);
    assert!(lists[0].0 == silent && lists[1].1 < lists[0].1);

    let mut catalog = Catalog::default();
    stores.iter().for_each(|store| catalog.add(store, lists[1].0.as_ref().unwrap()));
    let (reader, started) = (Reader::new(client, catalog), Instant::now());
    (0..20).for_each(|_| assert_eq!(reader.read(&block).unwrap(), b"GATTACA"));
    assert!((2..10).contains(&started.elapsed().as_secs()));
    // Each wait has left a connection there: one for the list, and one for all the reads.
    never_accepts.set_nonblocking(true).unwrap();
    assert_eq!(never_accepts.incoming().map_while(Result::ok).count(), 2);
}

#[test]
fn a_silent_daemon_is_dialled_once_while_silences_are_remembered() {
    let never_accepts = TcpListener::bind("127.0.0.1:0").unwrap();
    never_accepts.set_nonblocking(true).unwrap();
    let store = never_accepts.local_addr().unwrap().to_string();
    let mut client = client(0);
    client.patience = Duration::from_millis(200);
    let silences = client.remember_silences(Duration::from_millis(100));
    let dials_for_three_calls = || {
        (0..3).for_each(|_| assert!(client.clone().list(&store) == failure(&store, Cause::Silent)));
        never_accepts.incoming().map_while(Result::ok).count()
    };
    assert_eq!(dials_for_three_calls(), 1);
    drop(silences);
    assert_eq!(dials_for_three_calls(), 3);
}
