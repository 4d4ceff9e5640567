//! A relay on loopback that misbehaves on demand.

use std::io::{Read, Write};
use std::mem;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// Stands in front of one port, for the life of the process.
#[derive(Clone)]
pub struct Proxy {
    pub address: String,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    links: Mutex<Vec<Arc<Link>>>,
    holds_replies: AtomicBool,
    drops_large: AtomicBool,
    flips_owed: AtomicU64,
}

struct Link {
    /// The caller, then the target.
    ends: [TcpStream; 2],
    is_forgotten: AtomicBool,
}

impl Proxy {
    pub fn to(target: &str) -> Proxy {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (proxy, target) = (Proxy { address, state: Arc::default() }, target.to_owned());
        let state = proxy.state.clone();
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let Ok(callee) = TcpStream::connect(&target) else { continue };
                let link = Arc::new(Link { ends: [caller, callee], is_forgotten: false.into() });
                state.links.lock().unwrap().push(link.clone());
                for from in 0..2 {
                    let (state, link) = (state.clone(), link.clone());
                    thread::spawn(move || state.relay(&link, from));
                }
            }
        });
        proxy
    }

    /// Breaks every connection, losing what is in flight. Returns how many there were.
    pub fn reset(&self) -> usize {
        let links = mem::take(&mut *self.state.links.lock().unwrap());
        links.iter().for_each(|link| link.cut());
        links.len()
    }

    /// How many connections neither end has closed.
    pub fn open(&self) -> usize {
        // Each has a thread for each direction, for as long as it lasts.
        self.state.links.lock().unwrap().iter().filter(|link| Arc::strong_count(link) > 1).count()
    }

    /// Connections that are open now swallow everything, and tell neither end. New ones work.
    pub fn forget(&self) {
        let links = self.state.links.lock().unwrap();
        links.iter().for_each(|link| link.is_forgotten.store(true, SeqCst));
    }

    /// A one-way partition: while it lasts, nothing that the target says gets through.
    pub fn hold_replies(&self, holds: bool) {
        self.state.holds_replies.store(holds, SeqCst);
    }

    /// As on a path that drops full-sized packets: a large piece never arrives, nor what follows it.
    pub fn drop_large(&self) {
        self.state.drops_large.store(true, SeqCst);
    }

    /// Damages the middle of the next large piece that passes.
    pub fn flip_a_bit(&self) {
        self.state.flips_owed.fetch_add(1, SeqCst);
    }
}

impl State {
    fn relay(&self, link: &Link, from: usize) {
        let (mut source, mut sink) = (&link.ends[from], &link.ends[1 - from]);
        let (mut buffer, _) = (vec![0; 64 << 10], sink.set_nodelay(true));
        let owes_flip =
            || self.flips_owed.fetch_update(SeqCst, SeqCst, |n| n.checked_sub(1)).is_ok();
        let mut is_blocked = false;
        while let Ok(count @ 1..) = source.read(&mut buffer) {
            is_blocked |= count > 1400 && self.drops_large.load(SeqCst);
            if is_blocked {
                continue;
            }
            while from == 1 && self.holds_replies.load(SeqCst) {
                thread::sleep(Duration::from_millis(5));
            }
            buffer[count / 2] ^= u8::from(count > 4096 && owes_flip());
            if !link.is_forgotten.load(SeqCst) && sink.write_all(&buffer[..count]).is_err() {
                break;
            }
        }
        if !link.is_forgotten.load(SeqCst) {
            link.cut();
        }
    }
}

impl Link {
    fn cut(&self) {
        self.ends.iter().for_each(|end| drop(end.shutdown(Shutdown::Both)));
    }
}
