//! Has one store send a segment straight to another, with credit that the client holds.

use tessellate_net::bulk::{Burst, Flow, PIECE_BYTES, Priority};
use tessellate_types::Segment;

use super::{Client, answer, persist, wait_up_to};
use crate::request::{Progress, Request, TRANSFER_PATIENCE};
use crate::{Cause, Error};

impl Client {
    /// Returns once `to` has synced it. A damaged copy is never passed on, and one at `to` is replaced.
    pub fn copy(&self, segment: Segment, from: &str, to: &str) -> Result<(), Error> {
        self.copy_with(&Priority::Demand, segment, [from, to], |_| Ok(()))
    }

    /// The same. `on_burst` may call it off.
    pub(super) fn copy_with(
        &self,
        priority: &Priority,
        segment: Segment,
        [from, to]: [&str; 2],
        on_burst: impl Fn(Burst) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let here = |cause: Cause| cause.at(from);
        let hear = |session: &mut _| match answer(session).map_err(here)? {
            Progress::FailedThere(cause) => Err(cause.at(to)),
            progress => Ok(progress),
        };
        let out_of_turn = || here(tessellate_net::Error::Malformed.into());
        persist(|| {
            let mut session = self.dial(from).map_err(here)?;
            // Longer than `from` waits for `to`, so that the right one is blamed.
            wait_up_to(&session, TRANSFER_PATIENCE + self.patience).map_err(here)?;
            let request = Request::Copy { segment, by: self.epoch, to: to.into() };
            session.send(&request).map_err(|error| here(error.into()))?;
            let Progress::Begun(len) = hear(&mut session)? else { return Err(out_of_turn()) };
            let mut flow = Flow::new(priority.clone());
            for start in (0..len).step_by(PIECE_BYTES) {
                let await_receipt = || match hear(&mut session)? {
                    Progress::Arrived(total) => Ok(total),
                    _ => Err(out_of_turn()),
                };
                let ended = flow.admit((len - start).min(PIECE_BYTES as u64), await_receipt)?;
                ended.into_iter().try_for_each(&on_burst)?;
                session.send(&()).map_err(|error| here(error.into()))?;
            }
            while !matches!(hear(&mut session)?, Progress::Done) {}
            Ok(())
        })
    }
}
