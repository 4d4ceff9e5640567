use std::thread;

use parking_lot::Mutex;

pub fn in_parallel<T: Sync>(threads: usize, items: &[T], work: impl Fn(&T) + Sync) {
    let work = |item: &T| {
        work(item);
        Ok::<(), ()>(())
    };
    try_in_parallel(threads, items, work).expect("the work cannot fail");
}

/// Does `work` for each item on several threads, this among them, and stops at an error.
pub fn try_in_parallel<T: Sync, E: Send>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let next = Mutex::new(items.iter());
    let take = || next.lock().next();
    thread::scope(|scope| {
        let run = || std::iter::from_fn(take).try_for_each(&work);
        let others: Vec<_> = (1..threads.min(items.len()))
            .map(|_| tessellate_sys::thread::start_in(scope, run))
            .collect();
        run()?;
        others.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })
}
