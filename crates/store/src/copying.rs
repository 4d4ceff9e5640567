//! The daemon's side of a copy to another store.

use std::io::BufReader;

use rustix::fs::{Advice, fadvise};
use tessellate_net::Session;
use tessellate_net::bulk::{PIECE_BYTES, has_news};
use tessellate_types::Segment;

use crate::client::{Upload, upload};
use crate::disk::{Directory, format, uncache_behind};
use crate::request::{Answer, Progress};
use crate::{Cause, Client};

const UNCACHE_EVERY_PIECES: u64 = 4;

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

/// Sends each piece when `asker` lets it, and returns once `to` has synced them all.
pub fn send(
    directory: &Directory,
    asker: &mut Session,
    client: &Client,
    segment: Segment,
    to: &str,
) -> Result<(), Stop> {
    let file = directory.open(segment).map_err(Cause::from)?;
    let len = file.metadata().map_err(Cause::from)?.len();
    let upload = upload(client, to, segment, true).map_err(Stop::There)?;
    let mut copy = Copying { asker, upload, reported: 0 };
    copy.tell(Progress::Begun(len))?;
    let _ = fadvise(&file, 0, None, Advice::Sequential);
    let (mut read, mut granted) = (0, 0);
    format::check_while_copying(BufReader::new(&file), |bytes| {
        read += bytes.len() as u64;
        // A piece leaves when it is full.
        if read / PIECE_BYTES as u64 > granted {
            copy.await_grant()?;
            granted += 1;
            if granted % UNCACHE_EVERY_PIECES == 0 {
                uncache_behind(&file);
            }
        }
        copy.upload.write(bytes).map_err(Stop::There)
    })?;
    // The last is not full. The file may go on after the segment's end, and that is not sent.
    if read > granted * PIECE_BYTES as u64 {
        copy.await_grant()?;
    }
    copy.upload.end().map_err(Stop::There)?;
    while !copy.upload.flow().is_drained() {
        copy.pass_on_receipt()?;
    }
    copy.upload.confirm().map_err(Stop::There)
}

struct Copying<'a> {
    asker: &'a mut Session,
    upload: Upload,
    /// How many bytes the asker knows to have arrived.
    reported: u64,
}

impl Copying<'_> {
    /// The asker may be waiting for any of the receipts.
    fn await_grant(&mut self) -> Result<(), Stop> {
        self.report()?;
        while !has_news(self.asker) && !self.upload.flow().is_drained() {
            self.pass_on_receipt()?;
        }
        Ok(self.asker.receive().map_err(Cause::from)?)
    }

    fn pass_on_receipt(&mut self) -> Result<(), Stop> {
        self.upload.await_receipt().map_err(Stop::There)?;
        self.report()
    }

    fn report(&mut self) -> Result<(), Stop> {
        let arrived = self.upload.flow().arrived();
        if std::mem::replace(&mut self.reported, arrived) < arrived {
            self.tell(Progress::Arrived(arrived))?;
        }
        Ok(())
    }

    fn tell(&mut self, progress: Progress) -> Result<(), Stop> {
        Ok(self.asker.send(&Answer::Ok(progress)).map_err(Cause::from)?)
    }
}
