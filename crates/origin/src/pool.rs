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
}

impl Pool {
    pub fn run(self: &Arc<Pool>, task: impl FnOnce() + Send + 'static) {
        let mut queue = self.queue.lock();
        queue.tasks.push_back(Box::new(task));
        let is_covered = queue.tasks.len() <= queue.idle_threads;
        drop(queue);
        if is_covered {
            self.has_work.notify_one();
        } else {
            let pool = self.clone();
            crate::start_thread("origin-call", move || pool.work());
        }
    }

    fn work(&self) {
        let mut queue = self.queue.lock();
        loop {
            while let Some(task) = queue.tasks.pop_front() {
                MutexGuard::unlocked(&mut queue, task);
            }
            queue.idle_threads += 1;
            let wait = self.has_work.wait_for(&mut queue, IDLE_LIMIT);
            queue.idle_threads -= 1;
            if wait.timed_out() && queue.tasks.is_empty() {
                return;
            }
        }
    }
}
