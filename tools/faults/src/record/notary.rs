//! The server that `ledger -n` talks to. It answers each receipt with a new one.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;

use super::Job;
use crate::history::Event;
use crate::shell::sleep;

pub fn open() -> io::Result<TcpListener> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Every connection ends with its launcher, and so before the history does.
pub fn serve(job: &Arc<Job>, listener: TcpListener) {
    let last_receipt = &Mutex::new([0; 8]);
    thread::scope(|scope| {
        while !job.is_closed() {
            match listener.accept() {
                Ok((client, _)) => drop(scope.spawn(move || answer(job, client, last_receipt))),
                Err(_) => sleep(0.005),
            }
        }
    });
}

fn answer(job: &Job, mut client: TcpStream, last_receipt: &Mutex<[u8; 8]>) -> io::Result<()> {
    let (mut shown, mut is_new_connection) = ([0; 8], true);
    loop {
        client.read_exact(&mut shown)?;
        let mut last = last_receipt.lock();
        job.history.note(Event::Notarized { is_last_receipt: shown == *last, is_new_connection });
        (*last, is_new_connection) = (rand::random(), false);
        client.write_all(&*last)?;
    }
}
