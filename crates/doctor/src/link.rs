//! Times one connection, encrypted as a job's would be.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_net::{Credentials, Error, Purpose, Session};
use tessellate_types::PAGE_SIZE;

use crate::patient::Question;

const DIAL_PATIENCE: Duration = Duration::from_secs(10);
pub const TRANSFER_PATIENCE: Duration = Duration::from_secs(30);
const TRIPS: usize = 200;
const TIME_FOR_EACH_TEST: Duration = Duration::from_millis(300);
pub const BLOCK_BYTES: u32 = 256 << 10;
/// Blocks asked for and not yet received. They fill a link of 4 GB/s and 1 ms.
const WINDOW: u32 = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Link {
    /// The median, for a small request and a page in reply.
    pub round_trip: Duration,
    pub bytes_per_second: u64,
}

pub fn dial(address: &str, credentials: &Credentials) -> Result<Session, Error> {
    let (session, ()) = Session::dial(address, credentials, Purpose::Doctor, DIAL_PATIENCE)?;
    session.set_patience(TRANSFER_PATIENCE)?;
    Ok(session)
}

pub fn measure(address: &str, credentials: &Credentials) -> Result<Link, Error> {
    let session = &mut dial(address, credentials)?;
    Ok(Link { round_trip: round_trip(session)?, bytes_per_second: bandwidth(session)? })
}

fn round_trip(session: &mut Session) -> Result<Duration, Error> {
    let (began, mut trips) = (Instant::now(), Vec::new());
    while trips.is_empty() || trips.len() < TRIPS && began.elapsed() < TIME_FOR_EACH_TEST {
        let asked = Instant::now();
        session.send(&Question::Bytes(PAGE_SIZE as u32))?;
        session.receive::<ByteBuf>()?;
        trips.push(asked.elapsed());
    }
    trips.sort();
    Ok(trips[trips.len() / 2])
}

fn bandwidth(session: &mut Session) -> Result<u64, Error> {
    let (began, mut awaited, mut received) = (Instant::now(), 0, 0);
    loop {
        // The window opens gradually, so that a slow link is not left with minutes of work.
        let window = WINDOW.min(1 + received);
        while awaited < window && (received == 0 || began.elapsed() < TIME_FOR_EACH_TEST) {
            session.send(&Question::Bytes(BLOCK_BYTES))?;
            awaited += 1;
        }
        if awaited == 0 {
            let bytes = f64::from(received) * f64::from(BLOCK_BYTES);
            return Ok((bytes / began.elapsed().as_secs_f64()) as u64);
        }
        session.receive::<ByteBuf>()?;
        (awaited, received) = (awaited - 1, received + 1);
    }
}
