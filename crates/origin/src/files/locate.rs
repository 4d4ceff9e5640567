//! Answering a large read with where its bytes are, so that they need not cross this machine's link.
//!
//! The offset, the file's size and the order of calls are still settled here. The node reads the
//! bytes only if the name leads it to the same version of the same file, and then says how far it got.

use std::time::{Duration, SystemTime};

use tessellate_hostfs::Kind;
use tessellate_hostfs::disk::may_be_remote;
use tessellate_linux::calls::{FileReply, Located, Position};
use tessellate_protocol::loan::Place;
use tessellate_sys::file_version;
use tessellate_types::{FileVersion, NodeId, Volume};

use super::read::{Claim, read_once, span};
use super::request::{Outcome, Request};
use super::{Description, Files};

/// A smaller read costs less than opening the file again.
const LEAST_BYTES: u64 = 128 << 10;
const SAMPLE_BYTES: usize = 512;
/// A file server's times may count whole seconds, and its clock may differ from ours.
const SETTLING_TIME: Duration = Duration::from_secs(60);

/// Another machine's cache of a file is renewed when its times change, and two writes in quick
/// succession may leave them alike.
fn is_settled(version: &FileVersion, now: SystemTime) -> bool {
    let age = |now: Duration| now.as_nanos() as i128 - version.changed;
    let is_old = |now| age(now) > SETTLING_TIME.as_nanos() as i128;
    matches!(version.volume, Volume::Local { .. })
        || now.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(is_old)
}

impl Files {
    /// `None` unless the node may see the file, and that has `least` bytes from `at` on.
    pub fn place_of(
        &self,
        file: &Description,
        node: NodeId,
        at: Position,
        least: u64,
    ) -> Option<Place> {
        let may_try =
            matches!((file.kind, at), (Kind::Regular(_), Position::Current | Position::At(_)))
                && self.loans.post.get().is_some()
                && file.made_up.is_none()
                && self.mapped.shared(file.kind).is_none()
                && !file.hidden_from.lock().contains(&node);
        let version = may_try.then(|| file_version(file))??;
        let start = span(file, at, 0).ok()?.start;
        if version.len.saturating_sub(start) < least || !is_settled(&version, SystemTime::now()) {
            return None;
        }
        let path = file.path().ok()?.into();
        // This also shows that the descriptor may be read.
        let sample = read_once(file, Position::At(start), SAMPLE_BYTES).ok()?.into();
        Some(Place { path, version, sample: (start, sample), is_on_disk: !may_be_remote(file) })
    }
}

impl Request<'_> {
    pub fn locate(&self, file: &Description, at: Position, len: u64) -> Option<Located> {
        let place = || self.files.place_of(file, self.node, at, LEAST_BYTES);
        let Place { path, version, sample: (start, sample), .. } =
            (len >= LEAST_BYTES).then(place)??;
        let range = start..start + len.min(version.len - start);
        Some(Located { path, version, range, sample })
    }

    pub fn claim_located(&self, claim: Claim, located: Located) -> Outcome {
        // Another process may share the offset.
        if claim.left != located.range {
            return self.read_claimed(claim);
        }
        self.files.reads.lock().insert(self.caller.thread, claim);
        Ok(FileReply::Located(located.into()))
    }

    pub fn read_located(&self, done: u64) -> Outcome {
        let claim = self.files.reads.lock().remove(&self.caller.thread);
        let mut claim = claim.expect("a read was located");
        claim.left.start += done;
        if !claim.left.is_empty() {
            claim.file.hidden_from.lock().insert(self.node);
            self.will_use(&claim.file)?;
        }
        let (file, earned) = (claim.file.clone(), claim.has_earned_loan);
        let reply = self.read_claimed(claim)?;
        earned.inspect(|&fd| self.offer_earned_loan(fd, &file));
        Ok(reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_on_a_server_must_have_been_left_alone_for_a_while() {
        let volume = Volume::Network { kind: 0x6969 };
        let version = FileVersion { volume, inode: 1, len: 1, changed: 1000 * 1_000_000_000 };
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        assert_eq!(
            [900, 1030, 1100].map(|now| is_settled(&version, at(now))),
            [false, false, true]
        );
    }
}
