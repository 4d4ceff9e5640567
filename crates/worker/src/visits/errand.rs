//! What visitors wait for at their host. Threads of the runtime's see to it, since no handler may wait.

use std::rc::Rc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use antidote::Mutex;
use tessellate_linux::calls::Caller;
use tessellate_types::{Access, Addr, Span, Tid};

use super::{Visits, Work, is_fixed_code, is_plain, locate};
use crate::faults::{Faults, fetch_bare};

/// The origin takes a thread's call for the end of its last, so errands borrow no thread's name.
const NOBODY: Caller = Caller { process: Tid(0), thread: Tid(0) };
const THREADS: usize = 32;
/// Between two looks at what somebody else has to change. It grows by this much each time.
const PAUSE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Errand {
    /// Within one page.
    Fetch(Span, Access),
    FetchCode(Span),
    AwaitLock(Addr),
    AwaitFile,
}

/// Its threads start with the first errand.
#[derive(Default)]
pub struct Errands(OnceLock<Sender<Order>>);

/// And how many times in a row it has been done in vain.
pub type Order = (Errand, u32);

impl Errands {
    pub fn send(&self, visits: &'static Visits, order: Order) {
        let start = || {
            let (sender, orders) = mpsc::channel();
            let orders = Arc::new(Mutex::new(orders));
            for orders in std::iter::repeat_n(orders, THREADS) {
                visits.parts.link.spawn("errands", move || serve(visits, &orders));
            }
            sender
        };
        self.0.get_or_init(start).send(order).expect("those threads never end");
    }
}

fn serve(visits: &'static Visits, orders: &Mutex<Receiver<Order>>) {
    let mailbox = Rc::new(visits.mailboxes.open());
    let mut faults = Faults::new(&visits.parts, mailbox.clone(), NOBODY);
    loop {
        let (errand, repeats) = orders.lock().recv().expect("the sender lasts for ever");
        thread::sleep(LONGEST_PAUSE.min(PAUSE * repeats));
        let attempt = || match errand {
            Errand::Fetch(span, Access::Read) => {
                fetch_bare(&mut faults, span, Access::Read, |_| true)
            }
            // The visit may never commit, and a page that is fetched for a store no longer follows its file.
            Errand::Fetch(span, Access::Write) => {
                fetch_bare(&mut faults, span, Access::Write, |it| {
                    let is_dirty =
                        || locate(visits.parts.memory, &mailbox, span.start).is_some_and(|it| it.1);
                    is_plain(it) && (!it.mapping.copies_on_write() || is_dirty())
                })
            }
            Errand::FetchCode(span) => fetch_bare(&mut faults, span, Access::Read, is_fixed_code),
            Errand::AwaitLock(_) | Errand::AwaitFile => true,
        };
        // Its visitors may have been called back, and have stopped already.
        let threads = visits.parts.origin.threads;
        let is_possible = threads.unless_stopping(attempt).unwrap_or_else(|| !threads.is_forking());
        visits.inbox.push(Work::FinishErrand(errand, is_possible));
        visits.work();
    }
}
