//! Threads for calls that may block. There is always one to spare: a call may be waiting for a
//! later one, as a read of a pipe waits for the write. The guest's thread count bounds them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const IDLE_LIMIT: Duration = Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Pool {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    idle_threads: usize,
    /// One of them is awake, and will see the first task for itself.
    is_polled: bool,
}

impl Pool {
    pub fn run(self: &Arc<Pool>, task: impl FnOnce() + Send + 'static) {
        let mut queue = self.queue.lock();
        queue.tasks.push_back(Box::new(task));
        if queue.is_polled && queue.tasks.len() == 1 {
            return;
        }
        let is_covered = queue.tasks.len() <= queue.idle_threads;
        drop(queue);
        if is_covered {
            self.has_work.notify_one();
        } else {
            let pool = self.clone();
            tessellate_hostfs::start_thread("origin-call", move || pool.work());
        }
    }

    fn work(&self) {
        let mut queue = self.queue.lock();
        loop {
            while let Some(task) = queue.tasks.pop_front() {
                MutexGuard::unlocked(&mut queue, task);
            }
            queue.idle_threads += 1;
            if !std::mem::replace(&mut queue.is_polled, true) {
                let mut has_work = || !self.queue.lock().tasks.is_empty();
                MutexGuard::unlocked(&mut queue, || tessellate_sys::idle::poll(&mut has_work));
                queue.is_polled = false;
            }
            let is_spare = queue.tasks.is_empty()
                && self.has_work.wait_for(&mut queue, IDLE_LIMIT).timed_out();
            queue.idle_threads -= 1;
            if is_spare && queue.tasks.is_empty() {
                return;
            }
        }
    }
}
