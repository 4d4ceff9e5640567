//! Both keepers of the record are held to the same promises.

mod directory;
mod etcd;

use std::thread;

use tessellate_record::{Error, Record, Version};

fn check_basics(record: &dyn Record) {
    assert_eq!(record.read().unwrap(), None);
    assert_eq!(record.swap(Version::NONE, b"").unwrap(), Version(1));
    assert_eq!(record.swap(Version(1), b"two").unwrap(), Version(2));
    for wrong in [0, 1, 3] {
        assert!(matches!(record.swap(Version(wrong), b"two"), Err(Error::Conflict)));
    }
    let entry = record.read().unwrap().unwrap();
    assert_eq!((entry.version, &entry.bytes[..]), (Version(2), &b"two"[..]));
}

/// Writers race to append their own byte. The record must end as the list of who was told that
/// they won each version: no swap is lost, doubled, or wrongly called a conflict.
fn check_race<R: Record>(open: impl Fn(u8) -> R + Sync, writers: u8, versions: u64) {
    let compete = |me: u8| {
        let (record, mut wins, mut known) = (open(me), Vec::new(), Version::NONE);
        loop {
            let entry = record.read().unwrap().map(|entry| (entry.version, entry.bytes));
            let (version, bytes) = entry.unwrap_or((Version::NONE, Vec::new()));
            assert!(version >= known, "a read went back in time");
            if version.0 == versions {
                return wins;
            }
            match record.swap(version, &[&bytes[..], &[me]].concat()) {
                Ok(won) => wins.push((won, me)),
                Err(Error::Conflict) => {}
                Err(error) => panic!("{error}"),
            }
            known = version.next();
        }
    };
    let mut wins: Vec<_> = thread::scope(|scope| {
        let all: Vec<_> = (0..writers).map(|me| scope.spawn(move || compete(me))).collect();
        all.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    wins.sort();
    let history: Vec<_> = (1..).map(Version).zip(open(0).read().unwrap().unwrap().bytes).collect();
    assert_eq!(wins, history);
}
