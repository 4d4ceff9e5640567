//! A last witness: an extended attribute of the job's working directory.
//!
//! That directory is usually where the output is, so it outlasts what the output does. The program
//! could see the attribute come, so it is set only while none runs, and only where it may be needed.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{XattrFlags, fsetxattr, getxattr, removexattr};

use crate::record::JobRecord;

/// Jobs share so many names, since one whose directory is simply deleted never takes its own away.
const NAMES: u64 = 16;

/// How far the job is known to have come.
#[derive(Clone, Copy)]
pub struct Xattr {
    pub revision: u64,
}

impl Xattr {
    pub fn find(record: &JobRecord) -> Option<Xattr> {
        let ((directory, name), mut value) = (place(record), [0; 64]);
        let len = getxattr(directory, name, &mut value).ok()?;
        let (job, revision) = postcard::from_bytes(&value[..len]).ok()?;
        (record.job == job).then_some(Xattr { revision })
    }

    /// Not every directory can have one.
    pub fn leave(self, record: &JobRecord) -> io::Result<()> {
        let (directory, name) = place(record);
        let value = postcard::to_stdvec(&(record.job, self.revision));
        let directory = File::open(directory)?;
        fsetxattr(&directory, name, &value.expect("it is plain data"), XattrFlags::empty())?;
        directory.sync_all()
    }

    pub fn remove(record: &JobRecord) {
        let (directory, name) = place(record);
        let _ = Xattr::find(record).map(|_| removexattr(directory, name));
    }
}

fn place(record: &JobRecord) -> (&Path, String) {
    (record.recipe.working_directory.as_ref(), format!("user.tessellate.{}", record.job.0 % NAMES))
}
