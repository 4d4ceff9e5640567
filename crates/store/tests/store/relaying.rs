use std::net::TcpListener;
use std::time::Duration;

use tessellate_store::{Checkpoint, Inventory, Mark, Routine};
use tessellate_types::Epoch;

use crate::site::{Site, client};

#[test]
fn a_dead_or_silent_store_in_the_tree_hides_none_below_it() {
    let site = Site::of(6);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut stores = site.stores.clone();
    stores.insert(0, "127.0.9.9:1".into());
    stores.insert(4, silent.local_addr().unwrap().to_string());
    let mut client = client(1);
    (client.limits.fan_out, client.patience) = (2, client.patience / 4);

    let manifest = site.put(1, 1, b"the manifest").unwrap();
    let mark = Mark { epoch: Epoch(1), checkpoint: Checkpoint(1), manifest };
    let marked = client.everywhere::<()>(&stores, Routine::Mark(mark));
    let failed = marked.iter().enumerate().filter(|(_, it)| it.is_err()).map(|it| it.0);
    assert_eq!(Vec::from_iter(failed), [0, 4]);

    client.limits.patience *= 10;
    // Too little for any direct call.
    client.patience = Duration::ZERO;
    let lists = client.everywhere(&site.stores, Routine::List);
    for (store, list) in site.stores.iter().zip(lists) {
        let list: Inventory = list.unwrap();
        assert_eq!((&list.machine.0, list.ledger.mark), (store, Some(mark)));
    }
}

#[test]
fn a_fence_deep_in_the_tree_is_heard_of() {
    let site = Site::of(4);
    client(2).fence(&site.stores[3]).unwrap();
    let mut late = client(1);
    late.limits.fan_out = 1;
    let manifest = site.put(1, 1, b"the manifest").unwrap();
    let mark = Mark { epoch: Epoch(1), checkpoint: Checkpoint(1), manifest };
    let marked = late.everywhere::<()>(&site.stores, Routine::Mark(mark));
    assert!(marked[2].is_ok() && marked[3].as_ref().is_err_and(|error| error.is_fenced()));
}
