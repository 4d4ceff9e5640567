//! The daemon's side of a copy to another store.

use std::time::{Duration, Instant};

use tessellate_net::Session;
use tessellate_types::Segment;

use crate::client::upload;
use crate::disk::{Directory, Uncached, format};
use crate::request::{Answer, Progress};
use crate::{Cause, Client};

const SIGN_OF_LIFE: Duration = Duration::from_millis(250);

/// Why a copy stopped.
pub enum Stop {
    Here(Cause),
    There(Cause),
}

impl From<Cause> for Stop {
    fn from(cause: Cause) -> Stop {
        Stop::Here(cause)
    }
}

/// Returns once `to` has synced the segment, or soon after `asker` has hung up.
pub fn send(
    directory: &Directory,
    asker: &mut Session,
    client: &Client,
    segment: Segment,
    to: &str,
) -> Result<(), Stop> {
    tessellate_sys::thread::mark_batch();
    let file = directory.open(segment).map_err(Cause::from)?;
    let mut upload = upload(client, to, segment, true).map_err(Stop::There)?;
    let mut told = Instant::now();
    format::check_while_copying(Uncached::new(|| Ok(&file)), |bytes| {
        if told.elapsed() > SIGN_OF_LIFE {
            asker.send(&Answer::Ok(Progress::Sending)).map_err(Cause::from)?;
            told = Instant::now();
        }
        upload.write(bytes).map_err(Stop::There)
    })?;
    upload.end().and_then(|()| upload.confirm()).map_err(Stop::There)
}
