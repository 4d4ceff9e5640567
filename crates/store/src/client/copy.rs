//! Has one store send a segment straight to another.

use tessellate_types::Segment;

use super::{Client, answer, persist};
use crate::request::{Progress, Request, TRANSFER_PATIENCE};
use crate::{Cause, Error};

impl Client {
    /// Returns once `to` has synced it. A damaged copy is never passed on, and one at `to` is replaced.
    pub fn copy(&self, segment: Segment, from: &str, to: &str) -> Result<(), Error> {
        let here = |cause: Cause| cause.at(from);
        self.ensure_not_silent(to).map_err(|cause| cause.at(to))?;
        persist(|| {
            let mut session = self.dial(from).map_err(here)?;
            // Longer than `from` waits for `to`, so that the right one is blamed.
            self.wait_for_disks(&mut session, &[from, to], TRANSFER_PATIENCE + self.patience)
                .map_err(here)?;
            let request = Request::Copy { segment, by: self.epoch, to: to.into() };
            session.send(&request).map_err(|error| here(error.into()))?;
            loop {
                match answer(&mut session).map_err(here)? {
                    Progress::Sending => {}
                    Progress::Done => return Ok(()),
                    Progress::FailedThere(cause) => {
                        self.on_no_answer(to, &cause);
                        return Err(cause.at(to));
                    }
                }
            }
        })
    }
}
