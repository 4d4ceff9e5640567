//! A buffer for each thread, whose lock is only ever contended by [`drain`].

use std::mem;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tessellate_types::JobTime;

use crate::file::Batch;
use crate::{Event, Record};

/// Keeps a batch to some tens of kilobytes, so that it holds up no other message for long.
const BATCH_RECORDS: usize = 1024;

type Clock = Box<dyn Fn() -> JobTime + Send + Sync>;

static IS_ON: AtomicBool = AtomicBool::new(false);
static CLOCK: OnceLock<Clock> = OnceLock::new();
static BUFFERS: Mutex<Vec<Arc<Buffer>>> = Mutex::new(Vec::new());

thread_local!(static BUFFER: Arc<Buffer> = Buffer::register());

struct Buffer {
    number: u32,
    name: String,
    records: Mutex<Vec<Record>>,
}

impl Buffer {
    fn register() -> Arc<Buffer> {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let name = std::thread::current().name().unwrap_or("unnamed").into();
        let buffer =
            Buffer { number: COUNT.fetch_add(1, Relaxed), name, records: Mutex::default() };
        let buffer = Arc::new(buffer);
        BUFFERS.lock().push(buffer.clone());
        buffer
    }
}

/// Turns the trace on, for the rest of this process's life.
pub fn start(clock: impl Fn() -> JobTime + Send + Sync + 'static) {
    assert!(CLOCK.set(Box::new(clock)).is_ok(), "the trace was started twice");
    IS_ON.store(true, Relaxed);
}

/// Records something that happens now.
#[inline]
pub fn emit(event: impl FnOnce() -> Event) {
    if IS_ON.load(Relaxed) {
        record(None, event());
    }
}

/// Records something that has lasted from `began` until now.
#[inline]
pub fn since(began: JobTime, event: impl FnOnce() -> Event) {
    if IS_ON.load(Relaxed) {
        record(Some(began), event());
    }
}

/// Records something that lasts until the result is dropped.
#[inline]
pub fn span(event: impl FnOnce() -> Event) -> Span {
    Span(IS_ON.load(Relaxed).then(|| (now(), event())))
}

#[must_use]
pub struct Span(Option<(JobTime, Event)>);

impl Drop for Span {
    #[inline]
    fn drop(&mut self) {
        if let Some((began, event)) = self.0.take() {
            record(Some(began), event);
        }
    }
}

fn now() -> JobTime {
    CLOCK.wait()()
}

#[cold]
fn record(began: Option<JobTime>, event: Event) {
    let now = now();
    let at = began.unwrap_or(now);
    if now.since(at) >= event.shortest_kept() {
        let record = Record { at, nanos: now.since(at).as_nanos() as u64, event };
        // A thread that is exiting may have lost its buffer already.
        let _ = BUFFER.try_with(|buffer| buffer.records.lock().push(record));
    }
}

/// Passes on all that has been recorded, as encoded batches. Callers take turns, so once this
/// returns no earlier record is still on its way to another caller's `send`.
pub fn drain(mut send: impl FnMut(Vec<u8>)) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let is_orphan = |buffer: &mut Arc<Buffer>| Arc::strong_count(buffer) == 1;
    let mut buffers: Vec<_> = BUFFERS.lock().extract_if(.., is_orphan).collect();
    buffers.extend_from_slice(&BUFFERS.lock());
    for buffer in buffers {
        let records = mem::take(&mut *buffer.records.lock());
        for records in records.chunks(BATCH_RECORDS) {
            let (host_thread, name) = (buffer.number, buffer.name.clone());
            let batch = Batch { host_thread, name, records: records.into() };
            send(postcard::to_stdvec(&batch).expect("it is plain data"));
        }
    }
}
