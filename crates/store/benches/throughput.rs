//! Four nodes save 2 GiB each at once, and then load it: first their own, then from two others.
//!
//! `cargo bench -p tessellate-store` needs 16 GiB in the temporary directory.

#[expect(dead_code, reason = "the rest is for the tests")]
#[path = "../tests/store/site.rs"]
mod site;

use std::time::{Duration, Instant};
use std::{fs, thread};

use parking_lot::Mutex;
use tessellate_store::Checkpoint;

use crate::site::{Site, data};

const NODES: usize = 4;
const BLOCK_BYTES: usize = 256 << 10;
const BLOCKS: usize = 8192;
const LOADERS: usize = 8;

fn at_once<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|it| scope.spawn(move || work(it))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn timed<T: Send>(what: &str, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let started = Instant::now();
    let results = at_once(NODES, work);
    let memory = fs::read_to_string("/proc/meminfo").unwrap();
    let dirty = memory.lines().find(|line| line.starts_with("Dirty")).unwrap();
    println!("{what:<22} {:5.1} s    {dirty}", started.elapsed().as_secs_f64());
    results
}

fn main() {
    let (site, content) = (Site::of(NODES), data(0, BLOCK_BYTES));
    let appends = Mutex::new(Vec::<Duration>::new());
    let saved = timed("append", |node| {
        let writer = site.home(node, 0).writer(Checkpoint(1)).unwrap();
        let append = |_| {
            writer.pace();
            let started = Instant::now();
            let block = writer.append(&content).unwrap();
            appends.lock().push(started.elapsed());
            block
        };
        ((0..BLOCKS).map(append).collect::<Vec<_>>(), writer)
    });
    timed("sync and copy", |node| saved[node].1.finish(&site.stores[(node + 1) % NODES]).unwrap());
    for (what, shift) in [("load from own disk", 0), ("load from two others", 2)] {
        timed(what, |node| {
            let reader = site.home((node + shift) % NODES, 1).reader(site.catalog());
            at_once(LOADERS, |part| {
                for block in &saved[node].0[part * BLOCKS / LOADERS..][..BLOCKS / LOADERS] {
                    reader.read(block).unwrap();
                }
            });
        });
    }
    let mut appends = appends.into_inner();
    appends.sort();
    let [p50, p99, worst] =
        [50, 99, 100].map(|percent| appends[(appends.len() - 1) * percent / 100]);
    println!("one append: p50 {p50:.0?}, p99 {p99:.0?}, worst {worst:.0?}");
}
