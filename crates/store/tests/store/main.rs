//! Real stores in temporary directories, reached over loopback.

mod fencing;
mod full_disk;
mod reading;
mod relaying;
mod site;
mod writing;
